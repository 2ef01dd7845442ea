package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/election"
)

// handleReady carries out everything that Raft has asked for.
func (r *replica) handleReady() {
	for r.node != nil && !r.fastPath.isActive && r.node.HasReady() {
		r.markCommittedAsApplied()
		ready := r.node.Ready()
		r.updateRaftState(&ready)
		r.saveReady(&ready)
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				r.respondWhenDurable(m.Responses)
			case pb.MsgSnap:
				r.sendSnapshot(ReplicaID(m.GetTo()), m.GetSnapshot().GetMetadata().GetIndex())
			case pb.MsgApp:
				r.sendAppend(m)
			case pb.MsgHeartbeat:
				r.sendRaftHeartbeat(m)
			default:
				r.sendRaftMessage(m)
			}
		}
		if r.leadership != nil {
			r.leadership.isProbing = false
		}
		r.applyCommittedEntries()
		r.confirmReads(ready.ReadStates)
		r.confirmReadsByProposal()
		r.finishRecoveryIfCaughtUp()
		r.applyCommittedConfigurations()
	}
}

// markCommittedAsApplied keeps Raft from reading the committed entries; see apply.go. It must precede each Ready.
func (r *replica) markCommittedAsApplied() raft.BasicStatus {
	status := r.node.BasicStatus()
	if status.GetCommit() > status.Applied {
		m := new(raftMessageFields).reset(pb.MsgStorageApplyResp, ReplicaID(raft.LocalApplyThread), r.id, 0)
		m.appendEntry(&pb.Entry{Index: status.Commit})
		_ = r.node.Step(&m.message)
	}
	return status
}

func (r *replica) updateRaftState(ready *raft.Ready) {
	previousTerm, previousLeader := r.term, r.leader
	if state := ready.HardState; !raft.IsEmptyHardState(state) {
		r.term, r.vote, r.commitIndex = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	if count := len(ready.Entries); count > 0 {
		// A write in flight no longer says how far the log is durable.
		if firstIndex := ready.Entries[0].GetIndex(); firstIndex <= r.lastEntry.index {
			r.durableIndex, r.logVersion = min(r.durableIndex, firstIndex-1), r.logVersion+1
		}
		r.lastEntry = entryID{ready.Entries[count-1].GetTerm(), ready.Entries[count-1].GetIndex()}
	}
	if ready.SoftState != nil {
		r.leader = ReplicaID(ready.Lead)
	}
	if r.term == previousTerm && r.leader == previousLeader {
		return
	}
	if ownCommit := r.getLastOwnCommit(); ownCommit != r.lastOwnCommit {
		r.lastOwnCommit = ownCommit
		r.saveRecord()
	}
	r.endLeadership()
	if r.leader == r.id {
		r.beginLeadership()
	}
	r.reportRecoveryNumbers()
	r.stepElection(election.LeaderChange{
		Leader: uint64(r.leader), IsNewTerm: r.term != previousTerm, HasSteppedDown: previousLeader == r.id && (r.term == previousTerm || r.vote == 0),
	})
	r.publishStatus()
	r.retryReads()
}

// storeEntries appends to the log. The commit index goes with all entries: a replica
// that has a configuration entry must know that the one before it is committed.
func (r *replica) storeEntries(entries []*pb.Entry) {
	last := entries[len(entries)-1]
	r.lastEntry = entryID{last.GetTerm(), last.GetIndex()}
	r.log.PrefetchAppend()
	r.worker.batch.AppendEntries(r.slot.id, entries)
	r.saveHardState()
	r.lastWrite.lastIndex, r.lastWrite.logVersion = r.lastEntry.index, r.logVersion
	r.addUnreleasedEntries(entries)
	if l := r.leadership; l != nil {
		for _, entry := range entries {
			*l.getEndOffset(entry.GetIndex()) = *l.getEndOffset(entry.GetIndex() - 1) + uint32(len(entry.Data))
		}
	}
}

// saveReady writes entries and votes. A new commit index alone is not worth an fsync.
func (r *replica) saveReady(ready *raft.Ready) {
	if len(ready.Entries) == 0 {
		if ready.MustSync {
			r.saveHardState()
		}
		return
	}
	r.storeEntries(ready.Entries)
	isChanged := r.dropPendingConfigurations(func(index uint64) bool { return index >= ready.Entries[0].GetIndex() })
	for _, entry := range ready.Entries {
		if entry.GetType() == pb.EntryNormal || entry.GetIndex() <= r.configuration.entry.index {
			continue
		}
		next, err := parseChangeEntry(entry)
		if err != nil {
			panic(logReadFailure{fmt.Errorf("group %d: %w", r.slot.id, err)})
		}
		r.pendingConfigurations, isChanged = append(r.pendingConfigurations, next), true
	}
	if isChanged {
		r.saveRecord()
	}
}

func (r *replica) dropPendingConfigurations(shouldDrop func(index uint64) bool) (isChanged bool) {
	count := len(r.pendingConfigurations)
	r.pendingConfigurations = slices.DeleteFunc(r.pendingConfigurations, func(c *configuration) bool {
		return shouldDrop(c.entry.index)
	})
	return len(r.pendingConfigurations) != count
}

func (r *replica) applyCommittedConfigurations() {
	for !r.isClosed && len(r.pendingConfigurations) > 0 && r.pendingConfigurations[0].entry.index <= r.commitIndex {
		r.adoptConfiguration(r.pendingConfigurations[0])
	}
}

// adoptConfiguration switches to a committed configuration, from the log or from
// a peer, if it is newer. A configuration ahead of the log is safe, because a
// replica that lacks its entry cannot win an election under it.
func (r *replica) adoptConfiguration(next *configuration) {
	previous := r.configuration
	if r.isClosed || next.entry.index <= previous.entry.index {
		return
	}
	r.configuration = next
	r.group.configuration.Store(next)
	r.forgetRemovedPeers(previous, next)
	r.dropPendingConfigurations(func(index uint64) bool { return index <= next.entry.index })
	if r.leadership != nil {
		r.updatePeers()
	}
	if !next.IsMember(r.id) {
		r.remove(isDisposable(r.id, previous, next))
		return
	}
	if r.node != nil {
		for _, change := range previous.ListChangesTo(&next.Configuration) {
			r.getNode().ApplyConfChange(change)
		}
		r.markDirty()
	}
	r.saveRecord()
	r.publishStatus()
	r.resumeProposals()
}
