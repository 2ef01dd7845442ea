package multiraft

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/election"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/recovery"
)

const (
	// maxCurrentLag is the apply lag up to which a replica counts as caught up. It
	// includes the interval between two heartbeats.
	maxCurrentLag = 500 * time.Millisecond
	// A replica without a leader asks its peers at this interval whether it has been removed.
	leaderlessPollTicks = ticksPerSecond
	// unclaimedTimeoutTicks is how long a fresh replica waits to be added.
	unclaimedTimeoutTicks = 10 * ticksPerSecond
)

// timedIndex pairs a log index with a time.
type timedIndex struct {
	index uint64
	time  timestamp
}

// indexWaiter finds the latest offered time whose index has been applied. It keeps
// the oldest unreached offer, so that it advances even if the applied index always
// trails the newest.
type indexWaiter struct {
	oldest, newest timedIndex
	reachedTime    timestamp
}

func (w *indexWaiter) addTarget(offer timedIndex) {
	if offer.time <= max(w.reachedTime, w.newest.time) {
		return
	}
	w.newest = offer
	if w.oldest.time == 0 {
		w.oldest = offer
	}
}

func (w *indexWaiter) applyIndex(appliedIndex uint64) timestamp {
	switch {
	case w.oldest.time == 0:
	case w.newest.index <= appliedIndex:
		w.reachedTime, w.oldest = w.newest.time, timedIndex{}
	case w.oldest.index <= appliedIndex:
		w.reachedTime, w.oldest = w.oldest.time, w.newest
	}
	return w.reachedTime
}

// followerState is what a replica knows from heartbeats, its own included.
type followerState struct {
	// confirmation yields Status.ConfirmedAt.
	confirmation indexWaiter
	// lag yields the arrival time of the latest heartbeat whose commit index is applied.
	lag      indexWaiter
	applyLag applyLag
	// matchedIndex and pinnedIndex are the leader's; see heartbeat. Followers keep
	// the same entries as the leader, so that a new leader can still send them.
	matchedIndex, pinnedIndex uint64
	// flushRequestIndex is the applied index at the tick flushRequestTick, when the log last asked for a flush.
	flushRequestIndex uint64
	flushRequestTick  int64
	// ignoredPreVote is the latest that arrived during a leader's lease, at ignoredPreVoteTick.
	ignoredPreVote     *pb.Message
	ignoredPreVoteTick int64
	// commitFailureUntilTick is timing.CommitFailureMemoryTicks after this replica last forced a transfer.
	commitFailureUntilTick int64
}

func (r *replica) updateConfirmation() {
	if r.hasOpenMachine() {
		appliedIndex := r.group.appliedIndex.Load()
		r.group.confirmedAt.Store(int64(r.confirmation.applyIndex(appliedIndex)))
		r.lag.applyIndex(appliedIndex)
	}
}

func (r *replica) tickFollower() {
	r.stepElection(election.Tick{})
	switch silentTicks := r.election.GetSilentTicks(); {
	case silentTicks >= unclaimedTimeoutTicks && !r.configuration.IsMember(r.id):
		// Promotion requires a durable configuration that has the replica, so this one is no voter.
		r.remove(false)
		return
	case !r.recovery.IsProven():
		r.stepRecovery(recovery.Tick{SilentTicks: silentTicks})
	case silentTicks >= successorTimeoutTicks && r.canDropSuccessor():
		r.dropSuccessor()
		return
	case silentTicks%leaderlessPollTicks == 0:
		r.sendPolls(r.listPossibleMembers())
	}
	// An election cannot finish before this replica's vote is durable.
	if r.node != nil && (r.leader != 0 || r.lastWrite == nil) {
		r.stepElection(election.TimerTick{})
	}
}

func (r *replica) handleHeartbeat(from ReplicaID, m *heartbeat) {
	w := r.worker
	if !r.recovery.CanJoinRaft() {
		// The sender may be unknown to an old configuration.
		r.stepElection(election.LeaderMessage{})
		r.sendPolls([]ReplicaID{from})
		return
	}
	// Raft's heartbeat precedes this one, and may have brought the term.
	if m.term > r.term {
		r.handleReady()
	}
	if r.node == nil || m.term != r.term {
		return
	}
	r.matchedIndex, r.pinnedIndex = m.matchedIndex, m.pinnedIndex
	r.advanceStandbyIndex(m.standbyIndex)
	r.lag.addTarget(timedIndex{m.commitIndex, w.now})
	// The range check excludes a time from this node's previous process.
	if int64(m.confirmedAt) >= w.host.startTime.UnixNano() && m.confirmedAt <= w.now {
		r.confirmation.addTarget(timedIndex{m.commitIndex, m.confirmedAt})
	}
	r.updateConfirmation()
	r.checkDigest(m.majorityDigest)
	r.send(from, &heartbeatReply{
		term: r.term, heartbeatSentAt: m.sentAt, sentAt: w.now, flags: r.getFlags() | r.checkApplyBacklog(m.commitIndex),
		configurationIndex: r.durableConfigurationIndex, digest: r.getDigest(m.auditIndex), wallTime: w.host.getWallTime(),
		writeRate: r.getOwnWriteRate(),
	})
}

func (r *replica) getFlags() replicaFlags {
	var flags replicaFlags
	switch {
	case r.damage != nil && r.machineState == machineRestoring:
		flags = flagDamaged | flagRestoring
	case r.damage != nil:
		flags = flagDamaged
	case r.machineState == machineRestoring:
		flags = flagRestoring
	case r.recovery.IsProven() && r.hasOpenMachine() && r.worker.now-r.lag.reachedTime <= timestamp(maxCurrentLag):
		flags = flagCurrent
	}
	if r.worker.avoidsLeadership() {
		flags |= flagAvoidsLeadership
	}
	if !r.worker.canAppend() {
		flags |= flagCannotAppend
	}
	if r.worker.hasStalled() {
		flags |= flagHasStalled
	}
	if r.worker.tickCount < r.commitFailureUntilTick {
		flags |= flagCommitFailure
	}
	if r.group.getHistoryProblem() != "" {
		flags |= flagIncompleteHistory
	}
	return flags
}
