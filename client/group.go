package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	groupRetryDelay = 20 * time.Millisecond
	// maxFormationDuration is how long a coordinator may delay the division of the shards. A member that waits longer is a stand-by.
	maxFormationDuration = 2 * wire.GroupLeaseDuration
)

var (
	errReassigned   = errors.New("the group assigned other shards")
	errLeaseExpired = errors.New("the member's lease has expired")
)

// Confirmation says that the batches of a group up to Cursors are applied. A cursor covers the earlier batches of its
// shard in the same call of Follow.
type Confirmation struct {
	Group    string
	Prefixes [][]byte
	Cursors  []Cursor
	// Member is the GroupMember of a Follow with NeedsKeepAlive, or empty.
	Member string
}

// ConfirmCursors is needed only by a Follow with DeferConfirmation. It fails with ErrNotFound if the group has never had a member.
func (c *Client) ConfirmCursors(ctx context.Context, confirmation Confirmation) error {
	request := &rootdiffv1.ConfirmCursorsRequest{Group: confirmation.Group, Prefixes: confirmation.Prefixes, Member: confirmation.Member}
	for _, cursor := range confirmation.Cursors {
		if !utf8.ValidString(string(cursor)) {
			return apierror.New(apierror.InvalidArgument, "cursor %.40q is damaged: expected UTF-8", cursor)
		}
		request.Cursors = append(request.Cursors, string(cursor))
	}
	err := cmp.Or(wire.ValidateConsumerName("group name", request.Group), wire.ValidateConsumerName("group member", request.Member),
		wire.CheckSize("size in bytes of the confirmation", proto.Size(request), rpc.MaxMessageBytes))
	if err != nil {
		return err
	}
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return err
	}
	request.Cursors = slices.DeleteFunc(request.Cursors, cluster.isRemovedShardCursor)
	return cluster.confirmCursors(ctx, request)
}

func (c *cluster) confirmCursors(ctx context.Context, request *rootdiffv1.ConfirmCursorsRequest) error {
	ctx, cancel := c.client.withTimeout(ctx)
	defer cancel()
	return c.retryGroupCall(ctx, func(address *string) *Error {
		_, err := callGroups(ctx, c, address, rootdiffv1.GroupsClient.ConfirmCursors, request)
		return err
	})
}

// retryGroupCall repeats an idempotent call until it succeeds, is refused, or ctx or the cluster ends.
func (c *cluster) retryGroupCall(ctx context.Context, call func(address *string) *Error) error {
	var address string
	for failureCount := 1; ; failureCount++ {
		err := call(&address)
		switch {
		case err == nil:
			return nil
		case isFinalRefusal(err):
			return err
		case c.getError() != nil:
			return c.getError()
		case !wait.Sleep(ctx, wait.GetBackoff(failureCount, groupRetryDelay, wire.GroupHeartbeatInterval)):
			return newTimeoutError("group request", err, ctx.Err())
		}
	}
}

// isFinalRefusal reports whether err ends retryGroupCall.
func isFinalRefusal(err *Error) bool { return isPermanent(err.Code) || err.Code == apierror.NotFound }

// callGroups makes one call to the node at *address, or to a relay if that is empty. After a failure
// *address names another node. method is a method expression of rootdiffv1.GroupsClient.
func callGroups[Request, Response any](ctx context.Context, c *cluster, address *string,
	method func(rootdiffv1.GroupsClient, context.Context, Request, ...grpc.CallOption) (*Response, error), request Request) (*Response, *Error) {
	if *address == "" {
		*address = c.routing.Load().drawGroupAddress("")
	}
	connection, err := c.client.getConnection(*address)
	if err != nil {
		return nil, apierror.Convert(err)
	}
	callContext, cancel := context.WithTimeout(rpc.WithClusterID(ctx, c.id[:]), wire.GroupHeartbeatTimeout)
	defer cancel()
	response, err := method(rootdiffv1.NewGroupsClient(connection), callContext, request)
	if err == nil {
		return response, nil
	}
	refusal := apierror.Convert(err)
	if isFinalRefusal(refusal) {
		return nil, refusal
	}
	failedAddress := *address
	*address = c.routing.Load().drawGroupAddress(failedAddress)
	c.client.refreshTopology()
	return nil, convertStreamError(failedAddress, refusal)
}

// drawGroupAddress returns a relay, so that few nodes need a connection to the coordinator. After a failure it
// returns any other node, since the client may be cut off from every relay.
func (t *routingTable) drawGroupAddress(failedAddress string) string {
	if failedAddress == "" && len(t.relayIDs) > 0 {
		if address, found := t.findAddress(t.relayIDs[rand.N(len(t.relayIDs))]); found {
			return address
		}
	}
	return append(slices.DeleteFunc(shuffle(t.addresses), func(address string) bool { return address == failedAddress }), failedAddress)[0]
}

