package multiraft

import (
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
)

// stableTicks is how long the preferred leader must be caught up before it takes over, and how
// long an undesired voter must be silent before it loses its vote to a learner that still lacks history.
const stableTicks = timing.ProgressTicks

// reconcile takes at most one step from the configuration toward the desired nodes.
func (r *replica) reconcile() {
	l, w := r.leadership, r.worker
	if r.yieldIfCommitsStall() {
		return
	}
	if l.transferTarget != 0 {
		if w.tickCount >= l.transferTimeoutTick {
			r.node.TransferLeader(uint64(r.id)) // A transfer to itself aborts the one in progress.
			l.transferTarget = 0
			r.resumeProposals()
		}
		return
	}
	if (!r.hasOpenMachine() || r.needsReplay() || w.isDraining()) && r.yieldLeadership() ||
		w.getOldestWriteTicks() >= yieldingDiskTicks && r.yieldToEligible(r.canReplaceSlowLeader) ||
		r.yieldIfUnhealthy() || r.yieldToCompleteVoter() {
		return
	}
	if r.yieldIfStalling() || !r.canChangeConfiguration() {
		return
	}
	desired := r.getDesiredNodes()
	r.rebuildDamagedPeers(desired)
	if !r.advanceMembership(desired) {
		r.transferToPreferred(desired)
	}
}
