package multiraft

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/transfer"
)

const (
	heartbeatIntervalTicks = timing.HeartbeatTicks
	heartbeatInterval      = heartbeatIntervalTicks * tickInterval
	// checkQuorumHeartbeats is the period within which a leader must hear a quorum.
	checkQuorumHeartbeats = 10
	// liveTimeoutTicks is the silence after which a leader treats a peer as down.
	liveTimeoutTicks = timing.LeaseTicks
)

// leadership is a replica's state for one term as the leader.
type leadership struct {
	term uint64
	// firstIndex is that of the term's first entry.
	firstIndex uint64
	// isActive is true from queueing SetLeader(true) until queueing SetLeader(false).
	isActive bool
	// isAcceptingProposals is true while isActive, once SetLeader(true) has returned.
	isAcceptingProposals bool
	peers                []*peer

	// proposals is in order of index; the first dispatchedCount are in the machine queue.
	proposals          []pendingProposal
	dispatchedCount    int
	unappliedBytes     int
	isProposalDeferred bool
	// commitBaseline is per group, because each has its own distance to a quorum.
	commitBaseline wait.Baseline
	// wakeAt is the time that the machine asked for, or 0.
	wakeAt timestamp

	// endOffsets holds the running total of the entries' sizes at each of the latest indexes; see getEndOffset.
	endOffsets [maxFastPathInflightEntries]uint32

	// hasColdRead is true while a read for a lagging follower is queued or running.
	hasColdRead bool
	// isProbing means that the next Ready may hold an empty append that looks for a gap.
	isProbing bool
	// awaitedIndex is the last proposal that followers apply at once, so they learn of its commit at once too.
	awaitedIndex uint64
	// isTicking is true while Raft's periodic heartbeats are sent.
	isTicking bool

	transfer transfer.Machine
	// linkCheckPeriod is the clock at the last heartbeat, in units of timing.LinkCheckTicks.
	linkCheckPeriod timestamp
	// isMembershipSettled is true if the last heartbeat found no change of configuration to make.
	isMembershipSettled bool

	heartbeatTick int64
	heartbeatAt   timestamp
	membership    membershipState
	audit         audit
	// A voter gets the recovery numbers until it answers a heartbeat that was sent after recoveryNumbersChangedAt.
	recoveryNumbersChangedAt timestamp
}

// peer is a leader's view of another member.
type peer struct {
	id            ReplicaID
	matchIndex    uint64
	isReplicating bool
	// isRemote is true if the peer is in another site, as of the last heartbeat.
	isRemote bool
	// On the fast path, a peer that isStreaming gets every entry, and Raft does not yet know that it hasResponded.
	isStreaming, hasResponded bool
	// A peer that isDeferred gets its entries from the replays instead. With defersAcknowledgements, Raft has sent it all that it knows.
	isDeferred, defersAcknowledgements bool
	// respondedTick is that of the latest response to an append or a heartbeat of Raft.
	respondedTick int64
	// checkedReadID is that of the latest leadershipCheck that the peer has answered.
	checkedReadID uint64
	// lastAppendIndex is the index before the entries that were sent last.
	lastAppendIndex uint64
	// sentCommitIndex is that of the last append.
	sentCommitIndex uint64
	// appendedAt is when entries were sent last.
	appendedAt timestamp
	// hasUnsentCommit means that since then an append carrying only the commit index was skipped.
	hasUnsentCommit bool
	// isAppending is true if, at the last heartbeat, appends and their acknowledgements were flowing.
	isAppending bool
	// heartbeatMatchIndex is matchIndex at the last heartbeat.
	heartbeatMatchIndex uint64

	// reply is the latest, and arrived at replyTick; replyTick starts at the peer's addition.
	reply     heartbeatReply
	replyTick int64
	isAbsent  bool
	clock     peerClock
	// isCaughtUp has been true since caughtUpTick.
	isCaughtUp   bool
	caughtUpTick int64

	// The peer's clock read unconfirmedAt before this node's read unconfirmedSince.
	// Once a quorum has confirmed the leadership at the latter, it becomes confirmedAt.
	unconfirmedAt, unconfirmedSince, confirmedAt timestamp

	// uncheckedDigest waits for the leader to apply its index.
	uncheckedDigest, auditedDigest, majorityDigest indexedDigest

	replacementState

	isReceivingSnapshot bool
	snapshotRetryTick   int64
	// pinnedIndex, unless 0, is the first entry that the peer needs after its snapshot.
	pinnedIndex uint64
}

