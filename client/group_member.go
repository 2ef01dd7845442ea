package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// confirmationInterval makes a member send its cursors with every fourth regular heartbeat.
	confirmationInterval = wire.GroupHeartbeatInterval * 7 / 2
	// coordinatorErrorInterval is the time without a coordinator after which OnError is called, and between the calls for one cause.
	coordinatorErrorInterval = 10 * time.Second
)

// groupMember is the membership of one Follow in a consumer group. It belongs to one cluster.
//
// Its heartbeats list the shards of the last assignment and those that a follower still reads. The
// coordinator passes a shard on when a heartbeat omits it, and that heartbeat carries its last cursor.
type groupMember struct {
	cluster   *cluster
	options   *FollowOptions
	prefixes  [][]byte
	id        string
	processID uint64
	// isProxy is true if a node runs the member for a gRPC or HTTP consumer, and isPolled if that polls.
	isProxy, isPolled bool
	// isReassigned signals a change of assignedShards, and isReleased the end of the follower that read a shard.
	isReassigned, isReleased chan struct{}
	// isRenewalDue brings the next heartbeat forward, and isRenewed signals an answer.
	isRenewalDue, isRenewed chan struct{}
	// isRootCheckDue signals an addition to unverifiedRoots.
	isRootCheckDue chan struct{}
	// follower is nil while none runs, and without prefixes, since no shard is then idle.
	follower atomic.Pointer[follower]

	mutex sync.Mutex // Guards the fields below.
	// The lists are sorted and immutable. blockedShards wait for another member, or for a confirmation.
	assignedShards, followedShards, blockedShards []uint32
	answerCount                                   uint64
	// isAssignmentComplete is true if the last answer leaves the member waiting for no shard.
	isAssignmentComplete bool
	// cursors has the last handled or loaded cursor of each listed shard, and of each released one until
	// the coordinator has it. With StoreCursors, leases takes its place.
	cursors map[uint32]Cursor
	leases  wire.LeaseTable
	// deliveredGenerations has, without StoreCursors, the HeldLease.delivered_position of the shards in cursors.
	deliveredGenerations map[uint32]uint64
	// newestRoots has, with StoreCursors, the latest target that the handler got of each shard.
	newestRoots map[uint32]deliveredRoot
	// unverifiedRoots has the newestRoots of ended leases, until runRootChecks has compared them with their shards.
	unverifiedRoots map[uint32]deliveredRoot
	// activatedAt is the time of the last takeAssignment, and retention the cluster's at the last answer to a heartbeat.
	activatedAt time.Time
	retention   time.Duration
	// snapshotCommits wait for runSnapshotCommits, which runs while isCommittingSnapshots is true.
	snapshotCommits       []*snapshotCommit
	isCommittingSnapshots bool
	// handlerStarts has the start of each running handler call, by shard.
	handlerStarts map[uint32]time.Time
	// leaseEnd is the earliest time at which the membership may expire, and heartbeatStartedAt the start of the last heartbeat.
	leaseEnd, heartbeatStartedAt time.Time
	// needsRestart is true until the next follower: from scheduleRestartIfLeaseExpired or, with StoreCursors, from a new lease of a
	// followed shard or the renewal of an expired membership.
	needsRestart bool
	// hasLeaseGap is true from the renewal of an expired membership until the next follower.
	hasLeaseGap bool
	// hasFailedBatch is true, with DeferConfirmation, from a handler error until the next load of the cursors. The consumer
	// may have discarded every batch that it had not stored.
	hasFailedBatch bool
	// pendingErrors await OnError. blockedErrorAt is when they last named the blocking members.
	pendingErrors  []error
	blockedErrorAt time.Time
}

func newGroupMember(cluster *cluster, options *FollowOptions, prefixes [][]byte) *groupMember {
	id := options.GroupMember
	if id == "" {
		hostname, _ := os.Hostname() // The ID is unique without it.
		id = wire.GenerateMemberID(fmt.Sprintf("%.48s-%d", hostname, os.Getpid()))
	}
	return &groupMember{cluster: cluster, options: options, prefixes: prefixes, id: id, processID: 1 + rand.Uint64N(math.MaxUint64),
		isReassigned: make(chan struct{}, 1), isReleased: make(chan struct{}, 1), cursors: map[uint32]Cursor{}, deliveredGenerations: map[uint32]uint64{},
		isRenewalDue: make(chan struct{}, 1), isRenewed: make(chan struct{}, 1), isRootCheckDue: make(chan struct{}, 1), unverifiedRoots: map[uint32]deliveredRoot{},
		newestRoots: map[uint32]deliveredRoot{}, handlerStarts: map[uint32]time.Time{}, leaseEnd: time.Now().Add(wire.GroupLeaseDuration)}
}

