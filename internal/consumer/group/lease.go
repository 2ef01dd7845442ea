package group

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// If the cluster stores a group's cursors, a process delivers a shard only under a lease. No answer leaves before the
// transitions are replicated, and in modeExclusive none depends on a clock:
//
//	free   -> active  A grant, with a new ID.
//	active -> ended   In modeExclusive, the holder has stopped reading, and has an unconfirmed batch.
//	active -> free    The holder has stopped reading. In modeFenced, also when the shard passes to another member.
//	ended  -> free    The last batch is confirmed.
//	any    -> free    A process with the holder's member ID joins, the consumer leaves, or an operator removes the member.
//
// A consumer with deferred confirmation may outlive its process, as when it reopens a stream, and still apply that one's batches. In
// modeExclusive its next process therefore inherits the shards, and keeps each until it has repeated a change or found none to repeat.
// The consumer applies a shard's batches in order, so a confirmation in the new lease covers those of the earlier ones. A process also
// inherits from itself if it ends a lease after a failed batch, which nobody would confirm.
const (
	leaseFree   = peerpb.LeaseState_LEASE_STATE_FREE
	leaseActive = peerpb.LeaseState_LEASE_STATE_ACTIVE
	leaseEnded  = peerpb.LeaseState_LEASE_STATE_ENDED
)

// maxListedBlockingMemberCount bounds the member IDs in an assignment.
const maxListedBlockingMemberCount = 4

// setLeaseState is the only function that changes a LeaseState.
func (g *group) setLeaseState(state *shardState, next peerpb.LeaseState, now time.Time) {
	previous := state.LeaseState
	invariants.Assertf(next == leaseFree && previous != leaseFree || next == leaseActive && previous == leaseFree && g.mode != modeOwn ||
		next == leaseEnded && previous == leaseActive && g.mode == modeExclusive,
		"group %q, shard %d: lease moves from %s to %s in %s", g.id.Name, state.Shard, previous, next, g.mode)
	switch next {
	case leaseFree:
		state.Holder, state.ProcessId, state.AnswerCount, state.FinalBatchNumber = "", 0, 0, 0
		state.RunHash, state.HasOtherRun = 0, false
	case leaseActive:
		// The time keeps the IDs of a group apart from those of a removed one with the same name.
		state.LeaseId, state.CursorBatchNumber, state.ConfirmedBatchNumber = max(state.LeaseId+1, uint64(now.UnixMicro())), 0, 0
	case leaseEnded:
		state.endedAt = now
	}
	state.LeaseState, state.IsInherited = next, false
	g.markUnsaved(state)
}

// startLease grants a free lease to the process of heartbeat.
func (g *group) startLease(state *shardState, heartbeat *rootdiffv1.GroupHeartbeat, now time.Time) {
	g.setLeaseState(state, leaseActive, now)
	state.Holder, state.ProcessId, state.AnswerCount = heartbeat.Member, heartbeat.ProcessId, heartbeat.AnswerCount
	state.RunHash = hashRunID(heartbeat.RunId)
}

type leaseKey struct {
	shard uint32
	id    uint64
}

// heldLeases is the list of leases in one heartbeat.
type heldLeases map[leaseKey]*rootdiffv1.HeldLease

func indexLeases(heartbeat *rootdiffv1.GroupHeartbeat) heldLeases {
	leases := make(heldLeases, len(heartbeat.Leases))
	for _, lease := range heartbeat.Leases {
		leases[leaseKey{lease.Shard, lease.Id}] = lease
	}
	return leases
}

// findLease returns the entry for the latest lease of state, or nil.
func (h heldLeases) findLease(state *shardState) *rootdiffv1.HeldLease {
	return h[leaseKey{state.Shard, state.LeaseId}]
}

func (s *shardState) isActiveFor(heartbeat *rootdiffv1.GroupHeartbeat) bool {
	return s.LeaseState == leaseActive && s.ProcessId == heartbeat.ProcessId && s.Holder == heartbeat.Member
}

// otherProcessError is the ID of the process that a join or a departure must name in order to end it.
type otherProcessError uint64

func (e otherProcessError) Error() string {
	return fmt.Sprintf("process %x has the same member ID", uint64(e))
}

// admitProcess lets a joining process replace any other with its member ID, and refuses one that was replaced.
func (g *group) admitProcess(heartbeat *rootdiffv1.GroupHeartbeat, now time.Time) error {
	_, hasEnded := g.endedProcesses[heartbeat.ProcessId]
	otherIDs := slices.DeleteFunc(g.listProcessIDs(heartbeat.Member), func(id uint64) bool { return id == heartbeat.ProcessId })
	switch {
	case !hasEnded && len(otherIDs) > 0 && g.hasLostGrant(heartbeat):
		g.replaceProcess(heartbeat, now)
	case hasEnded || len(otherIDs) > 0 && (heartbeat.AnswerCount > 0 || heartbeat.IsLast):
		return apierror.New(apierror.ConditionFailed, "member %q of group %q has left, or another process has joined with that ID", heartbeat.Member, g.id.Name)
	case len(otherIDs) == 0:
	case otherIDs[0] != heartbeat.ReplacedProcessId:
		return otherProcessError(otherIDs[0])
	default:
		g.replaceProcess(heartbeat, now)
	}
	g.recordHolder(heartbeat, now)
	return nil
}

