package multiraft

import (
	"fmt"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/observer"
)

// A replica releases an entry once that is committed and durable: to the machine's queue if the machine keeps up, and otherwise
// to the replay, which reads it from the log. Raft takes no part in this, and counts every committed entry as applied.
//
// A follower holds back entries that nobody waits for, and releases them together with the next one that somebody does.
// A call of Apply has a high fixed cost, because the machine's state has left the processor's caches.
const (
	// maxDeferredApplyTicks keeps the lag within maxCurrentLag.
	maxDeferredApplyTicks = 3
	maxDeferredApplyBytes = 256 << 10
	// maxApplyingBytes bounds the entries in a follower's machine queue, and those of one read by the replay.
	maxApplyingBytes = 2 << 20

	noIndex = math.MaxUint64
)

// DeferringMachine is a StateMachine that on a follower need not see some entries at once.
type DeferringMachine interface {
	// CanDeferApply reports whether only ReadIndex callers could notice that the entry with data is not
	// applied. It runs on a Raft worker, concurrently with Apply.
	CanDeferApply(data []byte) bool
}

// releaseState belongs to the current RawNode.
type releaseState struct {
	// releasedIndex is that of the last entry that was passed to the machine's queue or the replay.
	releasedIndex uint64
	// unreleased holds the entries after releasedIndex, except those that the log had when the RawNode started.
	unreleased      []Entry
	unreleasedBytes int
	// firstAwaitedIndex is at most that of the first unreleased entry that cannot be deferred, or noIndex.
	firstAwaitedIndex uint64
	// applyDueTick, unless 0, is when the entries that are held back must be released.
	applyDueTick int64
}

func convertEntry(entry *pb.Entry) Entry {
	converted := Entry{Term: entry.GetTerm(), Index: entry.GetIndex()}
	if entry.GetType() == pb.EntryNormal && len(entry.Data) > 0 {
		converted.Data = entry.Data
	}
	return converted
}

// addUnreleasedEntries follows an append to the log, which may replace entries.
func (r *replica) addUnreleasedEntries(entries []*pb.Entry) {
	for count := len(r.unreleased); count > 0 && r.unreleased[count-1].Index >= entries[0].GetIndex(); count-- {
		r.unreleasedBytes -= len(r.unreleased[count-1].Data)
		r.unreleased = slices.Delete(r.unreleased, count-1, count)
	}
	for _, stored := range entries {
		entry := convertEntry(stored)
		r.unreleased, r.unreleasedBytes = append(r.unreleased, entry), r.unreleasedBytes+len(entry.Data)
		if r.firstAwaitedIndex > entry.Index && !r.canDeferEntry(entry.Data) {
			r.firstAwaitedIndex = entry.Index
		}
	}
}

func (r *replica) canDeferEntry(data []byte) bool {
	return data != nil && r.hasOpenMachine() && r.machine.deferring != nil && r.machine.deferring.CanDeferApply(data)
}

func (r *replica) getApplicableIndex() uint64 { return min(r.commitIndex, r.durableIndex) }

// applyCommittedEntries must follow each change of commitIndex or durableIndex.
func (r *replica) applyCommittedEntries() {
	switch index := r.getApplicableIndex(); {
	case r.node == nil || index <= r.releasedIndex:
	case r.leadership != nil || len(r.reads) > 0 || index >= r.firstAwaitedIndex || r.unreleasedBytes > maxDeferredApplyBytes:
		r.releaseEntries()
	case r.applyDueTick == 0:
		r.applyDueTick = r.worker.tickCount + maxDeferredApplyTicks
	}
}

func (r *replica) tickDeferredApply() {
	if r.applyDueTick != 0 && r.worker.tickCount >= r.applyDueTick {
		r.releaseEntries()
	}
}

