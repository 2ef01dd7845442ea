package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
)

// The fast path replicates entries without the RawNode while nothing changes but the end of the log: one term, one leader, one
// configuration and no gap. It sends Raft's own messages, so each replica chooses its path alone. The RawNode meanwhile stands
// still. Any other event reaches it through getNode, which first replays what it has missed as one append and one acknowledgement
// per peer. Raft then derives the commit index again, and an assertion compares the two.
//
// A follower that is too far behind for the fast path ends it, except for a learner in another site, whose link may be slow for hours.
// That one is deferred: Raft sends it what it has missed in each replay, and its response to a heartbeat causes the next replay.

const (
	// maxFastPathEntries bounds the duration of a replay into the RawNode.
	maxFastPathEntries = 256
	// A follower with this much unacknowledged is left to Raft's flow control.
	maxFastPathInflightEntries = minBacklogEntries
	maxFastPathInflightBytes   = maxInflightBytes / 2
)

// fastPath is active while the RawNode may be behind the replica.
type fastPath struct {
	isActive bool
	// nodeLastEntry is the last entry that the RawNode knows. All later ones are normal entries of the current term.
	nodeLastEntry entryID
	// entries has those later entries if a peer is deferred.
	entries []*pb.Entry
}

// commitNotice carries the leader's commit index. Unlike an empty append, it has no reply.
type commitNotice struct{ term, commitIndex uint64 }

// getNode returns the RawNode, which must exist, after bringing it up to date.
func (r *replica) getNode() *raft.RawNode {
	r.leaveFastPath()
	return r.node
}

// enterFastPath reports whether the fast path is active and may take another entry.
func (r *replica) enterFastPath() bool {
	if r.fastPath.isActive {
		if r.lastEntry.index-r.fastPath.nodeLastEntry.index < failpoint.SelectLimit[uint64](maxFastPathEntries, 8) {
			return true
		}
		r.leaveFastPath()
	}
	if r.leader == 0 || len(r.pendingConfigurations) > 0 || !r.recovery.IsProven() || r.node.HasReady() || r.leadership != nil && !r.selectStreamingPeers() {
		return false
	}
	r.fastPath = fastPath{isActive: true, nodeLastEntry: r.lastEntry}
	if r.leadership != nil {
		r.advanceLeaderCommit()
	}
	return true
}

// selectStreamingPeers reports whether Raft would send each peer either every new entry, or nothing until it hears from it.
func (r *replica) selectStreamingPeers() bool {
	isSteady := r.commitIndex >= r.leadership.firstIndex
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := r.findPeer(ReplicaID(id)); p != nil {
			p.setProgress(&progress)
			// The heartbeats go on, and a response to one resumes the probing.
			p.isStreaming, p.hasResponded = !progress.IsPaused() && (p.isReplicating || r.isPeerLive(p)), false
			isSent := p.isReplicating && progress.Next == r.lastEntry.index+1
			if p.isStreaming && (!isSent || !r.hasInflightCapacity(p)) {
				p.isStreaming, isSteady = false, isSteady && r.isRemoteLearner(p)
			}
			p.isDeferred = !p.isStreaming && p.isReplicating && r.isRemoteLearner(p) && r.isPeerLive(p)
			p.defersAcknowledgements = p.isDeferred && isSent
		}
	})
	return isSteady && r.hasQuorum(true, func(p *peer) bool { return p.isStreaming }) && r.node.BasicStatus().LeadTransferee == raft.None
}

func (r *replica) hasInflightCapacity(p *peer) bool {
	l, lastIndex := r.leadership, r.lastEntry.index
	return p.matchIndex >= l.firstIndex && lastIndex-p.matchIndex < maxFastPathInflightEntries &&
		*l.getEndOffset(lastIndex)-*l.getEndOffset(p.matchIndex) < maxFastPathInflightBytes
}

func (l *leadership) getEndOffset(index uint64) *uint32 {
	return &l.endOffsets[index%maxFastPathInflightEntries]
}

