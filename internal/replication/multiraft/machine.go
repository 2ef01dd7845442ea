package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/observer"
)

// machineQueue runs one group's state machine calls in order, off the worker.
// Raft bounds the entries in it by maxApplyingBytes.
type machineQueue struct {
	scheduler scheduler
	// isBackground is true for a follower on a busy node; see applyPool.
	isBackground atomic.Bool

	mutex       sync.Mutex // Guards the fields below.
	tasks       []func()
	hasLongTask bool
	isScheduled bool
}

func (q *machineQueue) push(task func()) { q.pushTask(task, false) }

// pushLong queues a task that may wait for long, so it must not occupy the apply pool.
func (q *machineQueue) pushLong(task func()) { q.pushTask(task, true) }

func (q *machineQueue) pushTask(task func(), isLong bool) {
	q.mutex.Lock()
	q.tasks, q.hasLongTask = append(q.tasks, task), q.hasLongTask || isLong
	wasScheduled := q.isScheduled
	q.isScheduled = true
	q.mutex.Unlock()
	if !wasScheduled {
		q.scheduler.runQueue(q)
	}
}

func (q *machineQueue) takeTasks() (tasks []func(), isLong bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	tasks, isLong = q.tasks, q.hasLongTask
	q.tasks, q.hasLongTask = nil, false
	return tasks, isLong
}

// runTasks runs the result of takeTasks. Tasks that arrive meanwhile wait behind other groups.
func (q *machineQueue) runTasks(tasks []func()) {
	for _, task := range tasks {
		task()
	}
	q.mutex.Lock()
	hasMore := len(q.tasks) > 0
	q.isScheduled = hasMore
	q.mutex.Unlock()
	if hasMore {
		q.scheduler.runQueue(q)
	}
}

type machineState uint8

const (
	machineOpening machineState = iota
	machineOpen
	// In the remaining states the replica still votes and stores entries, since its
	// log is intact, but applies nothing.
	machineRestarting
	machineRestoring
	machineDamaged
)

// machineHandle is one opening of a state machine.
type machineHandle struct {
	// StateMachine is set by the queue. The worker uses it only in state machineOpen.
	StateMachine
	// These belong to the queue. isFailed is set once an entry could not be read or applied.
	isFailed, isLeader  bool
	isMaintenanceQueued atomic.Bool
	// closing is done before Close, which then waits on snapshotMutex for WriteSnapshot calls.
	closing       context.Context
	beginClosing  context.CancelFunc
	snapshotMutex sync.RWMutex
}

func (h *machineHandle) setLeader(isLeader bool) {
	if h.isLeader != isLeader {
		h.isLeader = isLeader
		h.SetLeader(isLeader)
	}
}

// applyState is the part of a replica that concerns its state machine.
type applyState struct {
	machine      *machineHandle
	machineState machineState
	damage       error
	// cancelRestore aborts the incoming snapshot. It is nil without one.
	cancelRestore func()
	// machineIndex is the machine's index once its queue has drained.
	machineIndex uint64
	// appliedIndex is the index that Raft counts as applied. It is ahead of machineIndex during a replay.
	appliedIndex uint64
	// appliedAt is when the machine finished the entries of the latest finishApply.
	appliedAt timestamp
	// restartLastIndex is the log's last index at the restart. The log may grow before the machine opens.
	restartLastIndex uint64
	// isReplayScheduled is true while the replica is in the replay queue or has a running step.
	isReplayScheduled bool
}

// openMachine calls onFinished after the attempt, unless the host fails.
func (r *replica) openMachine(onFinished func()) {
	if r.isClosed {
		onFinished()
		return
	}
	if r.damage != nil {
		r.machineState = machineDamaged
		r.publishStatus()
		r.startNodeIfPossible()
		onFinished()
		return
	}
	host, handle := r.worker.host, &machineHandle{}
	handle.closing, handle.beginClosing = context.WithCancel(context.Background())
	r.machine = handle
	r.slot.queue.pushTask(func() {
		machine, err := host.config.Machines.Open(r.group)
		if err != nil && !errors.Is(err, ErrDamaged) {
			host.fail(fmt.Errorf("group %d: open state machine: %w", r.slot.id, err))
			return
		}
		if err == nil {
			handle.StateMachine = machine
		}
		r.worker.post(func() {
			if r.machine == handle {
				r.finishOpening(err)
			}
			onFinished()
		})
	}, r.machineState == machineRestarting)
}

