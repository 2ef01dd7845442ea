package multiraft

import (
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/election"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/transfer"
)

// bulkNetwork is a transfer.Network.
type bulkNetwork struct{ host *Host }

func (n bulkNetwork) IsDelivering(voter ReplicaID) bool {
	return n.host.config.Transport.GetBulkStatus(voter.GetNodeID()).IsDelivering
}

// requestTransfer has the leader transfer its leadership if any voter can take it, and reports whether that is likely to follow.
func (r *replica) requestTransfer() bool {
	l := r.leadership
	r.stepTransfer(transfer.Request{})
	return l.transfer.IsPending(r.worker.tickCount)
}

func (r *replica) stepTransfer(event transfer.Event) {
	l, tick := r.leadership, r.worker.tickCount
	// On a follower Raft would forward a transfer, and the role may have changed in this round.
	if r.handleReady(); l == nil || r.leadership != l {
		return
	}
	previous, view := l.transfer.GetState(), r.getTransferView()
	output := l.transfer.Step(event, view)
	for _, candidate := range output.Probes {
		r.sendProbe(candidate, probe{step: probeRequest, term: l.term, requestTick: tick})
	}
	for _, voter := range output.LinkChecks {
		r.sendProbe(voter, probe{step: linkCheck, term: l.term})
	}
	switch output.Action {
	case transfer.NoAction:
	case transfer.Start:
		r.worker.logTransfer(view.Impairment, l.transfer.HasLinks(view))
		r.getNode().TransferLeader(uint64(output.Target))
		r.markDirty()
	case transfer.Abort:
		r.getNode().TransferLeader(uint64(r.id)) // A transfer to itself aborts the one in progress.
		r.resumeProposals()
	case transfer.Force:
		if previous != transfer.Forcing {
			r.logger.Warn("entries reach no quorum although heartbeats do; handing the leadership over", "successor", output.Target.GetNodeID())
		}
		r.commitFailureUntilTick = tick + timing.CommitFailureMemoryTicks
		r.stepElection(election.ForcedTransfer{IsSender: true, ElectionTicks: output.ElectionTicks})
		r.send(output.Target, campaignRequest{l.term, output.ElectionTicks})
	}
}

// logTransfer warns of the causes that neither an operator nor the health status announces, once for all groups.
func (w *worker) logTransfer(impairment transfer.Impairment, hasLinks bool) {
	if w.tickCount < w.nextWarningTick || hasLinks && impairment != transfer.Stalling {
		return
	}
	w.nextWarningTick = w.tickCount + timing.StallMemoryTicks
	if logger := w.host.config.Logger; hasLinks {
		logger.Warn("this node stalls, and hands its leaderships over", "is_pausing", w.tickCount < w.repeatedPauseUntilTick,
			"log_write_age", time.Duration(w.getOldestWriteTicks())*tickInterval)
	} else {
		logger.Warn("this node exchanges heartbeats but no large packets with its peers, and hands its leaderships over; check the MTU")
	}
}

// getTransferView returns a view that is valid until the worker's next one.
func (r *replica) getTransferView() *transfer.View {
	l, w, desired := r.leadership, r.worker, r.getDesiredNodes()
	view := &w.transferView
	*view = transfer.View{
		Tick: w.tickCount, Configuration: &r.configuration.Configuration, Leader: r.id, Impairment: r.getLeaderImpairment(), CanAppend: w.canAppend(), HasStalled: w.hasStalled(),
		FirstIndex: l.firstIndex, CommitIndex: r.commitIndex, LastIndex: r.lastEntry.index, Voters: view.Voters[:0], Network: bulkNetwork{w.host},
	}
	for _, p := range l.peers {
		if !r.configuration.IsVoter(p.id) {
			continue
		}
		rank, flags, isLive := getPlacementRank(desired, p.id), p.reply.flags, r.isPeerLive(p)
		view.Voters = append(view.Voters, transfer.Voter{
			ID: p.id, Impairment: p.getImpairment(w.previousResumedAt), Rank: rank, MatchIndex: p.matchIndex,
			IsLive: isLive, IsRestoring: p.isReceivingSnapshot || flags&flagRestoring != 0,
			CanAppend: flags&flagCannotAppend == 0, HasCommitFailure: flags&flagCommitFailure != 0,
			IsCaughtUp:  isLive && p.isCaughtUp && r.configuration.KeepsVote(p.id) && p.reply.configurationIndex >= r.configuration.entry.index,
			IsPreferred: rank == 0 && l.isMembershipSettled && r.canChangeConfiguration() && w.tickCount-p.caughtUpTick >= stableTicks && r.pinnedIndex == 0,
		})
	}
	return view
}

// getPlacementRank returns the index of id's node in desired, or the length of desired.
func getPlacementRank(desired []NodeID, id ReplicaID) int {
	if index := slices.Index(desired, id.GetNodeID()); index >= 0 {
		return index
	}
	return len(desired)
}

func (r *replica) getLeaderImpairment() transfer.Impairment {
	switch w := r.worker; {
	case r.machineState == machineDamaged:
		return transfer.Damaged
	case w.isDiskStalled():
		return transfer.LogStalled
	case !r.hasOpenMachine(), r.needsReplay(), w.isWithdrawing(), w.getOldestWriteTicks() >= timing.SlowDiskTicks+timing.ReportDelayTicks:
		return transfer.Avoiding
	case !r.hasCompleteHistory():
		return transfer.IncompleteHistory
	case w.isStalling():
		return transfer.Stalling
	}
	return transfer.Unimpaired
}

// getImpairment takes the end of the leader's pause before its last. A reply from before that does not show whether p has shared the pauses.
func (p *peer) getImpairment(previousResumedAt timestamp) transfer.Impairment {
	hasStalled := p.reply.flags&(flagHasStalled|flagCommitFailure) != 0
	switch isAvoiding := p.reply.flags&flagAvoidsLeadership != 0; {
	case p.reply.flags&flagDamaged != 0:
		return transfer.Damaged
	case isAvoiding && hasStalled:
		return transfer.LogStalled
	case isAvoiding:
		return transfer.Avoiding
	case !p.hasCompleteHistory():
		return transfer.IncompleteHistory
	case hasStalled, p.reply.heartbeatSentAt < previousResumedAt:
		return transfer.Stalling
	}
	return transfer.Unimpaired
}