func (r *replica) isPeerLive(p *peer) bool {
	return p.reply.term != 0 && !p.isAbsent && r.worker.tickCount-p.replyTick <= liveTimeoutTicks
}

// findPeer returns nil unless this replica is the leader and id another member.
func (r *replica) findPeer(id ReplicaID) *peer {
	if r.leadership != nil {
		for _, p := range r.leadership.peers {
			if p.id == id {
				return p
			}
		}
	}
	return nil
}

func (r *replica) beginLeadership() {
	r.leadership = &leadership{term: r.term, firstIndex: r.lastEntry.index}
	r.worker.host.counters.elections.Add(1)
	r.logger.Debug("became the leader", "term", r.term)
	r.updatePeers()
}

func (r *replica) endLeadership() {
	r.deactivateLeader()
	r.leadership = nil
	r.group.caughtUpReplicas.Store(nil)
	r.group.oldestProposalAge.Store(0)
	r.group.quorumClock.Store(nil)
	r.group.quorumWriteRate.Store(0)
	r.group.hasQuorumApplyBacklog.Store(false)
}

// activateLeaderIfApplied queues SetLeader(true) behind the term's first entry.
func (r *replica) activateLeaderIfApplied() {
	l := r.leadership
	if l == nil || l.isActive || r.machineIndex < l.firstIndex {
		return
	}
	l.isActive = true
	handle := r.machine
	r.slot.queue.push(func() {
		handle.setLeader(!handle.isFailed)
		r.worker.post(func() {
			l.isAcceptingProposals = l.isActive
			if l.isActive {
				r.group.Wake()
				r.sendHeartbeats()
				r.retryReads()
			}
		})
	})
}

func (r *replica) deactivateLeader() {
	l := r.leadership
	if l == nil || !l.isActive {
		return
	}
	if l.isProposalDeferred {
		r.group.isWoken.Store(false)
	}
	l.isActive, l.isAcceptingProposals, l.isProposalDeferred = false, false, false
	handle := r.machine
	r.slot.queue.push(func() { handle.setLeader(false) })
}

// updatePeers follows a change of configuration, and tells removed replicas about it.
func (r *replica) updatePeers() {
	l := r.leadership
	l.peers = slices.DeleteFunc(l.peers, func(p *peer) bool {
		if r.configuration.IsMember(p.id) {
			return false
		}
		r.send(p.id, &pollReply{configuration: r.configuration})
		return true
	})
	for _, id := range r.configuration.Members {
		if id != r.id && r.findPeer(id) == nil {
			l.peers = append(l.peers, &peer{id: id, replyTick: r.worker.tickCount, isRemote: r.isRemote(id)})
		}
	}
	r.publishCaughtUpNodes()
}

func (r *replica) publishCaughtUpNodes() {
	ids := []ReplicaID{r.id}
	for _, p := range r.leadership.peers {
		if p.isCaughtUp {
			ids = append(ids, p.id)
		}
	}
	slices.SortFunc(ids, func(a, b ReplicaID) int { return cmp.Compare(a.GetNodeID(), b.GetNodeID()) })
	r.group.caughtUpReplicas.Store(&ids)
}