// leaveFastPath replays into the RawNode. Its output repeats what the fast path has stored and sent, and is discarded.
func (r *replica) leaveFastPath() {
	if !r.fastPath.isActive {
		return
	}
	start, id := r.fastPath.nodeLastEntry, uint64(r.id)
	entries := make([]*pb.Entry, r.lastEntry.index-start.index)
	for i := range entries {
		// Raft reads a durable entry from the log, so it needs no data for that.
		index, data := start.index+1+uint64(i), []byte(nil)
		if len(r.fastPath.entries) > 0 {
			data = r.fastPath.entries[i].Data
		} else if index > r.durableIndex {
			data = r.unreleased[index-r.unreleased[0].Index].Data
		}
		entries[i] = newEntry(r.term, index, pb.EntryNormal, data)
	}
	if r.leadership == nil {
		m := r.newRaftMessage(pb.MsgApp, r.id)
		m.from, m.logTerm, m.index, m.commit, m.message.Entries = uint64(r.leader), start.term, start.index, r.commitIndex, entries
		_ = r.node.Step(&m.message)
	} else if len(entries) > 0 {
		_ = r.node.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: &id, Entries: entries})
	}
	r.fastPath = fastPath{}
	if r.durableIndex > start.index {
		m := r.newRaftMessage(pb.MsgStorageAppendResp, r.id)
		m.from, m.logTerm, m.index = raft.LocalAppendThread, r.term, r.durableIndex
		_ = r.node.Step(&m.message)
	}
	if l := r.leadership; l != nil {
		r.replayAcknowledgement(r.id, r.durableIndex)
		for _, p := range l.peers {
			if p.hasResponded {
				r.replayAcknowledgement(p.id, p.matchIndex)
			}
		}
	}
	status := r.markCommittedAsApplied()
	if invariants.Enabled {
		invariants.Assertf(status.GetTerm() == r.term && status.GetCommit() == r.commitIndex && status.Lead == uint64(r.leader),
			"group %d: expected term %d, commit index %d and leader %d after the fast path, actual %d, %d and %d",
			r.slot.id, r.term, r.commitIndex, r.leader, status.GetTerm(), status.GetCommit(), status.Lead)
	}
	r.discardReady()
}

// discardReady ends a replay, and sends only the entries for deferred peers. Raft tolerates the loss of any message, except that it waits for the result of a snapshot.
func (r *replica) discardReady() {
	ready := r.node.Ready()
	hasUnsyncedEntries := len(ready.Entries) > 0
	invariants.Assertf(!hasUnsyncedEntries || ready.Entries[0].GetIndex() > r.durableIndex && ready.Entries[len(ready.Entries)-1].GetIndex() == r.lastEntry.index,
		"Raft's unstable entries differ from those of the fast path")
	for _, m := range ready.Messages {
		if m.GetType() == pb.MsgSnap {
			r.node.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		} else if m.GetType() == pb.MsgStorageAppend && hasUnsyncedEntries {
			r.respondWhenDurable(m.Responses)
		} else if p := r.findPeer(ReplicaID(m.GetTo())); m.GetType() == pb.MsgApp && len(m.Entries) > 0 && p != nil && p.isDeferred {
			m.Commit = new(r.commitIndex)
			r.sendAppend(m)
		}
	}
}

func (r *replica) replayAcknowledgement(from ReplicaID, index uint64) {
	m := r.newRaftMessage(pb.MsgAppResp, r.id)
	m.from, m.index = uint64(from), index
	_ = r.node.Step(&m.message)
}

// newRaftMessage returns a message from this replica in its term.
func (r *replica) newRaftMessage(kind pb.MessageType, to ReplicaID) *raftMessageFields {
	return new(raftMessageFields).reset(kind, r.id, to, r.term)
}

// reuseRaftMessage is newRaftMessage for a message that is sent before the next call.
func (r *replica) reuseRaftMessage(kind pb.MessageType, to ReplicaID) *raftMessageFields {
	return r.worker.outgoingMessage.reset(kind, r.id, to, r.term)
}

// proposeOnFastPath reports whether it has appended and sent an entry with data.
func (r *replica) proposeOnFastPath(data []byte) bool {
	if !r.enterFastPath() {
		return false
	}
	l, previous := r.leadership, r.lastEntry
	for _, p := range l.peers {
		if p.isStreaming && !r.hasInflightCapacity(p) {
			return false
		}
	}
	entry := newEntry(r.term, previous.index+1, pb.EntryNormal, data)
	r.storeEntries([]*pb.Entry{entry})
	for _, p := range l.peers {
		if p.isStreaming {
			m := r.reuseRaftMessage(pb.MsgApp, p.id)
			m.logTerm, m.index, m.commit = previous.term, previous.index, r.commitIndex
			m.appendEntry(entry)
			r.sendAppend(&m.message)
		}
	}
	if slices.ContainsFunc(l.peers, func(p *peer) bool { return p.isDeferred }) {
		r.fastPath.entries = append(r.fastPath.entries, entry)
	}
	return true
}

// sendHeartbeatsOnFastPath stands in for a tick of Raft, unless Raft may have to probe for a gap or to check the quorum.
func (r *replica) sendHeartbeatsOnFastPath() bool {
	if !r.enterFastPath() {
		return false
	}
	l := r.leadership
	for _, p := range l.peers {
		isCurrent := p.matchIndex == r.lastEntry.index && r.worker.tickCount-p.respondedTick <= 2*heartbeatIntervalTicks
		if p.isStreaming && !p.isAppending && !isCurrent {
			return false
		}
	}
	for _, p := range l.peers {
		m := r.reuseRaftMessage(pb.MsgHeartbeat, p.id)
		m.commit = min(p.matchIndex, r.commitIndex)
		r.sendRaftHeartbeat(&m.message)
	}
	return true
}