// releaseEntries releases all applicable entries.
func (r *replica) releaseEntries() {
	index := r.getApplicableIndex()
	if r.node == nil || index <= r.releasedIndex {
		return
	}
	count, sizeBytes := 0, 0
	for ; count < len(r.unreleased) && r.unreleased[count].Index <= index; count++ {
		sizeBytes += len(r.unreleased[count].Data)
	}
	entries := r.unreleased[:count]
	// The replay would lose the contexts of a leader's proposals, whose size canPropose bounds.
	hasCapacity := r.applyingBytes < failpoint.SelectLimit(maxApplyingBytes, 64<<10) || r.leadership != nil && r.leadership.isActive
	isQueued := r.hasOpenMachine() && hasCapacity && count > 0 && entries[0].Index <= r.machineIndex+1 && index > r.machineIndex
	if isQueued {
		r.queueEntries(entries[r.machineIndex+1-entries[0].Index:], sizeBytes)
	}
	r.unreleased, r.unreleasedBytes = slices.Delete(r.unreleased, 0, count), r.unreleasedBytes-sizeBytes
	r.releasedIndex, r.applyDueTick = index, 0
	r.findAwaitedEntry()
	if isQueued {
		r.activateLeaderIfApplied()
		r.releaseReads()
	} else {
		r.finishApply(index)
		r.scheduleReplay()
	}
}

func (r *replica) findAwaitedEntry() {
	if r.firstAwaitedIndex > r.releasedIndex {
		return
	}
	r.firstAwaitedIndex = r.releasedIndex + 1
	if r.lastEntry.index-r.releasedIndex > uint64(len(r.unreleased)) {
		return
	}
	r.firstAwaitedIndex = noIndex
	if i := slices.IndexFunc(r.unreleased, func(entry Entry) bool { return !r.canDeferEntry(entry.Data) }); i >= 0 {
		r.firstAwaitedIndex = r.unreleased[i].Index
	}
}

// applyTask is one call of Apply. A worker reuses its tasks, so that the call allocates nothing.
type applyTask struct {
	// run and finish are the methods apply and returnResult.
	run, finish func()

	worker         *worker
	group          GroupID
	replica        *replica
	handle         *machineHandle
	nodeGeneration uint64
	entries        []Entry
	sizeBytes      int
	operation      operation
	appliedAt      timestamp
	// isUrgent is false if the result can wait for the worker's next round.
	isUrgent bool
}

func (r *replica) queueEntries(entries []Entry, sizeBytes int) {
	w := r.worker
	task := w.spareApplyTasks.take()
	if task.run == nil {
		task.run, task.finish, task.worker = task.apply, task.returnResult, w
	}
	task.group, task.replica, task.handle, task.nodeGeneration, task.sizeBytes = r.slot.id, r, r.machine, r.nodeGeneration, sizeBytes
	task.entries = append(task.entries, entries...)
	for i := range task.entries {
		if entry := &task.entries[i]; entry.Data != nil {
			entry.Context = r.takeProposalContext(entry.Term)
		}
	}
	r.machineIndex, r.applyingBytes = entries[len(entries)-1].Index, r.applyingBytes+sizeBytes
	// The worker needs the result only to return flow-control credit.
	task.isUrgent = !w.isBatching() || r.applyingBytes > maxDeferredApplyBytes
	task.operation = w.beginOperation(observer.ApplyStage, w.now)
	r.slot.queue.isBackground.Store(r.leadership == nil && w.isBatching())
	r.slot.queue.push(task.run)
}

// apply runs on the machine queue.
func (t *applyTask) apply() {
	w := t.worker
	if !t.handle.isFailed {
		t.replica.callApply(t.handle, t.entries)
	}
	t.appliedAt = w.endOperation(t.operation)
	w.postEvent(event{run: t.finish, group: t.group}, t.isUrgent)
}

func (t *applyTask) returnResult() {
	r, w := t.replica, t.replica.worker
	r.appliedAt, r.applyingBytes = t.appliedAt, r.applyingBytes-t.sizeBytes
	w.observeStage(observer.ApplyStage, &w.applyBaseline, t.operation.startedAt, t.appliedAt)
	if t.nodeGeneration == r.nodeGeneration {
		r.finishApply(t.entries[len(t.entries)-1].Index)
	}
	clear(t.entries)
	t.replica, t.handle, t.entries = nil, nil, t.entries[:0]
	w.spareApplyTasks.put(t)
}

// callApply runs on the machine queue.
func (r *replica) callApply(handle *machineHandle, entries []Entry) {
	firstIndex, lastIndex := entries[0].Index, entries[len(entries)-1].Index
	err := handle.Apply(entries)
	if err == nil {
		r.group.appliedIndex.Store(lastIndex)
		return
	}
	r.failMachine(handle, fmt.Errorf("group %d: apply entries [%d, %d]: %w", r.slot.id, firstIndex, lastIndex, err))
}

func (r *replica) finishApply(index uint64) {
	r.appliedIndex = max(r.appliedIndex, index)
	r.updateConfirmation()
	r.releaseProposals()
}