// sendAppend sends a MsgApp, unless it only costs CPU.
func (r *replica) sendAppend(m *pb.Message) {
	l, p := r.leadership, r.findPeer(ReplicaID(m.GetTo()))
	switch {
	case p == nil:
	case len(m.Entries) == 0:
		if !l.isProbing && r.canDelayCommitIndex(p, m.GetCommit()) {
			p.hasUnsentCommit = true
			return
		}
		p.hasUnsentCommit = false
	case m.GetIndex() == p.lastAppendIndex && m.GetIndex() != 0:
		// Raft repeats a probe with every heartbeat, which would flood a slow link.
		r.readProgress()
		if !p.isReplicating {
			m.Entries = nil
		}
	default:
		p.lastAppendIndex, p.appendedAt, p.hasUnsentCommit = m.GetIndex(), r.worker.now, false
	}
	if p != nil {
		p.sentCommitIndex = m.GetCommit()
	}
	r.sendRaftMessage(m)
}

// isRejectionOfMatchedEntry reports whether the MsgAppResp m is stale, or comes from a follower that has lost entries. Raft never
// probes below what was acknowledged, so it would repeat the same append for each such rejection. Heartbeats still repeat it.
func (r *replica) isRejectionOfMatchedEntry(from ReplicaID, m *pb.Message) bool {
	p := r.findPeer(from)
	if p == nil || !m.GetReject() || m.GetTerm() != r.term {
		return false
	}
	r.readProgress()
	return m.GetIndex() <= p.matchIndex
}

// canDelayCommitIndex reports whether commitIndex needs no message of its own. On a busy group or node the next
// append carries it, and otherwise the next tick.
func (r *replica) canDelayCommitIndex(p *peer, commitIndex uint64) bool {
	isAwaited := p.sentCommitIndex < r.leadership.awaitedIndex && r.leadership.awaitedIndex <= commitIndex
	return r.lastEntry.index > commitIndex || r.worker.now < r.worker.batchingUntil && !isAwaited
}

// sendRaftHeartbeat skips a periodic heartbeat that appends make redundant: they restart the follower's election
// timer, and their acknowledgements count toward the quorum check. With the probe that its response sets off
// while an entry is in flight, it would take four messages.
func (r *replica) sendRaftHeartbeat(m *pb.Message) {
	if p := r.findPeer(ReplicaID(m.GetTo())); p != nil {
		if r.leadership.isTicking && p.isAppending && !p.isDeferred && len(m.GetContext()) == 0 {
			return
		}
		p.hasUnsentCommit = false
	}
	r.sendRaftMessage(m)
}

// expectsAppend reports whether p got entries so recently that the next round is likely to send more.
func (r *replica) expectsAppend(p *peer) bool {
	return r.worker.isBatching() && r.worker.now-p.appendedAt < timestamp(min(r.group.GetBatchWindow()*3/2, tickInterval))
}

func (l *leadership) hasUnsentCommit() bool {
	return slices.ContainsFunc(l.peers, func(p *peer) bool { return p.hasUnsentCommit })
}

// readProgress updates the peers from Raft. The fast path keeps them current itself.
func (r *replica) readProgress() {
	if r.fastPath.isActive {
		return
	}
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := r.findPeer(ReplicaID(id)); p != nil {
			p.setProgress(&progress)
		}
	})
}

func (p *peer) setProgress(progress *tracker.Progress) {
	p.matchIndex, p.isReplicating = progress.Match, progress.State == tracker.StateReplicate
}

