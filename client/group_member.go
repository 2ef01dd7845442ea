package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// heartbeatsPerConfirmation makes a member send its cursors every 2 s.
	heartbeatsPerConfirmation = 4
	// coordinatorErrorInterval is the time without a coordinator after which OnError is called, and between those calls.
	coordinatorErrorInterval = 10 * time.Second
)

// groupMember is the lease of one Follow in a consumer group. It belongs to one cluster.
//
// Its heartbeats list the shards of the last assignment and those that a follower still reads. The
// coordinator passes a shard on when a heartbeat omits it, and that heartbeat carries its last cursor.
type groupMember struct {
	cluster        *cluster
	options        *FollowOptions
	prefixes       [][]byte
	id             string
	firstRequestID uint64
	// isProxy is true if a node runs the member for a gRPC or HTTP stream.
	isProxy bool
	// inheritedReceipts report batches of a replaced cluster, in every heartbeat until one is answered.
	inheritedReceipts []string
	// isReassigned signals a change of assignedShards, and isReleased the end of the follower that read a shard.
	isReassigned, isReleased chan struct{}

	mutex sync.Mutex // Guards the fields below.
	// The lists are sorted and immutable. assignmentCount is the number of answered heartbeats.
	assignedShards, followedShards []uint32
	assignmentCount                int
	// cursors has the last handled or loaded cursor of each listed shard, and of each released one until
	// the coordinator has it. With StoreCursors, leases takes its place.
	cursors       map[uint32]Cursor
	leases        wire.LeaseTable
	finalReceipts finalReceipts
	// unreportedAt has, by shard, the end of the last of the unreportedBatches.
	unreportedAt map[uint32]time.Time
	// formatVersion is the highest of any answer. The client's topology is refreshed only after a failure, so it may predate an upgrade.
	formatVersion uint32
	// leaseEnd is the earliest time at which the coordinator may pass the shards on.
	leaseEnd time.Time
	// needsRestart is true until the next follower: from scheduleRestartIfLeaseExpired or, with StoreCursors, from a rewind or the
	// renewal of an expired lease.
	needsRestart bool
	// hasLeaseGap is true from the renewal of an expired lease until the next follower.
	hasLeaseGap bool
	// hasFailedBatch is true, with DeferConfirmation, from a handler error until the next load of the cursors. The consumer
	// may have discarded every batch that it had not stored.
	hasFailedBatch bool
	// coordinatorError awaits OnError.
	coordinatorError error
}

func newGroupMember(cluster *cluster, options *FollowOptions, prefixes [][]byte) *groupMember {
	return &groupMember{cluster: cluster, options: options, prefixes: prefixes, id: cmp.Or(options.GroupMember, rand.Text()), firstRequestID: mathrand.Uint64(),
		isReassigned: make(chan struct{}, 1), isReleased: make(chan struct{}, 1), cursors: map[uint32]Cursor{}, finalReceipts: finalReceipts{},
		unreportedAt: map[uint32]time.Time{}, leaseEnd: time.Now().Add(wire.GroupLeaseDuration)}
}