// handleOnFastPath reports whether it has handled m in Raft's stead.
func (r *replica) handleOnFastPath(from ReplicaID, m *pb.Message) bool {
	if m.GetTerm() != r.term {
		return false
	}
	switch m.GetType() {
	case pb.MsgApp:
		return from == r.leader && r.continuesLog(m) && r.enterFastPath() && r.appendOnFastPath(m)
	case pb.MsgHeartbeat:
		if from != r.leader || !r.enterFastPath() {
			return false
		}
		r.advanceCommit(m.GetCommit())
		reply := r.reuseRaftMessage(pb.MsgHeartbeatResp, from)
		reply.message.Context = m.Context
		r.sendRaftMessage(&reply.message)
		return true
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		p := r.findPeer(from)
		if p == nil {
			return false
		}
		p.respondedTick = r.worker.tickCount
		isExpected := p.isStreaming || p.defersAcknowledgements && m.GetType() == pb.MsgAppResp
		if !r.fastPath.isActive || !isExpected || m.GetReject() || len(m.Context) > 0 || m.GetIndex() > r.lastEntry.index {
			return false
		}
		p.hasResponded = true
		if m.GetType() == pb.MsgAppResp && m.GetIndex() > p.matchIndex {
			p.matchIndex = m.GetIndex()
			r.advanceLeaderCommit()
		}
		return true
	}
	return false
}

// continuesLog reports whether the MsgApp m adds only normal entries of the current term at the end of the log.
func (r *replica) continuesLog(m *pb.Message) bool {
	for _, entry := range m.Entries {
		if entry.GetTerm() != r.term || entry.GetType() != pb.EntryNormal {
			return false
		}
	}
	return r.lastEntry == entryID{m.GetLogTerm(), m.GetIndex()}
}

func (r *replica) appendOnFastPath(m *pb.Message) bool {
	if len(m.Entries) > 0 {
		r.storeEntries(m.Entries)
	}
	acknowledgement := acknowledgement{r.leader, r.term, r.lastEntry.index, r.nodeGeneration}
	if r.lastWrite == nil {
		r.sendAcknowledgement(acknowledgement)
	} else {
		r.lastWrite.acknowledgement = acknowledgement
	}
	r.advanceCommit(min(m.GetCommit(), r.lastEntry.index))
	return true
}

// acknowledgement is a MsgAppResp of the fast path. The zero value is none.
type acknowledgement struct {
	to                          ReplicaID
	term, index, nodeGeneration uint64
}

func (r *replica) sendAcknowledgement(a acknowledgement) {
	if a.to != 0 && a.nodeGeneration == r.nodeGeneration {
		m := r.reuseRaftMessage(pb.MsgAppResp, a.to)
		m.term, m.index = a.term, a.index
		r.sendRaftMessage(&m.message)
	}
}

// advanceCommit requires the fast path.
func (r *replica) advanceCommit(index uint64) {
	if index > r.commitIndex {
		r.commitIndex = index
		r.confirmReadsByProposal()
		r.applyCommittedEntries()
	}
}

// advanceLeaderCommit requires the fast path, on which all uncommitted entries are of the leader's term.
func (r *replica) advanceLeaderCommit() {
	if r.commitIndex == r.lastEntry.index {
		return
	}
	index := uint64(r.configuration.GetQuorumValue(func(id ReplicaID) int64 {
		if id == r.id {
			return int64(r.durableIndex)
		}
		return int64(r.findPeer(id).matchIndex)
	}))
	if index <= r.commitIndex {
		return
	}
	for _, p := range r.leadership.peers {
		switch {
		case !p.isStreaming:
		case r.canDelayCommitIndex(p, index):
			p.hasUnsentCommit = true
		default:
			r.sendCommitNotice(p, index)
		}
	}
	r.advanceCommit(index)
}

func (r *replica) sendCommitNotice(p *peer, commitIndex uint64) {
	p.sentCommitIndex, p.hasUnsentCommit = commitIndex, false
	r.send(p.id, commitNotice{r.term, commitIndex})
}

// handleCommitNotice relies on log matching: a log that ends in an entry of the leader's term is a prefix of the leader's.
func (r *replica) handleCommitNotice(from ReplicaID, notice commitNotice) {
	if r.handleReady(); r.node == nil || from != r.leader || notice.term != r.term || r.lastEntry.term != r.term {
		return
	}
	if r.enterFastPath() {
		r.advanceCommit(min(notice.commitIndex, r.lastEntry.index))
		return
	}
	m := r.newRaftMessage(pb.MsgApp, r.id)
	m.from, m.logTerm, m.index, m.commit = uint64(from), r.term, r.lastEntry.index, notice.commitIndex
	r.step(&m.message)
}
