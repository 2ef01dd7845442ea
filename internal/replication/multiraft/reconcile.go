package multiraft

import (
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/transfer"
)

// stableTicks is how long the preferred leader must be caught up before it takes over, and how
// long an undesired voter must be silent before it loses its vote to a learner that still lacks history.
const stableTicks = timing.ProgressTicks

// reconcile applies the rule of package transfer, and takes at most one step from the configuration toward the desired nodes.
func (r *replica) reconcile() {
	l, period := r.leadership, r.worker.tickedAt/(timing.LinkCheckTicks*timestamp(tickInterval))
	r.stepTransfer(transfer.Heartbeat{IsLinkCheckDue: l.linkCheckPeriod != 0 && period != l.linkCheckPeriod})
	l.linkCheckPeriod, l.isMembershipSettled = period, false
	if r.canChangeConfiguration() && l.transfer.GetState() != transfer.Forcing {
		desired := r.getPlacement()
		r.rebuildDamagedPeers(desired.listHosts())
		l.isMembershipSettled = !r.advanceMembership(desired)
	}
}
