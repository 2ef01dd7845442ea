package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// Member is the GroupMember of a Follow with NeedsKeepAlive or of a leaving member, or empty.
	Member string
	// IsLeaving declares that Member applies no further batch, so its shards pass on although some are unconfirmed.
	IsLeaving bool
	// RunID is the GroupRunID that is leaving, so that a delayed call ends no later run. StoreCursors without FencedSink requires it.
	RunID string
}

// BlockedGroupError says that shards of a group with StoreCursors wait for a member that may still apply a batch. OnError
// receives it every 10 s. Its text has the command that ends the wait.
type BlockedGroupError struct {
	Group, Member string
	Shards        []uint32
}

func (e *BlockedGroupError) Error() string {
	return wire.DescribeBlockingMember(e.Group, e.Member, len(e.Shards))
}

// ConfirmCursors is needed only by a Follow with DeferConfirmation. It fails with ErrNotFound if the group has never had a member.
func (c *Client) ConfirmCursors(ctx context.Context, confirmation Confirmation) error {
	request := &rootdiffv1.ConfirmCursorsRequest{Group: confirmation.Group, Prefixes: confirmation.Prefixes, Member: confirmation.Member,
		IsLeaving: confirmation.IsLeaving, RunId: confirmation.RunID}
	for _, cursor := range confirmation.Cursors {
		if !utf8.ValidString(string(cursor)) {
			return apierror.New(apierror.InvalidArgument, "cursor %.40q is damaged: expected UTF-8", cursor)
		}
		request.Cursors = append(request.Cursors, string(cursor))
	}
	err := cmp.Or(wire.ValidateConsumerName("group name", request.Group), wire.ValidateConsumerName("group member", request.Member),
		wire.ValidateConsumerName("run ID", request.RunId), wire.CheckSize("size in bytes of the confirmation", proto.Size(request), rpc.MaxMessageBytes))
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

// RecordRestore tells the cluster that it holds the backup of one that had, itself or through earlier restores, these shard counts.
// Groups with StoreCursors then clear the shards that it has vacated. It needs the admin right.
func (c *Client) RecordRestore(ctx context.Context, shardCounts []uint32) error {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return err
	}
	return cluster.retryGroupCall(ctx, func(address *string) *Error {
		_, err := callGroups(ctx, cluster, address, rootdiffv1.RoutedGroupsClient.RecordRestore, &rootdiffv1.RecordRestoreRequest{ShardCounts: shardCounts})
		return err
	})
}

func (c *cluster) confirmCursors(ctx context.Context, request *rootdiffv1.ConfirmCursorsRequest) error {
	ctx, cancel := c.client.withTimeout(ctx)
	defer cancel()
	return c.retryGroupCall(ctx, func(address *string) *Error {
		_, err := callGroups(ctx, c, address, rootdiffv1.RoutedGroupsClient.ConfirmCursors, request)
		return err
	})
}

// retryGroupCall repeats an idempotent call until it succeeds, is refused, or ctx or the cluster ends.
func (c *cluster) retryGroupCall(ctx context.Context, call func(address *string) *Error) error {
	return retryCall(ctx, c.lifetime, call)
}

// retryCall makes no further attempt after the end of lifetime.
func retryCall(ctx, lifetime context.Context, call func(address *string) *Error) error {
	var address string
	var lastError *Error
	for failureCount := 1; ; failureCount++ {
		err := call(&address)
		if lastError == nil || !hasContextEnded(ctx) {
			lastError = err
		}
		switch {
		case err == nil:
			return nil
		case isFinalRefusal(err):
			return err
		case lifetime.Err() != nil:
			return apierror.Convert(context.Cause(lifetime))
		case !wait.Sleep(ctx, wait.GetBackoff(failureCount, groupRetryDelay, wire.GroupHeartbeatInterval)):
			return newTimeoutError("group request", lastError, ctx.Err())
		}
	}
}

