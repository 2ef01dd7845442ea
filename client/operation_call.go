package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// maxConcurrentShardCalls bounds the single calls of callShards. It is below a node's limit of streams per connection.
const maxConcurrentShardCalls = 512

// operation is an OperationOptions whose cursors are resolved in one cluster. It is immutable.
type operation struct {
	cluster *cluster
	id      OperationID
	// The slices are indexed by shard. reverts is nil unless the operation is an undo.
	start   []*rootdiffv1.Root
	reverts []*rootdiffv1.RevertTarget
}

func (c *Client) newOperation(ctx context.Context, options OperationOptions) (*operation, error) {
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return nil, err
	}
	resolved := &operation{cluster: cluster, id: options.ID}
	resolved.start, err = cluster.indexRootsByShard(options.Start)
	if err == nil && options.Reverts != nil {
		resolved.reverts, err = cluster.splitRevertTarget(options.Reverts)
	}
	return resolved, err
}

func (c *cluster) indexRootsByShard(cursors []Cursor) ([]*rootdiffv1.Root, error) {
	roots := make([]*rootdiffv1.Root, c.shardCount)
	for _, cursor := range cursors {
		info, err := c.parseCursor(cursor)
		if err == nil {
			err = wire.ValidateShard(info.Shard, c.shardCount)
		}
		switch {
		case err != nil:
			return nil, err
		case info.isMidDiff():
			return nil, apierror.New(apierror.InvalidArgument, "shard %d: the cursor is from the middle of a diff, expected that of a root", info.Shard)
		case roots[info.Shard] != nil:
			return nil, apierror.New(apierror.InvalidArgument, "shard %d has several cursors, expected one", info.Shard)
		}
		roots[info.Shard] = wire.Root{Position: info.Position, Hash: info.Root}.ToProto()
	}
	return roots, nil
}

// splitRevertTarget returns an empty target for a shard that target.From lacks.
func (c *cluster) splitRevertTarget(target *RevertTarget) ([]*rootdiffv1.RevertTarget, error) {
	isRange := target.Operation == OperationID{}
	if len(target.From) == 0 || isRange && len(target.To) == 0 {
		return nil, apierror.New(apierror.InvalidArgument,
			"RevertTarget has %d cursors in From, %d in To, and the operation %s: expected From, and To or an operation",
			len(target.From), len(target.To), target.Operation)
	}
	from, err := c.indexRootsByShard(target.From)
	if err != nil {
		return nil, err
	}
	to, err := c.indexRootsByShard(target.To)
	if err != nil {
		return nil, err
	}
	targets := make([]*rootdiffv1.RevertTarget, c.shardCount)
	for shard := range targets {
		if len(target.To) > 0 && (from[shard] == nil) != (to[shard] == nil) {
			return nil, apierror.New(apierror.InvalidArgument,
				"shard %d is only among the earlier or only among the later roots, expected the same shards in both", shard)
		}
		targets[shard] = &rootdiffv1.RevertTarget{From: from[shard], To: to[shard]}
		if !isRange && from[shard] != nil {
			targets[shard].OperationId = target.Operation[:]
		}
	}
	return targets, nil
}

func (o *operation) newRequest(shard uint32) *rootdiffv1.OperationRequest {
	request := &rootdiffv1.OperationRequest{Shard: shard, OperationId: o.id[:], Start: o.start[shard]}
	if o.reverts != nil {
		request.Reverts = o.reverts[shard]
	}
	return request
}

func (o *operation) newStepRequest(options StepOptions) (*rootdiffv1.OperationRequest, error) {
	if err := cmp.Or(wire.ValidateShard(options.Shard, o.cluster.shardCount), wire.ValidateSelection(options.Prefixes, options.AfterKey)); err != nil {
		return nil, err
	}
	if options.MaxKeys < 0 {
		return nil, apierror.New(apierror.InvalidArgument, "StepOptions.MaxKeys is %d: expected 0 or more", options.MaxKeys)
	}
	request := o.newRequest(options.Shard)
	request.Prefixes, request.AfterKey, request.MaxKeys = options.Prefixes, options.AfterKey, uint32(min(options.MaxKeys, wire.MaxStepKeys))
	return request, nil
}

// operationMethod is a method expression of rootdiffv1.OperationsClient.
type operationMethod func(rootdiffv1.OperationsClient, context.Context, *rootdiffv1.OperationRequest, ...grpc.CallOption) (*rootdiffv1.OperationResponse, error)

