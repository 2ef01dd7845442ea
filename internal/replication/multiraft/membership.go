package multiraft

import (
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/transfer"
)

// This file connects a leader to its membership.Machine.

const createRetryTicks = ticksPerSecond / 2

// membershipState is the part of a leadership that changes the configuration.
type membershipState struct {
	machine        membership.Machine
	nextCreateTick int64
}

func (r *replica) canChangeConfiguration() bool {
	l := r.leadership
	return l != nil && l.isAcceptingProposals && l.transfer.GetState() != transfer.Transferring &&
		len(r.pendingConfigurations) == 0 && r.appliedIndex >= r.configuration.entry.index
}

// advanceMembership takes at most one step toward desired, and reports whether it did.
func (r *replica) advanceMembership(desired placement) bool {
	state, tick := &r.leadership.membership, r.worker.tickCount
	if r.executeStep(state.machine.ComputeStep(r.getMembershipView(desired))) {
		return true
	}
	// One node is asked at a time, because the addition of one fresh replica invalidates the others.
	if tick >= state.nextCreateTick {
		if node := state.machine.SelectMissingNode(&r.configuration.Configuration, desired.listHosts()); node != 0 {
			r.send(ReplicaID(node), &createRequest{r.configuration})
			state.nextCreateTick = tick + createRetryTicks
		}
	}
	return false
}

func (r *replica) handleCreateReply(from ReplicaID, reply *createReply) {
	r.handleReady()
	if !r.canChangeConfiguration() || reply.configurationIndex != r.configuration.entry.index {
		return
	}
	if state := &r.leadership.membership; r.executeStep(state.machine.AddLearner(r.getMembershipView(r.getPlacement()), from)) {
		state.nextCreateTick = 0
	}
}

// executeStep reports whether it has acted.
func (r *replica) executeStep(step membership.Step) bool {
	switch step.Action {
	case membership.Propose:
		r.logger.Debug("changing the configuration", "voters", listNodes(step.Next.Voters),
			"outgoing_voters", listNodes(step.Next.OutgoingVoters), "members", listNodes(step.Next.Members))
		if err := r.getNode().ProposeConfChange(r.configuration.newChange(step.Next, r.getPlacement())); err != nil {
			r.logger.Warn("Raft dropped a configuration change", "error", err)
		}
		r.handleReady()
		return true
	case membership.TransferLeadership:
		return r.leadership.transfer.CanRetry(r.worker.tickCount) && r.requestTransfer()
	}
	return false
}

func (r *replica) getMembershipView(desired placement) *membership.View {
	view := &membership.View{
		Configuration: &r.configuration.Configuration, Leader: r.id, Desired: desired.nodes, Standby: desired.standbyNodes,
		Statuses: make([]membership.Status, len(r.configuration.Members)), GetLocation: r.worker.host.config.GetLocation,
	}
	for index, id := range view.Members {
		if id == r.id {
			view.Statuses[index] = membership.Status{
				Health: membership.Current, IsReplicating: true, HasConfiguration: true, HasAllHistory: r.hasCompleteHistory(),
			}
		} else {
			view.Statuses[index] = r.getMemberStatus(r.findPeer(id))
		}
	}
	return view
}

func (r *replica) getMemberStatus(p *peer) membership.Status {
	tick, configurationIndex := r.worker.tickCount, r.configuration.entry.index
	status := membership.Status{
		IsReplicating:     r.isPeerLive(p) && p.isReplicating && p.matchIndex >= configurationIndex,
		HasConfiguration:  p.reply.configurationIndex >= configurationIndex,
		HasAllHistory:     p.hasCompleteHistory(),
		CanLead:           p.reply.flags&flagAvoidsLeadership == 0 && r.leadership.transfer.CanRetry(tick),
		IsRecoveryBlocked: r.isRecoveryBlocked(p),
		IsLastRemoteCopy:  r.isLastRemoteCopy(p),
	}
	switch {
	case p.isAbsent:
		status.Health = membership.Absent
	case tick-p.replyTick > stableTicks || p.reply.flags&flagDamaged != 0:
		status.Health = membership.Failed
	case r.configuration.IsLearner(p.id) && p.reply.flags&flagCannotAppend != 0:
		status.Health = membership.Lagging
	case p.isCaughtUp:
		status.Health = membership.Current
	}
	return status
}

// hasQuorum reports whether the peers that satisfy isCounted, with this leader if countsLeader, are a quorum.
func (r *replica) hasQuorum(countsLeader bool, isCounted func(*peer) bool) bool {
	return r.configuration.HasQuorum(func(id ReplicaID) bool {
		if id == r.id {
			return countsLeader
		}
		return isCounted(r.findPeer(id))
	})
}

// getPlacement returns the newer of this node's placement and the configuration's.
func (r *replica) getPlacement() placement {
	if local, found := r.worker.placements[r.slot.id]; found && local.version >= r.configuration.desired.version {
		return local
	}
	return r.configuration.desired
}

func (r *replica) getDesiredNodes() []NodeID { return r.getPlacement().nodes }
