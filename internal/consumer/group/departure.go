package group

import (
	"hash/fnv"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A run is one start of a consumer, and has one process for each stream. Its departure can be delayed for any time, so it frees
// only the leases in which no other run can have a batch. The run's join can be delayed too, and then inherits from a later run.

// hashRunID returns 0 for "".
func hashRunID(runID string) uint64 {
	if runID == "" {
		return 0
	}
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(runID)) // It never fails.
	return max(hash.Sum64(), 1)
}

// recordDeparture follows a statement that the run of departure applies no further batch. A generated member ID has only one run.
func (g *group) recordDeparture(departure *rootdiffv1.GroupHeartbeat, now time.Time) error {
	id, runHash := departure.Member, hashRunID(departure.RunId)
	if g.mode == modeExclusive && runHash == 0 && !wire.IsGeneratedMemberID(id) {
		return apierror.New(apierror.InvalidArgument, "member %q of group %q is leaving: expected the run_id of its streams; without one, stop it and run: %s",
			id, g.id.Name, wire.FormatRemovalCommand(g.id.Name, id))
	}
	for _, state := range g.states {
		if state.Holder == id && state.RunHash == runHash {
			g.endProcess(state.ProcessId, now)
			if !state.HasOtherRun {
				g.setLeaseState(state, leaseFree, now)
			}
		}
	}
	known := g.members[id]
	if known != nil && g.runHashes[id] != runHash {
		return nil
	}
	if known != nil && known.processID != 0 {
		g.endProcess(known.processID, now)
	}
	g.removeMember(id)
	delete(g.keepAlives, id) // The member's proxy may still send heartbeats.
	return nil
}
