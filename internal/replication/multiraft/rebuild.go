package multiraft

import (
	"slices"
)

// A damaged replica keeps its ID, its log and its vote, and the leader replaces its state
// with a snapshot that Raft has not requested. The group therefore tolerates as many lost logs during a rebuild as
// before it.

// replacementState is the part of a peer that concerns the replacement of its state or of the whole replica.
type replacementState struct {
	// rebuildIndex is the commit index at the report of damage, or 0. The peer's log reaches back to it.
	rebuildIndex uint64
	// recoveryPollTick is when the peer last polled as an unproven replica, or 0.
	recoveryPollTick int64
}

// rebuildDamagedPeers waits for a leader with all history. Until then the damaged replicas repair themselves.
func (r *replica) rebuildDamagedPeers(desired []NodeID) {
	for _, p := range r.leadership.peers {
		if p.reply.flags&flagDamaged == 0 {
			p.rebuildIndex = 0
			continue
		}
		if !r.hasCompleteHistory() || !slices.Contains(desired, p.id.GetNodeID()) ||
			!p.isReplicating || p.isReceivingSnapshot {
			continue
		}
		if p.rebuildIndex == 0 {
			p.rebuildIndex = r.commitIndex
		}
		r.requestFlushThrough(p.rebuildIndex)
		if durableIndex := r.getTruncatableIndex(); durableIndex >= p.rebuildIndex {
			r.startSnapshot(p, durableIndex)
		}
	}
}

// isRecoveryBlocked reports whether an unproven peer waits for the answer of a voter that is down. A learner cannot
// skip that wait, since an old disk may hide its promotion, but the leader can replace it.
func (r *replica) isRecoveryBlocked(p *peer) bool {
	return p.recoveryPollTick-p.replyTick > stableTicks && slices.ContainsFunc(r.leadership.peers, func(other *peer) bool {
		return r.configuration.IsVoter(other.id) && p.recoveryPollTick-max(other.replyTick, other.recoveryPollTick) > stableTicks
	})
}