// sendDelayedCommitIndex reaches the peers that are unlikely to get the commit index with an append.
func (r *replica) sendDelayedCommitIndex() {
	for _, p := range r.leadership.peers {
		switch {
		case !p.hasUnsentCommit || r.expectsAppend(p):
		case r.fastPath.isActive:
			r.sendCommitNotice(p, r.commitIndex)
		default:
			r.step(&pb.Message{Type: pb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
			return
		}
	}
}

func (r *replica) tickLeader() {
	l := r.leadership
	// The phase comes from the clock, so that all workers' heartbeats share packets.
	// After a pause a heartbeat is overdue in any phase, and the process may not run until its next tick.
	isDue := r.worker.tickedAt/timestamp(tickInterval)%heartbeatIntervalTicks == 0 || r.worker.tickCount-l.heartbeatTick >= heartbeatIntervalTicks
	if !isDue && r.worker.resumedAt <= l.heartbeatAt {
		r.sendDelayedCommitIndex()
		return
	}
	l.heartbeatTick, l.heartbeatAt = r.worker.tickCount, r.worker.now
	r.readProgress()
	for _, p := range l.peers {
		p.isAppending = p.isReplicating && p.matchIndex > p.heartbeatMatchIndex && r.expectsAppend(p)
		p.heartbeatMatchIndex = p.matchIndex
	}
	l.isTicking = true
	if !r.sendHeartbeatsOnFastPath() {
		r.getNode().Tick()
		r.handleReady()
	}
	l.isTicking = false
	if r.leadership != l {
		return
	}
	r.updateCaughtUpPeers()
	r.updateStandbyIndex()
	r.publishProposalAge()
	r.updateRetention()
	r.auditDigests()
	r.sendHeartbeats()
	r.reconcile()
}

func (r *replica) publishProposalAge() {
	var age timestamp
	if len(r.leadership.proposals) > 0 {
		age = r.worker.now - r.leadership.proposals[0].proposedAt
	}
	r.group.oldestProposalAge.Store(int64(age))
}

func (r *replica) updateCaughtUpPeers() {
	for _, p := range r.leadership.peers {
		isCaughtUp := r.isPeerLive(p) && p.isReplicating && p.reply.flags&flagCurrent != 0
		if isCaughtUp != p.isCaughtUp {
			p.isCaughtUp, p.caughtUpTick = isCaughtUp, r.worker.tickCount
			r.publishCaughtUpNodes()
		}
	}
}

func (r *replica) sendHeartbeats() {
	l := r.leadership
	r.confirmLeadership()
	r.publishQuorumTime()
	r.publishQuorumWriteRate()
	r.publishApplyBacklog()
	for _, p := range l.peers {
		if r.configuration.IsLearner(p.id) || p.reply.heartbeatSentAt <= l.recoveryNumbersChangedAt {
			r.sendRecoveryNumbers(p.id)
		}
		r.send(p.id, &heartbeat{
			term: l.term, sentAt: r.worker.now, commitIndex: max(r.commitIndex, l.firstIndex), confirmedAt: p.confirmedAt,
			matchedIndex: r.matchedIndex, pinnedIndex: r.pinnedIndex, standbyIndex: r.group.standby.index.Load(),
			auditIndex: l.audit.own.index, majorityDigest: p.majorityDigest,
		})
		if !p.isRemote { // The distance to another site says nothing about either node.
			r.sendHealthProbe(p.id)
		}
	}
}

func (r *replica) handleHeartbeatReply(from ReplicaID, reply *heartbeatReply) {
	p := r.findPeer(from)
	if p == nil || reply.term != r.leadership.term || reply.heartbeatSentAt < p.reply.heartbeatSentAt {
		return
	}
	p.reply, p.replyTick = *reply, r.worker.tickCount
	r.recordDigest(p, reply.digest)
	r.recordWallTime(p, reply)
	r.confirmLeadership()
	if p.unconfirmedAt == 0 {
		p.unconfirmedAt, p.unconfirmedSince = reply.sentAt, r.worker.now
	}
}

// confirmLeadership finds the latest time at which a quorum still followed this
// leader. No later term had committed anything by then, so the commit index covers
// all that was committed. No clocks are compared, and a delayed message only makes
// the result older.
func (r *replica) confirmLeadership() {
	l := r.leadership
	if r.commitIndex < l.firstIndex {
		return
	}
	quorumTime := timestamp(r.configuration.GetQuorumValue(func(id ReplicaID) int64 {
		if id == r.id {
			return int64(r.worker.now)
		}
		return int64(r.findPeer(id).reply.heartbeatSentAt)
	}))
	for _, p := range l.peers {
		if p.unconfirmedAt != 0 && p.unconfirmedSince <= quorumTime {
			p.confirmedAt, p.unconfirmedAt = p.unconfirmedAt, 0
		}
	}
	r.confirmation.addTarget(timedIndex{r.commitIndex, quorumTime})
	r.updateConfirmation()
}