// isFinalRefusal reports whether err ends retryGroupCall.
func isFinalRefusal(err *Error) bool {
	return isPermanent(err.Code) || err.Code == apierror.NotFound || err.Code == apierror.ConditionFailed || err.Code == apierror.SlowSubscriber
}

// callGroups makes one call to the node at *address, or to a relay if that is empty. After a failure
// *address names another node. method is a method expression of rootdiffv1.RoutedGroupsClient.
func callGroups[Request, Response any](ctx context.Context, c *cluster, address *string,
	method func(rootdiffv1.RoutedGroupsClient, context.Context, Request, ...grpc.CallOption) (*Response, error), request Request) (*Response, *Error) {
	if *address == "" {
		*address = c.routing.Load().drawGroupAddress("")
	}
	connection, err := c.client.getConnection(*address)
	if err != nil {
		return nil, apierror.Convert(err)
	}
	callContext, cancel := context.WithTimeout(rpc.WithClusterID(ctx, c.id[:]), wire.GroupHeartbeatTimeout)
	defer cancel()
	response, err := method(rootdiffv1.NewRoutedGroupsClient(connection), callContext, request)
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
// Its follower pauses for each assignment.
func (c *cluster) followGroup(ctx context.Context, options *FollowOptions, selection *diffSelection, handler func(context.Context, *Batch) error) error {
	c.memberCount.Add(1)
	defer c.memberCount.Add(-1)
	ctx, cancel := c.bindContext(ctx)
	m := newGroupMember(c, options, selection.prefixes)
	m.isProxy = rpc.GetPageQuota(ctx) != nil
	// The lease outlasts ctx until the last handler has returned.
	leaseContext, endLease := context.WithCancel(context.WithoutCancel(ctx))
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() { cancel(m.runHeartbeats(leaseContext)) })
	heartbeats.Go(func() { cancel(m.runRootChecks(leaseContext)) })
	defer func() {
		endLease()
		heartbeats.Wait()
		m.leaveGroup(!errors.Is(context.Cause(ctx), wire.ErrMemberUnreachable))
	}()
	f := m.newFollower(ctx, selection, handler)
	defer f.stop()
	return m.followAssignments(f.ctx, f, handler)
}

// followAssignments runs f with the shards of each assignment until it fails or ctx ends.
func (m *groupMember) followAssignments(ctx context.Context, f *follower, handler func(context.Context, *Batch) error) error {
	options, selection := m.options, f.selection
	if !m.waitForAssignment(ctx) {
		return context.Cause(ctx)
	}
	joinedAt := time.Now()
	for hasLoaded, isAssigned := false, true; isAssigned; isAssigned = m.waitForAssignment(ctx) {
		for err := errReassigned; errors.Is(err, errReassigned); {
			shards := f.takeAssignment()
			if options.OnAssign != nil {
				options.OnAssign(slices.Clone(shards))
			}
			shards, err = m.clearVacatedShards(ctx, selection, shards, handler)
			if err == nil && len(shards) > 0 {
				var cursors map[uint32]Cursor
				cursors, err = m.loadInitialCursors(ctx, !hasLoaded && time.Since(joinedAt) < maxFormationDuration)
				if err != nil {
					return err
				}
				hasLoaded = true
				err = m.followShards(f, shards, cursors)
			}
			if err != nil && !errors.Is(err, errReassigned) && !errors.Is(err, errLeaseExpired) {
				return err
			}
		}
	}
	return context.Cause(ctx)
}