// runHeartbeats renews the membership until ctx ends or a node refuses the member. It stays with one node while that answers.
func (m *groupMember) runHeartbeats(ctx context.Context) error {
	var address string
	var replacedProcessID uint64
	var confirmedAt time.Time
	answeredAt := time.Now()
	if observer, isObserver := rpc.GetPageQuota(ctx).(rpc.MembershipObserver); isObserver {
		m.isPolled = true
		observer.SetMembership(m)
	}
	for failureCount := 0; ; {
		m.mutex.Lock()
		startedAt := time.Now()
		m.heartbeatStartedAt = startedAt
		m.mutex.Unlock()
		heartbeat := m.buildHeartbeat(startedAt.Sub(confirmedAt) >= confirmationInterval)
		if heartbeat.NeedsLeases {
			confirmedAt = startedAt
		}
		heartbeat.ReplacedProcessId = replacedProcessID
		if f := m.follower.Load(); f != nil && heartbeat.NeedsLeases {
			heartbeat.IdleShards, heartbeat.IdleGenerations = f.listIdleShards()
		}
		assignment, err := m.sendHeartbeat(ctx, &address, heartbeat)
		delay := wire.GroupHeartbeatInterval - time.Since(startedAt)
		switch {
		case assignment.GetOtherProcessId() != 0:
			replacedProcessID, delay = assignment.OtherProcessId, 0
		case err == nil:
			m.mutex.Lock()
			m.retention = m.cluster.routing.Load().retention
			m.mutex.Unlock()
			m.adoptAssignment(heartbeat, assignment, startedAt)
			failureCount, answeredAt = 0, time.Now()
			if assignment.NextHeartbeatMs != 0 {
				delay = min(delay, time.Duration(assignment.NextHeartbeatMs)*time.Millisecond)
			}
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case err.Code == apierror.ConditionFailed:
			return cmp.Or(m.verifyNewestRoots(ctx), error(err))
		case isFinalRefusal(err):
			return err
		default:
			failureCount++
			delay = wait.GetBackoff(failureCount, groupRetryDelay, wire.GroupHeartbeatInterval)
			if time.Since(answeredAt) >= coordinatorErrorInterval {
				answeredAt = time.Now()
				m.mutex.Lock()
				m.pendingErrors = []error{fmt.Errorf("group %q cannot reach its coordinator, so this member cannot renew the lease of its %d shards: %w",
					heartbeat.Group, len(heartbeat.Shards), err)}
				m.mutex.Unlock()
			}
		}
		select {
		case <-time.After(delay):
		case <-m.isReleased:
		case <-m.isRenewalDue:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// leaveGroup confirms the last cursors, and passes the shards on unless the member has a fixed ID and may return.
func (m *groupMember) leaveGroup(mayReturn bool) {
	m.mutex.Lock()
	m.leases.EndLeases()
	m.mutex.Unlock()
	heartbeat := m.buildHeartbeat(true)
	heartbeat.IsLeaving, heartbeat.IsLast = wire.IsGeneratedMemberID(m.id) || !mayReturn, m.options.StoreCursors
	if !heartbeat.IsLeaving && !heartbeat.IsLast && len(heartbeat.Cursors) == 0 {
		return
	}
	// An exclusive lease never expires, so its release may have to outlast an election.
	timeout, hasExclusiveLeases := wire.GroupHeartbeatTimeout, m.options.StoreCursors && !m.options.FencedSink && len(heartbeat.Leases) > 0
	if hasExclusiveLeases {
		timeout = max(timeout, m.cluster.client.config.Timeout)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(m.cluster.lifetime), timeout)
	defer cancel()
	if m.isProxy {
		// A stopping node waits this long for its members.
		defer context.AfterFunc(m.cluster.lifetime, func() { time.AfterFunc(wire.GroupHeartbeatTimeout, cancel) })()
	}
	err := retryCall(ctx, context.Background(), func(address *string) *Error {
		_, err := m.sendHeartbeat(ctx, address, heartbeat)
		return err
	})
	if hasExclusiveLeases && err != nil && !isFinalRefusal(apierror.Convert(err)) {
		m.options.OnError(fmt.Errorf("leave the group: %w; %w", err, &BlockedGroupError{Group: heartbeat.Group, Member: m.id, Shards: heartbeat.Shards}))
	}
}

func (m *groupMember) sendHeartbeat(ctx context.Context, address *string, heartbeat *rootdiffv1.GroupHeartbeat) (*rootdiffv1.GroupAssignment, *Error) {
	assignment, err := callGroups(ctx, m.cluster, address, rootdiffv1.RoutedGroupsClient.RenewMembership, wire.PackHeartbeat(heartbeat))
	if err == nil {
		wire.UnpackAssignment(heartbeat, assignment)
	}
	return assignment, err
}

func (m *groupMember) buildHeartbeat(hasAllCursors bool) *rootdiffv1.GroupHeartbeat {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	options := m.options
	heartbeat := &rootdiffv1.GroupHeartbeat{
		Group: options.Group, Prefixes: m.prefixes, Member: m.id, RunId: options.GroupRunID, NeedsKeepAlive: options.NeedsKeepAlive,
		Shards:        mergeShards(m.assignedShards, m.followedShards),
		StoresCursors: options.StoreCursors, HasFencedSink: options.FencedSink, IsStandbyOnly: options.StandbyOnly, DefersConfirmation: options.DeferConfirmation,
		AnswerCount: m.answerCount, NeedsLeases: hasAllCursors, IsConfirmationOptional: m.isProxy && !options.StoreCursors,
	}
	// A polled member outlasts its consumer's departure, unless the coordinator ends the process.
	if options.StoreCursors || m.isPolled {
		heartbeat.ProcessId = m.processID
	}
	heartbeat.IsStalled = m.isStalled()
	m.leases.AddToHeartbeat(heartbeat, options.DeferConfirmation)
	for shard, generation := range m.deliveredGenerations {
		heartbeat.Leases = append(heartbeat.Leases, &rootdiffv1.HeldLease{Shard: shard, DeliveredPosition: generation})
	}
	for shard, cursor := range m.cursors {
		if cursor != "" && !options.DeferConfirmation && (hasAllCursors || !containsShard(heartbeat.Shards, shard)) {
			heartbeat.Cursors = append(heartbeat.Cursors, string(cursor))
		}
	}
	return heartbeat
}

func containsShard(sortedShards []uint32, shard uint32) bool {
	_, found := slices.BinarySearch(sortedShards, shard)
	return found
}

func (m *groupMember) adoptAssignment(heartbeat *rootdiffv1.GroupHeartbeat, assignment *rootdiffv1.GroupAssignment, sentAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.cursors, func(shard uint32, _ Cursor) bool { return !containsShard(heartbeat.Shards, shard) })
	maps.DeleteFunc(m.deliveredGenerations, func(shard uint32, _ uint64) bool { return !containsShard(heartbeat.Shards, shard) })
	// A shard that was released while heartbeat was in flight stays released until a heartbeat has omitted it. Its cursor and lease
	// end with that heartbeat, so it returns like any other gained shard.
	shards := slices.DeleteFunc(slices.Clone(assignment.Shards), func(shard uint32) bool {
		return containsShard(heartbeat.Shards, shard) && !containsShard(m.assignedShards, shard) && !containsShard(m.followedShards, shard)
	})
	hasExpired := !time.Now().Before(m.leaseEnd)
	if m.options.StoreCursors {
		var hasNewLease bool
		shards, hasNewLease = m.leases.AdoptLeases(heartbeat, assignment.Leases)
		m.needsRestart = m.needsRestart || hasNewLease || hasExpired && len(m.followedShards) > 0
	}
	m.answerCount++
	m.isAssignmentComplete = !assignment.IsIncomplete && len(shards) == len(assignment.Shards)
	wait.Notify(m.isRenewed)
	m.hasLeaseGap, m.leaseEnd = m.hasLeaseGap || hasExpired, sentAt.Add(wire.GroupLeaseDuration)
	m.recordBlockingMembers(assignment.BlockingMembers)
	if m.answerCount == 1 || m.needsRestart || !slices.Equal(m.assignedShards, shards) {
		m.assignedShards = shards
		wait.Notify(m.isReassigned)
	}
}

// recordBlockingMembers requires the mutex.
func (m *groupMember) recordBlockingMembers(blockers []*rootdiffv1.BlockingMember) {
	isErrorDue := len(blockers) > 0 && (len(m.blockedShards) == 0 || time.Since(m.blockedErrorAt) >= coordinatorErrorInterval)
	if isErrorDue {
		m.pendingErrors, m.blockedErrorAt = nil, time.Now()
	}
	m.blockedShards = nil
	for _, blocker := range blockers {
		m.blockedShards = mergeShards(m.blockedShards, blocker.Shards)
		if isErrorDue && blocker.Member != "" {
			m.pendingErrors = append(m.pendingErrors, &BlockedGroupError{Group: m.options.Group, Member: blocker.Member, Shards: blocker.Shards})
		}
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
	m.activatedAt = time.Now()
	m.scheduleRootChecks(m.leases.ActivateLeases())
	return m.followedShards
}

// scheduleRestartIfLeaseExpired reports whether the next answer to a heartbeat restarts the follower. If the lease has expired since
// takeAssignment, another member may have advanced the group's cursors, so a refusal of the follower's says nothing about them.
func (m *groupMember) scheduleRestartIfLeaseExpired() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.needsRestart = m.needsRestart || m.hasLeaseGap || !time.Now().Before(m.leaseEnd)
	return m.needsRestart
}

// ownsFollowedShards reports whether the coordinator still waits for the member to release the shards that it has lost.
func (m *groupMember) ownsFollowedShards() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.needsRestart && !m.hasLeaseGap && time.Now().Before(m.leaseEnd) && !m.isStalled()
}

// isStalled requires the mutex.
func (m *groupMember) isStalled() bool {
	for _, startedAt := range m.handlerStarts {
		if time.Since(startedAt) >= wire.GroupStallTimeout {
			return true
		}
	}
	return false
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

func (m *groupMember) takeNotifications() (pendingErrors []error, blockedShards []uint32) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	pendingErrors, m.pendingErrors = m.pendingErrors, nil
	return pendingErrors, m.blockedShards
}

// admitBatch applies with StoreCursors, and requires the mutex. It fails with errLeaseExpired unless the membership has been renewed
// without a gap since takeAssignment.
//
// If all disks are restored from images, the stored cursors go back with the shards, and the versions too. Only this member can
// tell that the copy is ahead of them, and only a copy without versions is repaired by a snapshot.
func (m *groupMember) admitBatch(batch *Batch) error {
	target, newest := wire.Root{Position: batch.Position, Hash: batch.Root}, m.newestRoots[batch.Shard]
	switch {
	case m.needsRestart || !time.Now().Before(m.leaseEnd):
		return errLeaseExpired
	case newest.Generation == 0 || target.Covers(newest.Root) || batch.SnapshotBegin && !m.options.FencedSink || batch.ReconciliationBegin:
		m.recordDeliveredRoot(batch)
	case batch.CaughtUp:
		return m.newRollbackError(batch.Shard, target, newest.Root)
	}
	return nil
}

// handleBatch calls handler and records the result.
func (m *groupMember) handleBatch(ctx context.Context, batch *Batch, handler func(context.Context, *Batch) error) error {
	shard, isCaughtUp, receipt := batch.Shard, batch.CaughtUp, wire.Receipt{Cursor: string(batch.Cursor)}
	needsConfirmation := m.options.DeferConfirmation && (len(batch.Changes) > 0 || batch.SnapshotBegin || batch.SnapshotEnd || batch.ReconciliationBegin)
	m.mutex.Lock()
	lease := m.leases.GetLease(shard)
	if lease != nil {
		if err := m.admitBatch(batch); err != nil {
			m.mutex.Unlock()
			return StopFollow(err)
		}
		receipt = lease.NewReceipt(receipt.Cursor)
	}
	m.handlerStarts[shard] = time.Now()
	m.mutex.Unlock()
	if lease != nil && m.options.DeferConfirmation {
		batch.Cursor = Cursor(receipt.String())
	}
	err := handler(ctx, batch)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.handlerStarts, shard)
	switch {
	case err != nil && m.isProxy: // It has passed on no part of the batch, and discards no other.
	case err != nil:
		m.hasFailedBatch = m.hasFailedBatch || m.options.DeferConfirmation
		if lease != nil && needsConfirmation && !m.options.FencedSink {
			lease.RecordFailedBatch(receipt)
		}
	case lease != nil:
		lease.RecordBatch(receipt, needsConfirmation)
		lease.IsCaughtUp = lease.IsCaughtUp || isCaughtUp
	default:
		m.cursors[shard] = Cursor(receipt.Cursor)
		if needsConfirmation {
			m.deliveredGenerations[shard] = getOldestGeneration(m.cursors[shard])
		}
	}
	return err
}

// loadCursors returns the cursors from which the followed shards continue.
func (m *groupMember) loadCursors(ctx context.Context) (map[uint32]Cursor, error) {
	if m.options.LoadCursors == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		cursors := maps.Clone(m.cursors)
		for _, shard := range m.followedShards {
			lease := m.leases.GetLease(shard)
			if lease != nil && m.hasFailedBatch {
				lease.DiscardUnconfirmed()
			}
			if lease != nil && !lease.Position.StartsSnapshot {
				cursors[shard] = Cursor(lease.Position.Cursor)
			}
		}
		m.hasFailedBatch = false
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
	return cmp.Or(wire.ValidateConsumerName("group name", o.Group), wire.ValidateConsumerName("group member", o.GroupMember),
		wire.ValidateConsumerName("run ID", o.GroupRunID))
}