// hasLostGrant reports whether the process of heartbeat has a later lease than any that is recorded for its member ID, and no other process
// with that ID has reached this coordinator. It has then replaced the recorded process, and a recovery of the metadata group has lost that entry.
func (g *group) hasLostGrant(heartbeat *rootdiffv1.GroupHeartbeat) bool {
	if known := g.members[heartbeat.Member]; known != nil && known.processID != 0 {
		return false
	}
	return slices.ContainsFunc(heartbeat.Leases, func(lease *rootdiffv1.HeldLease) bool {
		state := g.stateByShard[lease.Shard]
		return state != nil && lease.Id > state.LeaseId && !slices.ContainsFunc(g.states, func(other *shardState) bool {
			return other.Holder == heartbeat.Member && other.LeaseId >= lease.Id
		})
	})
}

func (g *group) replaceProcess(heartbeat *rootdiffv1.GroupHeartbeat, now time.Time) {
	var inherited []*shardState
	if g.mode == modeExclusive {
		// A late snapshot of a vacated shard is empty, like every other. While a shard cannot be granted, only its inheritance records the replacement.
		inherited = slices.DeleteFunc(slices.Clone(g.states[:len(g.shards)]), func(state *shardState) bool {
			return state.Holder != heartbeat.Member || !heartbeat.DefersConfirmation && !state.hasUnknownHolder()
		})
	}
	hasOtherRun := make([]bool, len(inherited))
	for index, state := range inherited {
		hasOtherRun[index] = state.HasOtherRun || state.RunHash != hashRunID(heartbeat.RunId)
	}
	g.releaseLeases(heartbeat.Member, now)
	for index, state := range inherited {
		g.startLease(state, heartbeat, now)
		state.IsInherited, state.HasOtherRun = true, hasOtherRun[index]
	}
}

// listProcessIDs returns the processes that are known under a member ID.
func (g *group) listProcessIDs(id string) (processIDs []uint64) {
	if known := g.members[id]; known != nil && known.processID != 0 {
		processIDs = append(processIDs, known.processID)
	}
	for _, state := range g.states {
		if state.Holder == id && !slices.Contains(processIDs, state.ProcessId) {
			processIDs = append(processIDs, state.ProcessId)
		}
	}
	return processIDs
}

// releaseLeases follows a statement that the member id applies no further batch.
func (g *group) releaseLeases(id string, now time.Time) {
	for _, processID := range g.listProcessIDs(id) {
		g.endProcess(processID, now)
	}
	if known := g.members[id]; known != nil {
		known.processID = 0
	}
	for _, state := range g.states {
		if state.Holder == id {
			g.setLeaseState(state, leaseFree, now)
		}
	}
}

func (g *group) endProcess(processID uint64, now time.Time) {
	if len(g.endedProcesses) < maxMembersPerGroup {
		g.endedProcesses[processID] = now
	}
}

// recordEndedLeases ends the leases that heartbeat lists as ended, and those whose grant its process has not adopted.
func (g *group) recordEndedLeases(heartbeat *rootdiffv1.GroupHeartbeat, held heldLeases, now time.Time) {
	for _, state := range g.states {
		if !state.isActiveFor(heartbeat) {
			continue
		}
		lease := held.findLease(state)
		if state.MayExceedStandby && lease.GetIsCaughtUp() {
			state.MayExceedStandby = false
			g.markUnsaved(state)
		}
		finalBatchNumber := lease.GetDeliveredPosition()
		switch {
		case !state.IsInherited:
		case state.hasUnknownHolder() && !heartbeat.IsLast:
			// The grant is withheld, so the process has not missed it.
			state.AnswerCount = max(state.AnswerCount, heartbeat.AnswerCount+1)
		case finalBatchNumber > 0 || lease.GetIsCaughtUp():
			state.IsInherited, state.HasOtherRun = false, state.HasOtherRun && finalBatchNumber > 0
			g.markUnsaved(state)
		case heartbeat.DefersConfirmation:
			finalBatchNumber = 1 // Any confirmation covers the earlier leases.
		}
		// With the answer count of the grant, the process may still get that answer.
		isMissed := lease == nil && (heartbeat.AnswerCount > state.AnswerCount || heartbeat.IsLast)
		switch {
		case !isMissed && !lease.GetIsEnded():
		case g.mode != modeExclusive || finalBatchNumber <= state.ConfirmedBatchNumber:
			g.setLeaseState(state, leaseFree, now)
		case lease.GetHasFailedBatch() && !heartbeat.IsLast:
			hasOtherRun := state.HasOtherRun
			g.setLeaseState(state, leaseFree, now)
			g.startLease(state, heartbeat, now)
			state.IsInherited, state.HasOtherRun = true, hasOtherRun
		default:
			state.FinalBatchNumber = finalBatchNumber
			g.setLeaseState(state, leaseEnded, now)
		}
	}
}