func (r *replica) finishOpening(err error) {
	lastIndex := r.lastEntry.index
	if r.machineState == machineRestarting {
		lastIndex = r.restartLastIndex
	}
	r.machineState = machineOpen
	if err == nil {
		r.machineIndex = r.machine.GetDurableIndex()
		if base := r.getBaseIndex(); r.machineIndex < base || r.machineIndex > lastIndex && !r.hasBegunRestore {
			err = fmt.Errorf("durable index %d is outside the log [%d, %d]", r.machineIndex, base, lastIndex)
		}
	}
	if err != nil || r.damage != nil {
		r.markDamaged(err)
		return
	}
	r.group.appliedIndex.Store(r.machineIndex)
	r.publishStatus()
	r.startNodeIfPossible()
	r.scheduleReplay()
}

func (r *replica) closeMachine() {
	if r.cancelRestore != nil {
		r.cancelRestore()
	}
	handle := r.machine
	if handle == nil {
		return
	}
	r.deactivateLeader()
	r.machine = nil
	r.group.confirmedAt.Store(0)
	r.confirmation, r.lag = indexWaiter{}, indexWaiter{}
	handle.beginClosing()
	r.slot.queue.pushLong(func() {
		handle.snapshotMutex.Lock()
		defer handle.snapshotMutex.Unlock()
		if handle.StateMachine == nil {
			return
		}
		if err := handle.Close(); err != nil {
			r.logger.Warn("closing the state machine failed", "error", err)
		}
	})
}

// markDamaged gives up the state machine. Its files stay until a leader has
// removed the replica, because they may be the last copy.
func (r *replica) markDamaged(err error) {
	if r.isClosed {
		return
	}
	if r.damage == nil {
		r.damage = cmp.Or(err, ErrDamaged)
		r.worker.host.counters.damaged.Add(1)
		r.logger.Error("replica is damaged and stops serving", "error", err)
	}
	// In the other states, the opening or restore in progress ends up here again.
	if r.machineState == machineOpen {
		r.machineState = machineDamaged
		r.closeMachine()
	}
	r.publishStatus()
	r.failReads(ErrNoLeader)
	r.startNodeIfPossible()
}

func (r *replica) hasOpenMachine() bool { return r.machineState == machineOpen && r.machine != nil }

func (r *replica) requestFlush() {
	if handle := r.machine; r.hasOpenMachine() {
		r.slot.queue.push(func() {
			if !handle.isFailed {
				handle.RequestFlush()
			}
		})
	}
}

func convertEntry(entry *pb.Entry) Entry {
	converted := Entry{Term: entry.GetTerm(), Index: entry.GetIndex()}
	if entry.GetType() == pb.EntryNormal && len(entry.Data) > 0 {
		converted.Data = entry.Data
	}
	return converted
}

// applyEntries queues the entries of a MsgStorageApply, or leaves them to the replay.
func (r *replica) applyEntries(m *pb.Message) {
	generation := r.nodeGeneration
	finish := func() {
		if generation == r.nodeGeneration {
			r.finishApply(m)
		}
	}
	if !r.hasOpenMachine() || m.Entries[0].GetIndex() > r.machineIndex+1 {
		finish()
		r.scheduleReplay()
		return
	}
	entries, sizeBytes := make([]Entry, 0, len(m.Entries)), 0
	for _, entry := range m.Entries {
		if entry.GetIndex() <= r.machineIndex {
			continue
		}
		converted := convertEntry(entry)
		sizeBytes += len(converted.Data)
		if converted.Data != nil {
			converted.Context = r.takeProposalContext(entry)
		}
		entries, r.machineIndex = append(entries, converted), entry.GetIndex()
	}
	// The worker needs the result only to return flow-control credit, which can wait for its next round.
	isUrgent := !r.worker.isBatching() || sizeBytes > maxDeferredApplyBytes || r.commitIndex > r.machineIndex
	r.slot.queue.isBackground.Store(r.leadership == nil && r.worker.isBatching())
	w, handle, startedAt, operation := r.worker, r.machine, r.worker.now, r.worker.beginOperation(observer.ApplyStage, r.worker.now)
	r.slot.queue.push(func() {
		if len(entries) > 0 && !handle.isFailed {
			r.callApply(handle, entries)
		}
		w.endOperation(operation)
		appliedAt := w.host.getTimestamp()
		w.postEvent(func() {
			r.appliedAt = appliedAt
			w.observeStage(observer.ApplyStage, &w.applyBaseline, startedAt, appliedAt)
			finish()
		}, isUrgent)
	})
	r.activateLeaderIfApplied()
	r.releaseReads()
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

// failMachine runs on the machine queue.
func (r *replica) failMachine(handle *machineHandle, err error) {
	handle.isFailed = true
	if errors.Is(err, ErrDamaged) {
		r.group.ReportDamage(err)
	} else {
		r.worker.host.fail(err)
	}
}

func (r *replica) finishApply(m *pb.Message) {
	r.appliedIndex = m.Entries[len(m.Entries)-1].GetIndex()
	r.deliverResponses(m.Responses)
	r.updateConfirmation()
	r.releaseProposals()
}
