package client

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// The calls in this file need the admin right. A change that fails with any error but ErrOutcomeUnknown was not made.

// AddExpiryRule deletes each record under rule.Prefix once the time in its JSON field rule.Field has passed, also those that are due
// already. It also changes the rate of an existing rule, and resumes a suspended one. It returns the rule as stored.
func (c *Client) AddExpiryRule(ctx context.Context, rule *rootdiffv1.ExpiryRule) (*rootdiffv1.ExpiryRule, error) {
	return callAdmin(ctx, c, true, rootdiffv1.AdminClient.AddExpiryRule, &rootdiffv1.AddExpiryRuleRequest{Rule: rule})
}

// ListExpiryRules returns each rule with the progress of its sweep, in the order of the prefixes.
func (c *Client) ListExpiryRules(ctx context.Context) ([]*rootdiffv1.ExpiryStatus, error) {
	response, err := callAdmin(ctx, c, false, rootdiffv1.AdminClient.ListExpiryRules, new(rootdiffv1.ListExpiryRulesRequest))
	return response.GetRules(), err
}

// RemoveExpiryRule returns once no node begins a delete under the rule. That takes 10 s if a node does not answer.
func (c *Client) RemoveExpiryRule(ctx context.Context, prefix []byte) error {
	response, err := callAdmin(ctx, c, true, rootdiffv1.AdminClient.RemoveExpiryRule, &rootdiffv1.RemoveExpiryRuleRequest{Prefix: prefix})
	if remaining := time.Duration(response.GetRemainingWaitMs()) * time.Millisecond; remaining > 0 && !wait.Sleep(ctx, remaining) {
		return fmt.Errorf("%w: %w", apierror.New(apierror.OutcomeUnknown, "the rule is removed, but a node may apply it for up to %s", remaining), ctx.Err())
	}
	return err
}

// SeekOptions selects the cursors that SeekGroup moves.
type SeekOptions struct {
	Group string
	// Instance, unless nil, is the only instance to move, as "rootdiff consumer list" prints it.
	Instance *string
	// To is "now", "start" for a snapshot, or an argument of ParseTime. A move forward skips changes for good.
	To string
}

// SeekGroup moves the cursors that the cluster stores for a group, and returns the instances that it has moved. It also needs
// the read right, and fails with ErrConditionFailed unless the group has stopped.
func (c *Client) SeekGroup(ctx context.Context, options SeekOptions) ([]*rootdiffv1.ConsumerStatus, error) {
	request := &rootdiffv1.SeekConsumerRequest{Name: options.Group, Instance: options.Instance, ToStart: options.To == "start"}
	var roots []ShardRoot
	var err error
	switch options.To {
	case "":
		err = apierror.New(apierror.InvalidArgument, "the target of the seek is empty, expected now, start or a time")
	case "start":
	case "now":
		roots, err = c.ListShards(ctx)
	default:
		var at time.Time
		if at, err = c.ParseTime(ctx, options.To); err == nil {
			roots, err = c.ListShardsAt(ctx, at)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, root := range roots {
		request.Cursors = append(request.Cursors, string(root.Cursor))
	}
	response, err := callAdmin(ctx, c, true, rootdiffv1.AdminClient.SeekConsumer, request)
	return response.GetConsumers(), err
}

// callAdmin tries other nodes while the call has certainly had no effect. method is a method expression of rootdiffv1.AdminClient.
func callAdmin[Request, Response any](ctx context.Context, c *Client, isChange bool,
	method func(rootdiffv1.AdminClient, context.Context, Request, ...grpc.CallOption) (*Response, error), request Request) (*Response, error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return nil, err
	}
	for address, failureCount := "", 1; ; failureCount++ {
		address = cluster.routing.Load().drawGroupAddress(address)
		connection, err := c.getConnection(address)
		if err != nil {
			return nil, err
		}
		var server peer.Peer
		response, err := method(rootdiffv1.NewAdminClient(connection), rpc.WithClusterID(ctx, cluster.id[:]), request, grpc.Peer(&server))
		if err == nil {
			return response, nil
		}
		if isChange {
			err = rpc.ClassifyUnansweredChange(err, &server)
		}
		failure := apierror.Convert(err)
		if failure.Code != apierror.Unavailable {
			return nil, failure
		}
		if !wait.Sleep(ctx, getRetryDelay(failureCount)) {
			return nil, newTimeoutError("administrative request", failure, ctx.Err())
		}
	}
}