// runHeartbeats renews the lease until ctx ends or a node refuses the member. It stays with one node while that answers.
func (m *groupMember) runHeartbeats(ctx context.Context) error {
	var address string
	answeredAt := time.Now()
	for heartbeatCount, failureCount := 0, 0; ; heartbeatCount++ {
		startedAt := time.Now()
		heartbeat, endedLeaseCount := m.buildHeartbeat(heartbeatCount%heartbeatsPerConfirmation == 0)
		assignment, err := callGroups(ctx, m.cluster, &address, rootdiffv1.GroupsClient.RenewMembership, heartbeat)
		delay := wire.GroupHeartbeatInterval - time.Since(startedAt)
		switch {
		case err == nil:
			m.adoptAssignment(heartbeat, endedLeaseCount, assignment, startedAt)
			failureCount, answeredAt = 0, time.Now()
			if assignment.NextHeartbeatMs != 0 {
				delay = min(delay, time.Duration(assignment.NextHeartbeatMs)*time.Millisecond)
			}
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case isPermanent(err.Code):
			return err
		default:
			failureCount++
			delay = wait.GetBackoff(failureCount, groupRetryDelay, wire.GroupHeartbeatInterval)
			if time.Since(answeredAt) >= coordinatorErrorInterval {
				answeredAt = time.Now()
				m.mutex.Lock()
				m.coordinatorError = fmt.Errorf("group %q cannot reach its coordinator, so this member cannot renew the lease of its %d shards: %w", heartbeat.Group, len(heartbeat.Shards), err)
				m.mutex.Unlock()
			}
		}
		select {
		case <-time.After(delay):
		case <-m.isReleased:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// leaveGroup confirms the last cursors, and passes the shards on unless the member has a fixed ID and may return.
func (m *groupMember) leaveGroup(mayReturn bool) {
	m.mutex.Lock()
	m.activateLeases(nil)
	m.mutex.Unlock()
	heartbeat, _ := m.buildHeartbeat(true)
	heartbeat.IsLeaving, heartbeat.IsDisconnected = m.options.GroupMember == "" || !mayReturn, true
	if !heartbeat.IsLeaving && len(heartbeat.Cursors) == 0 && len(heartbeat.FinalReceipts) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(m.cluster.lifetime, wire.GroupHeartbeatTimeout)
	defer cancel()
	// If it fails, the lease expires.
	_ = m.cluster.retryGroupCall(ctx, func(address *string) *Error {
		_, err := callGroups(ctx, m.cluster, address, rootdiffv1.GroupsClient.RenewMembership, heartbeat)
		return err
	})
}

func (m *groupMember) buildHeartbeat(hasAllCursors bool) (heartbeat *rootdiffv1.GroupHeartbeat, endedLeaseCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	heartbeat = &rootdiffv1.GroupHeartbeat{Group: m.options.Group, Prefixes: m.prefixes, Member: m.id, NeedsKeepAlive: m.options.NeedsKeepAlive,
		Shards:        slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.assignedShards, m.followedShards)))),
		StoresCursors: m.options.StoreCursors, NeedsLeases: hasAllCursors, RequestId: m.firstRequestID + uint64(m.assignmentCount), FinalReceipts: m.finalReceipts.listReceipts()}
	heartbeat.Cursors, endedLeaseCount = m.leases.ListReceipts(hasAllCursors)
	// Before format version 3 no lease is ever settled, so each would cause a rewind.
	mayHaveLostShards := m.needsRestart || !time.Now().Before(m.leaseEnd) || !slices.Equal(m.assignedShards, m.followedShards)
	if m.options.StoreCursors && mayHaveLostShards && len(m.followedShards) > 0 && m.formatVersion >= wire.FormatVersion3 {
		heartbeat.OpenLeases = m.leases.ListActiveLeases()
	}
	for shard, cursor := range m.cursors {
		if cursor != "" && (hasAllCursors || !containsShard(heartbeat.Shards, shard)) {
			heartbeat.Cursors = append(heartbeat.Cursors, string(cursor))
		}
	}
	if m.options.DeferConfirmation {
		heartbeat.Cursors, heartbeat.IsConfirmationOptional = nil, m.isProxy && !m.options.StoreCursors
	}
	if m.assignmentCount == 0 {
		heartbeat.Cursors = append(heartbeat.Cursors, m.inheritedReceipts...)
	}
	return heartbeat, endedLeaseCount
}

func containsShard(sortedShards []uint32, shard uint32) bool {
	_, found := slices.BinarySearch(sortedShards, shard)
	return found
}