// callOperations repeats request until the shard's leader has answered it, and keeps its FenceIndex and MayBeApplied current.
// Only a request that changesKeys can fail with ErrOutcomeUnknown.
func (c *cluster) callOperations(parent context.Context, method operationMethod, request *rootdiffv1.OperationRequest,
	changesKeys bool) (*rootdiffv1.OperationResponse, error) {
	timed, cancelTimeout := c.client.withTimeout(parent)
	defer cancelTimeout()
	ctx, cancel := c.bindContext(timed)
	defer cancel(nil)
	newFailure := func(err error) error {
		if changesKeys && request.MayBeApplied {
			return apierror.New(apierror.OutcomeUnknown, "a step on shard %d may have been applied: %v", request.Shard, err)
		}
		return err
	}
	leaderKey, timeout := fallbackKey{request.Shard, writeLane}, attemptTimeout
	nodeID := c.getFallbackReplica(leaderKey)
	var lastError *Error
	for failureCount, startIndex := 0, 0; ctx.Err() == nil; {
		if replicas := c.routing.Load().getReplicas(request.Shard); nodeID == 0 && len(replicas) > 0 {
			nodeID = replicas[startIndex%len(replicas)]
		}
		response, err := c.attemptOperationCall(ctx, nodeID, &timeout, method, request)
		if response.GetIsRecorded() && (response.IsFenced || err != nil && err.Code == apierror.ConditionFailed) {
			request.MayBeApplied = false
		}
		switch {
		case err == nil && !response.IsFenced:
			c.setFallbackReplica(leaderKey, nodeID)
			return response, nil
		case err == nil && changesKeys && request.MayBeApplied:
			return nil, newFailure(fmt.Errorf("the record of operation %x has expired", request.OperationId))
		case err == nil:
			request.FenceIndex = response.FenceIndex
			continue
		}
		request.MayBeApplied = request.MayBeApplied || err.MayApply
		if isPermanent(err.Code) || err.Code == apierror.ConditionFailed || err.Code == apierror.DiskFull && !request.MayBeApplied {
			return nil, newFailure(err)
		}
		if !hasContextEnded(ctx) {
			lastError = err
		}
		failureCount++
		if err.Code != apierror.Overloaded && err.Code != apierror.DiskFull {
			c.client.refreshTopology()
			startIndex, nodeID = c.getIndexAfter(request.Shard, nodeID), err.Leader
		}
		wait.Sleep(ctx, getRetryDelay(failureCount))
	}
	if closedError := c.getError(); closedError != nil {
		return nil, newFailure(closedError)
	}
	if changesKeys && request.MayBeApplied {
		return nil, fmt.Errorf("%w: %w", newFailure(cmp.Or(lastError, apierror.New(apierror.Unavailable, "no answer"))), timed.Err())
	}
	return nil, newTimeoutError(fmt.Sprintf("request to the leader of shard %d", request.Shard), lastError, timed.Err())
}

// attemptOperationCall may return a response together with its error. It doubles *timeout if that expires.
func (c *cluster) attemptOperationCall(parent context.Context, nodeID uint32, timeout *time.Duration, method operationMethod,
	request *rootdiffv1.OperationRequest) (*rootdiffv1.OperationResponse, *Error) {
	address, isKnown := c.routing.Load().findAddress(nodeID)
	if !isKnown {
		return nil, apierror.New(apierror.Unavailable, "shard %d: node %d is not in the topology", request.Shard, nodeID)
	}
	connection, err := c.client.getConnection(address)
	if err != nil {
		return nil, apierror.Convert(err)
	}
	ctx, cancel := context.WithTimeout(rpc.WithNodeID(rpc.WithClusterID(parent, c.id[:]), nodeID), *timeout)
	defer cancel()
	var receiver peer.Peer
	response, err := method(rootdiffv1.NewOperationsClient(connection), ctx, request, grpc.Peer(&receiver))
	switch {
	case err == nil && response.Error == nil:
		return response, nil
	case err == nil:
		return response, apierror.FromProto(response.Error)
	case ctx.Err() != nil && parent.Err() == nil:
		*timeout *= 2
		c.client.resetSilentConnection(address, connection)
	}
	failure := *apierror.Convert(err)
	// gRPC names no receiver for a call that it never sent.
	failure.MayApply = receiver.Addr != nil && !failure.IsMisdirected && !isCredentialError(failure.Code)
	return nil, &failure
}