// waitForMembers gives the group members of a closed cluster the time to leave, so that their shards do not wait for them.
func (c *cluster) waitForMembers() {
	ctx, cancel := context.WithTimeout(context.Background(), wire.GroupHeartbeatTimeout)
	defer cancel()
	for c.memberCount.Load() > 0 && wait.Sleep(ctx, groupRetryDelay) {
	}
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

// sendHeartbeatNotification also reports the coordinator's errors, so that OnError never runs concurrently with itself.
func (m *groupMember) sendHeartbeatNotification(staleShards []uint32) {
	pendingErrors, blockedShards := m.takeNotifications()
	for _, err := range pendingErrors {
		m.options.OnError(err)
	}
	if m.options.OnHeartbeat != nil {
		m.options.OnHeartbeat(mergeShards(staleShards, blockedShards))
	}
}

// mergeShards returns the sorted union.
func mergeShards(first, second []uint32) []uint32 {
	shards := append(slices.Clone(first), second...)
	slices.Sort(shards)
	return slices.Compact(shards)
}

// loadInitialCursors fails at once if isStarting, as Follow does without a group. Other loads, such as a stand-by's first, are retried.
func (m *groupMember) loadInitialCursors(ctx context.Context, isStarting bool) (cursors map[uint32]Cursor, _ error) {
	err := m.retryConsumerCall(ctx, "load cursors", isStarting, func() (err error) {
		cursors, err = m.loadCursors(ctx)
		return err
	})
	return cursors, err
}

// retryConsumerCall repeats a call of the consumer's code, while no follower runs, until it succeeds or ends Follow.
func (m *groupMember) retryConsumerCall(ctx context.Context, subject string, failsAtOnce bool, call func() error) error {
	for failureCount := 1; ; failureCount++ {
		err := call()
		if err == nil {
			return nil
		}
		err = fmt.Errorf("%s: %w", subject, err)
		if _, isStop := errors.AsType[stopError](err); isStop || failsAtOnce || errors.Is(err, ErrWriteLoop) {
			return err
		}
		m.options.OnError(err)
		m.sendHeartbeatNotification(m.listStaleShards())
		if err := wait.SleepOrError(ctx, wait.GetBackoff(failureCount, initialReloadDelay, maxReloadDelay)); err != nil {
			return err
		}
	}
}

func (m *groupMember) newFollower(ctx context.Context, selection *diffSelection, handler func(context.Context, *Batch) error) *follower {
	options := *m.options
	options.ConsumerName, options.OnHeartbeat = "", m.sendHeartbeatNotification
	if options.LoadCursors != nil || options.StoreCursors {
		options.LoadCursors = m.loadCursors
	}
	f := newFollower(ctx, m.cluster, &options, selection, func(ctx context.Context, batch *Batch) error { return m.handleBatch(ctx, batch, handler) })
	f.member = m
	return f
}

// takeAssignment is groupMember.takeAssignment, and removes the shards that the member has lost or that have a new lease.
func (f *follower) takeAssignment() []uint32 {
	m := f.member
	f.mutex.Lock()
	defer f.mutex.Unlock()
	earlierLeases := m.listLeases(f.shardIDs)
	shards := m.takeAssignment()
	leases := m.listLeases(f.shardIDs)
	_, isPoll := f.quota.(rpc.BacklogObserver) // A poll session frees its pages by a restart.
	f.removeShards(func(index int) bool {
		return isPoll || !containsShard(shards, f.shardIDs[index]) || leases[index] != earlierLeases[index]
	})
	return shards
}

// listLeases returns the active lease, or nil, of each of shards.
func (m *groupMember) listLeases(shards []uint32) []*wire.Lease {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	leases := make([]*wire.Lease, len(shards))
	for index, shard := range shards {
		leases[index] = m.leases.GetLease(shard)
	}
	return leases
}

// followShards returns errReassigned after the assignment has changed. It lets the running handlers finish first.
// With StoreCursors it returns errLeaseExpired in place of a handler call, if another member may have the shard.
func (m *groupMember) followShards(f *follower, shards []uint32, cursors map[uint32]Cursor) error {
	if err := f.setShards(shards, cursors); err != nil {
		return err
	}
	if len(m.prefixes) > 0 {
		m.follower.Store(f)
		defer m.follower.Store(nil)
	}
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	pauseCause := make(chan error, 1)
	go func() {
		select {
		case <-m.isReassigned:
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.schedulePause()
			wait.Notify(f.subscription.wake)
			pauseCause <- errReassigned
		case <-ctx.Done():
			pauseCause <- errLeaseExpired
		}
	}()
	err := f.runWorkers()
	cancel()
	return cmp.Or(err, <-pauseCause)
}