func (m *groupMember) adoptAssignment(heartbeat *rootdiffv1.GroupHeartbeat, endedLeaseCount int, assignment *rootdiffv1.GroupAssignment, sentAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.cursors, func(shard uint32, _ Cursor) bool { return !containsShard(heartbeat.Shards, shard) })
	// A shard that was released while heartbeat was in flight stays released until a heartbeat has omitted it. Its cursor and lease
	// end with that heartbeat, so it returns like any other gained shard.
	shards := slices.DeleteFunc(slices.Clone(assignment.Shards), func(shard uint32) bool {
		return containsShard(heartbeat.Shards, shard) && !containsShard(m.assignedShards, shard) && !containsShard(m.followedShards, shard)
	})
	maps.DeleteFunc(m.unreportedAt, func(_ uint32, handledAt time.Time) bool { return handledAt.Before(sentAt) })
	m.finalReceipts.deleteReceipts(assignment.ConfirmedReceipts)
	isRewound := m.leases.AdoptLeases(assignment.Leases, endedLeaseCount)
	m.assignmentCount++
	m.formatVersion = max(m.formatVersion, assignment.FormatVersion)
	m.needsRestart = m.needsRestart || isRewound || m.options.StoreCursors && len(m.followedShards) > 0 && !time.Now().Before(m.leaseEnd)
	m.hasLeaseGap = m.hasLeaseGap || !time.Now().Before(m.leaseEnd)
	m.leaseEnd = sentAt.Add(wire.GroupLeaseDuration)
	if m.assignmentCount == 1 || m.needsRestart || !slices.Equal(m.assignedShards, shards) {
		m.assignedShards = shards
		wait.Notify(m.isReassigned)
	}
}

// takeAssignment returns the shards to follow, and releases the others. No handler may be running.
func (m *groupMember) takeAssignment() []uint32 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if slices.ContainsFunc(m.followedShards, func(shard uint32) bool { return !containsShard(m.assignedShards, shard) }) {
		wait.Notify(m.isReleased)
	}
	m.followedShards, m.needsRestart, m.hasLeaseGap = m.assignedShards, false, false
	m.activateLeases(m.followedShards)
	return m.followedShards
}

// activateLeases ends the leases of all other shards. The caller holds the mutex, and no handler may be running.
func (m *groupMember) activateLeases(shards []uint32) {
	if !m.options.StoreCursors {
		return
	}
	ended := m.leases.ActivateLeases(shards)
	if len(ended) > 0 && m.formatVersion >= wire.FormatVersion3 {
		m.finalReceipts.addReceipts(ended)
	}
}

// hasContinuousLease reports whether the lease has not expired since takeAssignment. A member that is cut off thus applies
// at most one batch per shard that only its receipt can undo.
func (m *groupMember) hasContinuousLease() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.needsRestart && time.Now().Before(m.leaseEnd)
}

// scheduleRestartIfLeaseExpired reports whether the next answer to a heartbeat restarts the follower. If the lease has expired since
// takeAssignment, another member may have advanced the group's cursors, so a refusal of the follower's says nothing about them.
func (m *groupMember) scheduleRestartIfLeaseExpired() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.needsRestart = m.needsRestart || m.hasLeaseGap || !time.Now().Before(m.leaseEnd)
	return m.needsRestart
}

// listStaleShards applies while no follower runs. A stand-by without a lease cannot know whether any member reads the group's
// shards, nor take them over, so all of them are stale.
func (m *groupMember) listStaleShards() []uint32 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.followedShards) > 0 || time.Now().Before(m.leaseEnd) {
		return slices.Clone(m.followedShards)
	}
	shards, _ := wire.ShardSelection{Prefixes: m.prefixes}.ListShards(m.cluster.shardCount) // Follow has validated the prefixes.
	return shards
}

func (m *groupMember) takeCoordinatorError() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err := m.coordinatorError
	m.coordinatorError = nil
	return err
}

