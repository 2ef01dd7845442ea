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

// noRecordedLeaseID is the MinUnknownLeaseId of a shard whose record has never had a lease.
const noRecordedLeaseID = 1

func (s *shardState) hasUnknownHolder() bool { return s.MinUnknownLeaseId != 0 }

func (g *group) hasUnknownHolders() bool {
	return slices.ContainsFunc(g.states, (*shardState).hasUnknownHolder)
}

// applyRecovery has an effect once for each forcedVersion. A record of another mode may lack a change to modeExclusive, so it gets
// this call only once a member has shown the mode.
func (g *group) applyRecovery(forcedVersion uint64, now time.Time) {
	if g.forcedVersion >= forcedVersion {
		return
	}
	g.forcedVersion, g.hasUnsavedShards = forcedVersion, true
	if g.mode != modeExclusive {
		return
	}
	g.waitUntil = now.Add(recoveryDuration)
	for _, state := range g.states[:len(g.shards)] {
		if !state.hasUnknownHolder() {
			state.MinUnknownLeaseId = max(state.LeaseId, noRecordedLeaseID)
			g.markUnsaved(state)
		}
	}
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
			if state.IsInherited = heartbeat.DefersConfirmation || state.MinUnknownLeaseId == noRecordedLeaseID; !state.IsInherited {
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
