package multiraft

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

const (
	readRetryTicks = 4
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
}

// readState keeps one request in flight, apart from retries. Calls that arrive
// meanwhile wait in the Group and share the next.
type readState struct {
	// reads is in order of id, so the confirmed batches come first.
	reads        []readBatch
	lastReadID   uint64
	lastReadTick int64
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
	voters := r.configuration.voters
	return len(voters) > 1 || voters[0] != r.id || r.leadership != nil && r.commitIndex >= r.leadership.firstIndex
}

func (r *replica) startReads() {
	if !r.hasUnconfirmedReads() {
		r.retryReads()
	}
}

// retryReads sends a request that covers the waiting calls and all unconfirmed batches.
func (r *replica) retryReads() {
	if callbacks := r.group.takeReads(false); len(callbacks) > 0 {
		r.reads = append(r.reads, readBatch{id: r.lastReadID + 1, callbacks: callbacks, startTick: r.worker.tickCount})
	}
	if !r.hasUnconfirmedReads() {
		return
	}
	if r.proof != proofComplete || !r.hasOpenMachine() {
		r.failReads(ErrNoLeader)
		return
	}
	r.lastReadID++
	r.lastReadTick = r.worker.tickCount
	if r.node != nil && r.canConfirmReads() {
		r.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, r.lastReadID))
		r.markDirty()
	}
}

func (r *replica) confirmReads(states []raft.ReadState) {
	if len(states) == 0 {
		return
	}
	for _, state := range states {
		if len(state.RequestCtx) != 8 {
			continue
		}
		id := binary.LittleEndian.Uint64(state.RequestCtx)
		for i := range r.reads {
			if batch := &r.reads[i]; batch.index == 0 && batch.id <= id && id <= r.lastReadID {
				batch.index = state.Index
			}
		}
	}
	r.releaseReads()
	r.startReads()
}

// releaseReads queues the callbacks behind the entries that they wait for.
func (r *replica) releaseReads() {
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
