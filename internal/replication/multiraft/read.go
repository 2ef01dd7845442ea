package multiraft

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	readRetryTicks      = 4
	readRoundsPerWindow = 4
	// readConfirmTimeoutTicks covers an election; readApplyTimeoutTicks also the catch-up after it.
	readConfirmTimeoutTicks = 3 * ticksPerSecond / 2
	readApplyTimeoutTicks   = 5 * ticksPerSecond
)

// readBatch is a set of ReadIndex calls that were all made before request id.
type readBatch struct {
	id        uint64
	callbacks []func(error)
	startTick int64
	// index is the confirmed commit index, or 0.
	index uint64
	// proposalIndex, unless 0, is an entry of proposalTerm that this replica proposed after the calls.
	proposalIndex, proposalTerm uint64
}

// readState keeps one request in flight, apart from retries. Calls that arrive
// meanwhile wait in the Group and share the next.
type readState struct {
	// reads is in order of id, so the confirmed batches come first.
	reads        []readBatch
	lastReadID   uint64
	lastReadTick int64
	// hasOverdueReads is true if the calls that wait in the Group did so at the last tick.
	hasOverdueReads bool
}

func finishReads(callbacks []func(error), err error) {
	for _, done := range callbacks {
		done(err)
	}
}

func (r *replica) hasUnconfirmedReads() bool {
	return len(r.reads) > 0 && r.reads[len(r.reads)-1].index == 0
}

// canConfirmReads works around Raft's shortcut for a single voter, which returns
// its commit index even before the term's first entry is committed.
func (r *replica) canConfirmReads() bool {
	return !r.configuration.IsSoleVoter(r.id) || r.leadership != nil && r.commitIndex >= r.leadership.firstIndex
}

// expectsProposal reports whether a batch window ends with a proposal of this group. Waiting reads are left
// to that: its commit confirms the leadership, whereas a request takes four messages that few groups share.
func (g *Group) expectsProposal() bool { return g.isWoken.Load() && g.worker.isBatching() }

// readRoundState is the part of a worker that collects the first reads of its replicas. While it batches
// proposals, it also starts requests in rounds, so that they share packets.
type readRoundState struct {
	nextReadAt   timestamp
	spareReaders []*replica
}

func (w *worker) postReader(r *replica) {
	w.inboxMutex.Lock()
	w.readers = append(w.readers, r)
	isFirst := len(w.readers) == 1
	w.inboxMutex.Unlock()
	if isFirst {
		w.host.scheduler.wakeWorker(w)
	}
}

func (w *worker) collectReads() {
	if w.now < w.nextReadAt {
		return
	}
	w.inboxMutex.Lock()
	readers := w.readers
	w.readers = w.spareReaders
	w.inboxMutex.Unlock()
	for _, r := range readers {
		r.startReads()
	}
	if len(readers) > 0 && w.isBatching() {
		w.nextReadAt = getNextMultiple(w.now, time.Duration(w.batchWindow.Load())/readRoundsPerWindow)
	}
	clear(readers)
	w.spareReaders = readers[:0]
}

func (w *worker) getReadDeadline() timestamp {
	w.inboxMutex.Lock()
	defer w.inboxMutex.Unlock()
	if len(w.readers) == 0 {
		return noDeadline
	}
	return max(w.nextReadAt, w.now)
}

func (r *replica) startReads() {
	if !r.hasUnconfirmedReads() && !r.group.expectsProposal() {
		r.retryReads()
	}
}

// takeReads returns the calls that wait in the Group.
func (r *replica) takeReads() []func(error) {
	r.hasOverdueReads = false
	if !r.group.hasWaitingReads.Load() {
		return nil
	}
	return r.group.takeReads(false)
}

// attachReadsToProposal has the waiting calls confirmed by the entry at index, which is not yet sent.
func (r *replica) attachReadsToProposal(index uint64) {
	if callbacks := r.takeReads(); len(callbacks) > 0 {
		r.lastReadID++
		r.lastReadTick = r.worker.tickCount
		r.reads = append(r.reads, readBatch{id: r.lastReadID, callbacks: callbacks, startTick: r.worker.tickCount, proposalIndex: index, proposalTerm: r.term})
	}
}

// confirmReadsByProposal confirms the batches up to the last one whose proposal is committed. A quorum
// accepted that entry after the calls, so no later term had committed anything before them.
func (r *replica) confirmReadsByProposal() {
	if r.leadership == nil || !r.hasUnconfirmedReads() {
		return
	}
	var index uint64
	for i := len(r.reads) - 1; i >= 0 && r.reads[i].index == 0; i-- {
		batch := &r.reads[i]
		if index == 0 && batch.proposalTerm == r.term && batch.proposalIndex <= r.commitIndex {
			index = batch.proposalIndex
		}
		batch.index = index
	}
	if index != 0 {
		r.releaseReads()
		r.startReads()
	}
}

