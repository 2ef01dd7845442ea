package multiraft

import (
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/election"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
)

// Entries and heartbeats use different connections, so a leader can keep its followers while none of its entries reaches
// them. Raft's transfer would wait for such an entry. The leader therefore tells the follower with the longest log to
// campaign as it is, which the other followers can make win.
const (
	// commitStallTicks is how long a leader may commit nothing beside a quorum of followers that could store entries.
	commitStallTicks = timing.ProgressTicks
	// slowCommitTicks replaces it while the network is delivering the entries. A successor would probably be no faster.
	slowCommitTicks = timing.SlowCommitTicks
	// commitStallMemoryTicks is how long it then reports a stall, and so gets no leadership that another can have. It
	// exceeds the transport's longest timeout, so on a network that is slow for all, the last leader's entry arrives.
	commitStallMemoryTicks = timing.CommitFailureMemoryTicks
)

// commitProgress holds the commit index that a leader had at tick, and for how many ticks it had it beside a possible successor.
type commitProgress struct {
	index                uint64
	tick, stallTickCount int64
}

func (p *peer) hasYielded() bool { return p.reply.flags&flagHasYielded != 0 }

// yieldIfCommitsStall reports whether it has asked a follower to campaign.
func (r *replica) yieldIfCommitsStall() bool {
	l, tick := r.leadership, r.worker.tickCount
	previous := l.commitProgress
	l.commitProgress = commitProgress{index: r.commitIndex, tick: tick}
	if previous.tick == 0 || r.commitIndex != previous.index || r.commitIndex == r.lastEntry.index {
		return false
	}
	// Heartbeats can fill a large packet too. The followers are then live only intermittently, which must not restart the count.
	successor, stallTickCount := r.findIndependentSuccessor(), previous.stallTickCount
	if successor != nil {
		stallTickCount += tick - previous.tick
	}
	l.commitProgress.stallTickCount = stallTickCount
	if successor == nil || stallTickCount < commitStallTicks || stallTickCount < slowCommitTicks && r.isNextEntryInTransit() {
		return false
	}
	// The request is repeated with each heartbeat, since it can be lost with them.
	if tick >= r.commitStalledUntilTick-commitStallMemoryTicks+commitStallTicks {
		r.logger.Warn("entries reach no quorum although heartbeats do; handing the leadership over",
			"stall", time.Duration(stallTickCount)*tickInterval, "successor", successor.id.GetNodeID())
	}
	r.commitStalledUntilTick = tick + commitStallMemoryTicks
	r.stepElection(election.ForcedTransfer{IsSender: true})
	r.send(successor.id, campaignRequest{l.term})
	return true
}

// isNextEntryInTransit reports whether the network is delivering bytes to a voter that lacks the first uncommitted entry.
func (r *replica) isNextEntryInTransit() bool {
	return slices.ContainsFunc(r.leadership.peers, func(p *peer) bool {
		return r.configuration.IsVoter(p.id) && p.matchIndex <= r.commitIndex && r.worker.host.config.Transport.GetBulkStatus(p.id.GetNodeID()).IsDelivering
	})
}

// findIndependentSuccessor returns a follower that can win without this replica's vote, or nil. It also returns nil
// if the next entry has reached a quorum, and waits only for this replica's disk.
func (r *replica) findIndependentSuccessor() (successor *peer) {
	// A peer that has stalled as the leader has a longer log than its match index shows, until it has an entry of this term.
	canVote := func(p *peer) bool {
		return r.configuration.IsVoter(p.id) && r.isPeerLive(p) && !p.isReceivingSnapshot && p.reply.flags&(flagCannotAppend|flagRestoring) == 0 &&
			(!p.hasYielded() || p.matchIndex >= r.leadership.firstIndex)
	}
	// Such a peer is the successor only if its log is the longest. It replicates that log, and then hands over if it avoids leadership.
	isImpaired := func(p *peer) bool { return p.reply.flags&(flagHasStalled|flagAvoidsLeadership) != 0 }
	isUntried := func(p *peer) bool { return p.reply.flags&(flagHasYielded|flagSyncOverdue) == 0 }
	hasUntriedCandidate := false
	for _, p := range r.leadership.peers {
		if !canVote(p) || p.reply.flags&flagDamaged != 0 {
			continue
		}
		hasUntriedCandidate = hasUntriedCandidate || isUntried(p)
		if successor == nil || p.matchIndex > successor.matchIndex ||
			p.matchIndex == successor.matchIndex && isImpaired(successor) && (isUntried(p) || !isUntried(successor)) {
			successor = p
		}
	}
	// Once all have yielded or their disks hang, the fault is not this node's.
	if !hasUntriedCandidate {
		return nil
	}
	canWin := r.hasQuorum(false, func(p *peer) bool { return canVote(p) && p.matchIndex <= successor.matchIndex })
	if !canWin || r.hasQuorum(true, func(p *peer) bool { return p.matchIndex > r.commitIndex }) {
		return nil
	}
	return successor
}
