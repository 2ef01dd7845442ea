package multiraft

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Entries and heartbeats use different connections, so a leader can keep its followers while none of its entries reaches
// them. Raft's transfer would wait for such an entry. The leader therefore tells the follower with the longest log to
// campaign as it is, which the other followers can make win.
const (
	// commitStallTicks is how long a leader may commit nothing beside a quorum of followers that could store entries.
	commitStallTicks = 2 * ticksPerSecond
	// commitStallMemoryTicks is how long it then reports a stall, and so gets no leadership that another can have. It
	// exceeds the transport's longest timeout, so on a network that is slow for all, the last leader's entry arrives.
	commitStallMemoryTicks = 60 * ticksPerSecond
)

// commitProgress holds the commit index that a leader has had since tick, while it could have advanced.
type commitProgress struct {
	index uint64
	tick  int64
}

// yieldIfCommitsStall reports whether it has asked a follower to campaign.
func (r *replica) yieldIfCommitsStall() bool {
	l, tick := r.leadership, r.worker.tickCount
	var successor *peer
	if l.commitProgress.tick != 0 && r.commitIndex == l.commitProgress.index && r.commitIndex < r.lastEntry.index {
		successor = r.findIndependentSuccessor()
	}
	if successor != nil && tick-l.commitProgress.tick < commitStallTicks {
		return false
	}
	l.commitProgress = commitProgress{r.commitIndex, tick}
	if successor == nil {
		return false
	}
	r.logger.Warn("entries reach no quorum although heartbeats do; handing the leadership over",
		"stall", time.Duration(commitStallTicks)*tickInterval, "successor", successor.id.GetNodeID())
	r.commitStalledUntilTick = tick + commitStallMemoryTicks
	r.sendRaftMessage(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(r.id)), To: new(uint64(successor.id)), Term: new(l.term)})
	return true
}

// findIndependentSuccessor returns a follower that can win without this replica's vote, or nil. It also returns nil
// if the next entry has reached a quorum, and waits only for this replica's disk.
func (r *replica) findIndependentSuccessor() (successor *peer) {
	// A peer that has stalled as the leader has a longer log than its match index shows.
	canVote := func(p *peer) bool {
		return r.configuration.isVoter(p.id) && r.isPeerLive(p) && !p.isReceivingSnapshot && p.reply.flags&(flagCannotAppend|flagRestoring|flagHasStalled) == 0
	}
	for _, p := range r.leadership.peers {
		if canVote(p) && p.reply.flags&(flagDamaged|flagAvoidsLeadership) == 0 && (successor == nil || p.matchIndex > successor.matchIndex) {
			successor = p
		}
	}
	if successor == nil {
		return nil
	}
	voteCount, holderCount := 0, 1
	for _, p := range r.leadership.peers {
		if canVote(p) && p.matchIndex <= successor.matchIndex {
			voteCount++
		}
		if r.configuration.isVoter(p.id) && p.matchIndex > r.commitIndex {
			holderCount++
		}
	}
	if quorumSize := getQuorumSize(len(r.configuration.voters)); voteCount < quorumSize || holderCount >= quorumSize {
		return nil
	}
	return successor
}