// isBlocked reports whether a shard waits for a recorded holder that has stopped renewing its membership.
func (g *group) isBlocked(state *shardState, now time.Time) bool {
	return g.mode == modeExclusive && state.LeaseState != leaseFree && !g.isLive(state.Holder, now) && !failpoint.IsActive("group_takes_over_exclusive_lease")
}

// grantLeases adds the leases of the shards at indexes to assignment, unless they wait for another process, and those of the vacated
// and the inherited shards.
func (g *group) grantLeases(heartbeat *rootdiffv1.GroupHeartbeat, indexes []int, assignment *rootdiffv1.GroupAssignment, now time.Time) {
	for index, state := range g.states {
		if state.IsInherited && state.isActiveFor(heartbeat) && !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	if heartbeat.StoresCursors && g.isLive(heartbeat.Member, now) {
		for index := len(g.shards); index < len(g.states); index++ {
			if state := g.states[index]; state.Cursor == "" && (state.Holder == heartbeat.Member || !g.isLive(state.Holder, now)) {
				indexes = append(indexes, index)
			}
		}
	}
	held, leases := indexLeases(heartbeat), make([]rootdiffv1.ShardLease, len(indexes))
	assignment.Leases, assignment.Shards = slices.Grow(assignment.Leases, len(indexes)), slices.Grow(assignment.Shards, len(indexes))
	for _, index := range indexes {
		state := g.states[index]
		if state.hasUnknownHolder() {
			continue
		}
		if !state.isActiveFor(heartbeat) {
			if state.LeaseState != leaseFree {
				if g.mode == modeExclusive && !failpoint.IsActive("group_takes_over_exclusive_lease") {
					continue
				}
				g.setLeaseState(state, leaseFree, now)
			}
			g.startLease(state, heartbeat, now)
		}
		lease := &leases[len(assignment.Leases)]
		lease.Shard, lease.Id = state.Shard, state.LeaseId
		// Within one lease, the batch number determines the cursor.
		known := held.findLease(state)
		if known == nil || heartbeat.NeedsLeases && (heartbeat.PackedLeases == nil || known.AnsweredBatchNumber != state.CursorBatchNumber) {
			lease.Cursor = proto.String(replacePrefixes(state.Cursor, heartbeat.Prefixes))
			lease.StartsSnapshot, lease.BatchNumber = state.StartsSnapshot, state.CursorBatchNumber
		}
		assignment.Leases = append(assignment.Leases, lease)
	}
	slices.SortFunc(assignment.Leases, func(a, b *rootdiffv1.ShardLease) int { return cmp.Compare(a.Shard, b.Shard) })
	for _, lease := range assignment.Leases {
		assignment.Shards = append(assignment.Shards, lease.Shard)
	}
}

// isOverdue reports whether a shard waits for a member that has expired or stalled, or has left an ended lease unconfirmed for as long as a membership lasts.
func (g *group) isOverdue(state *shardState, now time.Time) bool {
	if state.LeaseState == leaseEnded {
		return now.Sub(state.endedAt) >= wire.GroupLeaseDuration
	}
	holder := g.members[state.Holder]
	return g.isBlocked(state, now) || holder != nil && holder.isStalled
}

// listBlockingMembers returns the holders of the overdue leases, in the order of their IDs.
// Beyond maxCount, one element without an ID has the shards of all others.
func (g *group) listBlockingMembers(maxCount int, now time.Time) (blockers []*rootdiffv1.BlockingMember) {
	if g.mode == modeOwn || now.Before(g.waitUntil) {
		return nil
	}
	shardsByHolder := map[string][]uint32{}
	for _, state := range g.states {
		if g.mode == modeExclusive && g.isOverdue(state, now) {
			shardsByHolder[state.Holder] = append(shardsByHolder[state.Holder], state.Shard)
		}
		if state.hasUnknownHolder() {
			shardsByHolder[wire.UnknownMemberID] = append(shardsByHolder[wire.UnknownMemberID], state.Shard)
		}
	}
	for index, id := range slices.Sorted(maps.Keys(shardsByHolder)) {
		if index < maxCount {
			blockers = append(blockers, &rootdiffv1.BlockingMember{Member: id})
		} else if index == maxCount {
			blockers = append(blockers, &rootdiffv1.BlockingMember{})
		}
		last := blockers[len(blockers)-1]
		last.Shards = append(last.Shards, shardsByHolder[id]...)
	}
	return blockers
}