// retryReads sends a request that covers the waiting calls and all unconfirmed batches.
func (r *replica) retryReads() {
	if callbacks := r.takeReads(); len(callbacks) > 0 {
		r.reads = append(r.reads, readBatch{id: r.lastReadID + 1, callbacks: callbacks, startTick: r.worker.tickCount})
	}
	if !r.hasUnconfirmedReads() {
		return
	}
	if !r.recovery.IsProven() || !r.hasOpenMachine() {
		r.failReads(ErrNoLeader)
		return
	}
	r.lastReadID++
	r.lastReadTick = r.worker.tickCount
	if l := r.leadership; l != nil && r.commitIndex >= l.firstIndex {
		r.checkLeadership()
	} else if r.node != nil && r.canConfirmReads() {
		r.getNode().ReadIndex(binary.LittleEndian.AppendUint64(nil, r.lastReadID))
		r.markDirty()
	}
}

// leadershipCheck is ReadIndex for the leader's own reads, without Raft: a quorum answers that it knows no later term.
type leadershipCheck struct {
	term, readID uint64
	isReply      bool
}

func (r *replica) checkLeadership() {
	for _, p := range r.leadership.peers {
		if r.configuration.IsVoter(p.id) {
			r.send(p.id, leadershipCheck{term: r.term, readID: r.lastReadID})
		}
	}
	r.confirmCheckedReads()
}

func (r *replica) handleLeadershipCheck(from ReplicaID, m leadershipCheck) {
	if !m.isReply {
		if r.handleReady(); r.node != nil && r.term <= m.term {
			r.send(from, leadershipCheck{m.term, m.readID, true})
		}
	} else if p := r.findPeer(from); p != nil && m.term == r.term && m.readID <= r.lastReadID {
		p.checkedReadID = max(p.checkedReadID, m.readID)
		r.confirmCheckedReads()
	}
}

func (r *replica) confirmCheckedReads() {
	if !r.hasUnconfirmedReads() {
		return
	}
	readID := r.configuration.GetQuorumValue(func(id ReplicaID) int64 {
		if id == r.id {
			return int64(r.lastReadID)
		}
		return int64(r.findPeer(id).checkedReadID)
	})
	if r.confirmReadsThrough(uint64(readID), r.commitIndex) {
		r.releaseReads()
		r.startReads()
	}
}

// confirmReadsThrough reports whether request id has confirmed a batch.
func (r *replica) confirmReadsThrough(id, index uint64) (isConfirmed bool) {
	for i := range r.reads {
		if batch := &r.reads[i]; batch.index == 0 && batch.id <= id && id <= r.lastReadID {
			batch.index, isConfirmed = index, true
		}
	}
	return isConfirmed
}

func (r *replica) confirmReads(states []raft.ReadState) {
	if len(states) == 0 {
		return
	}
	for _, state := range states {
		if len(state.RequestCtx) == 8 {
			r.confirmReadsThrough(binary.LittleEndian.Uint64(state.RequestCtx), state.Index)
		}
	}
	r.releaseReads()
	r.startReads()
}

// releaseReads queues the callbacks behind the entries that they wait for.
func (r *replica) releaseReads() {
	if len(r.reads) > 0 {
		r.releaseEntries()
	}
	for r.hasOpenMachine() && len(r.reads) > 0 && r.reads[0].index != 0 && r.reads[0].index <= r.machineIndex {
		handle, callbacks := r.machine, r.reads[0].callbacks
		r.reads = slices.Delete(r.reads, 0, 1)
		r.slot.queue.push(func() {
			if handle.isFailed || r.group.isDamaged.Load() {
				finishReads(callbacks, ErrNoLeader)
			} else {
				finishReads(callbacks, nil)
			}
		})
	}
}

func (r *replica) tickReads() {
	// The expected proposal can be held up, as by a leadership transfer.
	if r.hasOverdueReads && !r.hasUnconfirmedReads() {
		r.retryReads()
	}
	r.hasOverdueReads = r.group.hasWaitingReads.Load()
	if len(r.reads) == 0 {
		return
	}
	tick, wasUnconfirmed := r.worker.tickCount, r.hasUnconfirmedReads()
	r.reads = slices.DeleteFunc(r.reads, func(batch readBatch) bool {
		age := tick - batch.startTick
		isExpired := age >= readApplyTimeoutTicks || batch.index == 0 && age >= readConfirmTimeoutTicks
		if isExpired {
			finishReads(batch.callbacks, ErrNoLeader)
		}
		return isExpired
	})
	if wasUnconfirmed && (!r.hasUnconfirmedReads() || tick-r.lastReadTick >= readRetryTicks) {
		r.retryReads()
	}
}

func (r *replica) failReads(err error) {
	reads := r.reads
	r.reads = nil
	for _, batch := range reads {
		finishReads(batch.callbacks, err)
	}
	finishReads(r.group.takeReads(r.isClosed), err)
}