// followGroup runs a member of options.Group on one cluster until it fails or ctx ends.
//
// Each assignment gets a new follower, once the handlers of the last have returned. Changing the shards of a
// running follower would save one read per kept shard, but assignments change only when members do.
//
// clearVacatedShards runs after the first answer, from which on a handler can confirm cursors to the group. unreported
// describes the previous cluster on entry, and this one on return if it has answered.
func (c *cluster) followGroup(ctx context.Context, options *FollowOptions, selection *diffSelection, handler func(context.Context, *Batch) error,
	unreported *unreportedBatches, clearVacatedShards func(context.Context) error) error {
	ctx, cancel := c.bindContext(ctx)
	m := newGroupMember(c, options, selection.prefixes)
	m.isProxy = rpc.GetPageQuota(ctx) != nil
	m.inheritedReceipts = unreported.buildReceipts(c.shardCount, selection.prefixes)
	// The lease outlasts ctx until the last handler has returned.
	leaseContext, endLease := context.WithCancel(context.WithoutCancel(ctx))
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() { cancel(m.runHeartbeats(leaseContext)) })
	defer func() {
		endLease()
		heartbeats.Wait()
		m.leaveGroup(!errors.Is(context.Cause(ctx), wire.ErrMemberUnreachable))
		if m.assignmentCount > 0 {
			*unreported = unreportedBatches{c.shardCount, slices.Collect(maps.Keys(m.unreportedAt))}
		}
	}()
	if !m.waitForAssignment(ctx) {
		return context.Cause(ctx)
	}
	err := clearVacatedShards(ctx)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	joinedAt := time.Now()
	for hasLoaded, isAssigned := false, true; isAssigned; isAssigned = m.waitForAssignment(ctx) {
		for err := errReassigned; errors.Is(err, errReassigned); {
			shards := m.takeAssignment()
			if options.OnAssign != nil {
				options.OnAssign(slices.Clone(shards))
			}
			if len(shards) == 0 {
				break
			}
			cursors, loadErr := m.loadInitialCursors(ctx, !hasLoaded && time.Since(joinedAt) < maxFormationDuration)
			if loadErr != nil {
				return loadErr
			}
			hasLoaded = true
			err = m.followShards(ctx, selection, shards, cursors, handler)
			if !errors.Is(err, errReassigned) && !errors.Is(err, errLeaseExpired) {
				return err
			}
		}
	}
	return context.Cause(ctx)
}

// waitForAssignment sends the notifications of a member without shards or without a lease. It returns false if ctx ends.
func (m *groupMember) waitForAssignment(ctx context.Context) bool {
	for {
		select {
		case <-m.isReassigned:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(wire.GroupHeartbeatInterval):
			m.sendHeartbeatNotification(m.listStaleShards())
		}
	}
}

// sendHeartbeatNotification also reports a coordinator error, so that OnError never runs concurrently with itself.
func (m *groupMember) sendHeartbeatNotification(staleShards []uint32) {
	if err := m.takeCoordinatorError(); err != nil {
		m.options.OnError(err)
	}
	if m.options.OnHeartbeat != nil {
		m.options.OnHeartbeat(staleShards)
	}
}

// loadInitialCursors fails at once if isStarting, as Follow does without a group. Other loads, such as a stand-by's first, are retried.
func (m *groupMember) loadInitialCursors(ctx context.Context, isStarting bool) (map[uint32]Cursor, error) {
	for failureCount := 1; ; failureCount++ {
		cursors, err := m.loadCursors(ctx)
		if err == nil {
			return cursors, nil
		}
		err = fmt.Errorf("load cursors: %w", err)
		if _, isStop := errors.AsType[stopError](err); isStop || isStarting {
			return nil, err
		}
		m.options.OnError(err)
		m.sendHeartbeatNotification(m.listStaleShards())
		if err := wait.SleepOrError(ctx, wait.GetBackoff(failureCount, initialReloadDelay, maxReloadDelay)); err != nil {
			return nil, err
		}
	}
}

// followShards returns errReassigned after the assignment has changed. It lets the running handlers finish first.
// With StoreCursors it returns errLeaseExpired in place of a handler call, if another member may have the shard.
func (m *groupMember) followShards(ctx context.Context, selection *diffSelection, shards []uint32, cursors map[uint32]Cursor, handler func(context.Context, *Batch) error) error {
	options := *m.options
	options.Shards, options.ConsumerName, options.OnHeartbeat = shards, "", m.sendHeartbeatNotification
	if options.LoadCursors != nil || options.StoreCursors {
		options.LoadCursors = m.loadCursors
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var (
		// handlers is held for reading during each handler call.
		handlers sync.RWMutex
		stopper  sync.WaitGroup
	)
	defer stopper.Wait()
	defer cancel(nil)
	stopper.Go(func() {
		select {
		case <-m.isReassigned:
			handlers.Lock()
			defer handlers.Unlock()
			cancel(errReassigned)
		case <-ctx.Done():
		}
	})
	f := newFollower(ctx, m.cluster, &options, func(handlerContext context.Context, batch *Batch) error {
		handlers.RLock()
		defer handlers.RUnlock()
		if ctx.Err() != nil {
			return StopFollow(context.Cause(ctx))
		}
		if m.options.StoreCursors && !m.hasContinuousLease() {
			return StopFollow(errLeaseExpired)
		}
		if m.options.StoreCursors {
			batch.PreviousCursor = m.cluster.hashCursorPrefixes(batch.PreviousCursor, selection)
		}
		return m.handleBatch(handlerContext, batch, handler)
	})
	f.member = m
	return f.run(ctx, selection, cursors)
}