// handleBatch calls handler and records the result.
func (m *groupMember) handleBatch(ctx context.Context, batch *Batch, handler func(context.Context, *Batch) error) error {
	shard, cursor, mayChangeCopy := batch.Shard, batch.Cursor, len(batch.Changes) > 0 || batch.SnapshotBegin || batch.SnapshotEnd
	if m.options.StoreCursors && batch.SnapshotBegin {
		err := m.clearStoredCursor(ctx, shard)
		if err != nil {
			return err
		}
	}
	if m.options.StoreCursors && m.options.DeferConfirmation {
		m.mutex.Lock()
		receipts, err := m.finalReceipts.buildCursor(m.leases.GetReceipt(shard).AddBatch(string(cursor), mayChangeCopy))
		m.mutex.Unlock()
		if err != nil {
			return StopFollow(err)
		}
		batch.Cursor = receipts
	}
	err := handler(ctx, batch)
	if err != nil {
		cursor = ""
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasFailedBatch = m.hasFailedBatch || err != nil && m.options.DeferConfirmation
	if m.options.StoreCursors {
		m.leases.RecordBatch(shard, string(cursor), mayChangeCopy)
		if mayChangeCopy {
			m.unreportedAt[shard] = time.Now()
		}
	} else if err == nil {
		m.cursors[shard] = cursor
	}
	return err
}

// clearStoredCursor precedes the first batch of a snapshot, after which no earlier cursor describes the copy.
func (m *groupMember) clearStoredCursor(ctx context.Context, shard uint32) error {
	m.mutex.Lock()
	receipt := m.leases.GetReceipt(shard)
	m.mutex.Unlock()
	// After DiscardUnconfirmed the member may have no cursor, although its consumer has confirmed a batch or is about to.
	if receipt.Cursor == "" && receipt.BatchCount == 0 {
		return nil
	}
	err := m.cluster.confirmCursors(ctx, &rootdiffv1.ConfirmCursorsRequest{Group: m.options.Group, Prefixes: m.prefixes, Cursors: []string{receipt.ResetCursor().String()}})
	if err != nil {
		return fmt.Errorf("clear the stored cursor: %w", err)
	}
	m.mutex.Lock()
	m.leases.RecordReset(shard)
	m.mutex.Unlock()
	if !m.hasContinuousLease() {
		return StopFollow(errLeaseExpired)
	}
	return nil
}

// loadCursors returns the cursors from which the followed shards continue.
func (m *groupMember) loadCursors(ctx context.Context) (map[uint32]Cursor, error) {
	if m.options.LoadCursors == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.hasFailedBatch {
			m.leases.DiscardUnconfirmed()
		}
		m.hasFailedBatch = false
		cursors := maps.Clone(m.cursors)
		if m.options.StoreCursors {
			for _, shard := range m.followedShards {
				cursors[shard] = Cursor(m.leases.GetReceipt(shard).Cursor)
			}
		}
		return cursors, nil
	}
	m.mutex.Lock()
	earlierCursors := maps.Clone(m.cursors)
	m.mutex.Unlock()
	cursors, err := m.options.LoadCursors(ctx)
	if err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	loaded := map[uint32]Cursor{}
	for _, shard := range m.followedShards {
		// With deferred confirmation the stored cursor of a kept shard trails the batches that were passed on.
		if m.options.DeferConfirmation && !m.hasFailedBatch && m.cursors[shard] != "" {
			loaded[shard] = m.cursors[shard]
			continue
		}
		loaded[shard] = cursors[shard]
		// A batch that was handled during the load may be newer than it.
		if m.cursors[shard] == earlierCursors[shard] {
			m.cursors[shard] = cursors[shard]
		}
	}
	m.hasFailedBatch = false
	return loaded, nil
}

// validateGroup refuses invalid names, and options that contradict the presence or absence of a group.
func (o *FollowOptions) validateGroup() error {
	switch {
	case o.Group == "" && (o.GroupMember != "" || o.StoreCursors):
		return apierror.New(apierror.InvalidArgument, "a group member or stored cursors are set: expected a group too")
	case o.Group != "" && (len(o.Shards) > 0 || o.Partition != Partition{}):
		return apierror.New(apierror.InvalidArgument, "a group is set together with shards or a partition: expected at most one")
	case o.NeedsKeepAlive && o.GroupMember == "":
		return apierror.New(apierror.InvalidArgument, "a keep-alive is required: expected a group and a member too")
	case o.FencedSink && !o.StoreCursors:
		return apierror.New(apierror.InvalidArgument, "a fenced sink is set: expected a group with stored cursors too")
	case o.FencedSink && o.ReadCopy != nil:
		return apierror.New(apierror.InvalidArgument, "both FencedSink and ReadCopy are set: a reconciliation does not raise the version of a key that is already equal")
	case o.StoreCursors && o.LoadCursors != nil:
		return apierror.New(apierror.InvalidArgument, "both StoreCursors and LoadCursors are set: expected at most one")
	}
	return cmp.Or(wire.ValidateConsumerName("group name", o.Group), wire.ValidateConsumerName("group member", o.GroupMember))
}
