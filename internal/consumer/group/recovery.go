package group

import (
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A recovery of the metadata group may lose any suffix of the lease transitions. In modeExclusive every shard then has an unknown
// holder, and is granted to nobody until one of these events:
//
//   - A process lists a lease of the shard that has not ended. No later lease can exist, because that needs the end of this one.
//   - An operator removes wire.UnknownMemberID.
//
// It may also lose a seek or a removal, after which a stored cursor is ahead of its copy. In modeFenced a shard with a cursor therefore
// waits in the same way, but only until the metadata is confirmed.

// noRecordedLeaseID is the MinUnknownLeaseId of a shard whose record has never had a lease.
const noRecordedLeaseID = 1

func (s *shardState) hasUnknownHolder() bool { return s.MinUnknownLeaseId != 0 }

func (g *group) hasUnknownHolders() bool {
	return slices.ContainsFunc(g.states, (*shardState).hasUnknownHolder)
}

// applyRecovery has an effect once for each forcedVersion. A record of another mode may lack a change to modeExclusive, so it gets
// this call only once a member has shown the mode.
func (c *Coordinator) applyRecovery(g *group, now time.Time) {
	if g.forcedVersion >= c.forcedVersion {
		return
	}
	g.forcedVersion, g.hasUnsavedShards = c.forcedVersion, true
	if g.mode == modeExclusive {
		g.waitUntil = now.Add(recoveryDuration)
	}
	for _, state := range g.states[:len(g.shards)] {
		if !state.hasUnknownHolder() && (g.mode == modeExclusive || g.mode == modeFenced && c.isUnconfirmed && state.Cursor != "") {
			state.MinUnknownLeaseId = max(state.LeaseId, noRecordedLeaseID)
			g.markUnsaved(state)
		}
	}
}

// confirmMetadata follows a statement that every lost seek and removal has been repeated. That says nothing about hung members.
func (c *Coordinator) confirmMetadata() {
	c.isUnconfirmed = false
	for _, g := range c.groups {
		if g.mode == modeFenced {
			g.releaseUnknownHolders()
		}
	}
}

// checkCursorsAreKnown refuses the first member of a stopped group in modeFenced, which no other process can release from its wait.
// A consumer with deferred confirmation waits, because its new process may only reopen a stream.
func (g *group) checkCursorsAreKnown(heartbeat *rootdiffv1.GroupHeartbeat, now time.Time) error {
	switch {
	case g.mode != modeFenced || heartbeat.AnswerCount > 0 || heartbeat.IsLast || heartbeat.DefersConfirmation || !g.hasUnknownHolders() || len(g.members) > 0:
		return nil
	case now.Before(g.waitUntil):
		return apierror.New(apierror.Unavailable, "the coordinator does not know the members of group %q yet", g.id.Name)
	}
	return apierror.New(apierror.ConditionFailed, `a recovery may have lost a seek or the removal of group %q; repeat any such change, and run "rootdiff cluster confirm-metadata"`, g.id.Name)
}

// hasLeaseBefore reports whether heartbeat lists a lease from before the recovery at forcedVersion. Both numbers are Unix microseconds.
func hasLeaseBefore(heartbeat *rootdiffv1.GroupHeartbeat, forcedVersion uint64) bool {
	return slices.ContainsFunc(heartbeat.Leases, func(lease *rootdiffv1.HeldLease) bool { return lease.Id != 0 && lease.Id < forcedVersion })
}

// recordHolder makes the admitted process of heartbeat the holder of the shards whose latest lease it has.
func (g *group) recordHolder(heartbeat *rootdiffv1.GroupHeartbeat, now time.Time) {
	latestIDs := map[uint32]uint64{}
	for _, lease := range heartbeat.Leases {
		if state := g.stateByShard[lease.Shard]; state != nil && state.hasUnknownHolder() && !lease.IsEnded && lease.Id >= state.MinUnknownLeaseId {
			// A new lease starts at the stored cursor. After a lost seek, that is safe only once the lost lease has caught up.
			if g.mode == modeExclusive && heartbeat.DefersConfirmation && lease.Id > state.MinUnknownLeaseId && state.Cursor != "" && !lease.IsCaughtUp {
				continue
			}
			latestIDs[lease.Shard] = max(latestIDs[lease.Shard], lease.Id)
		}
	}
	for shard, leaseID := range latestIDs {
		state := g.stateByShard[shard]
		if !state.isActiveFor(heartbeat) || state.LeaseId != leaseID || heartbeat.DefersConfirmation {
			if state.LeaseState != leaseFree {
				g.setLeaseState(state, leaseFree, now)
			}
			g.startLease(state, heartbeat, now)
			// The lost lease cannot continue if its confirmations, which nothing repeats, or the shard's cursor are lost too.
			state.IsInherited = g.mode == modeExclusive && (heartbeat.DefersConfirmation || state.MinUnknownLeaseId == noRecordedLeaseID)
			if !state.IsInherited {
				state.LeaseId = leaseID
			}
		}
		state.MinUnknownLeaseId = 0
		g.markUnsaved(state)
	}
}

// releaseUnknownHolders follows a statement that every member which has not reached the coordinator has stopped.
func (g *group) releaseUnknownHolders() {
	for _, state := range g.states {
		if state.hasUnknownHolder() {
			state.MinUnknownLeaseId = 0
			g.markUnsaved(state)
		}
	}
}

// checkHoldersAreKnown refuses a change that a late batch of an unknown holder would invalidate.
func (g *group) checkHoldersAreKnown() error {
	if !g.hasUnknownHolders() {
		return nil
	}
	return apierror.New(apierror.ConditionFailed, "a member of group %q from before a recovery may still apply a batch; if all have stopped, run: %s",
		g.id.Name, wire.FormatRemovalCommand(g.id.Name, wire.UnknownMemberID))
}
