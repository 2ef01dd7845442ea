package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
)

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
	// deferring is StateMachine, or nil if that is no DeferringMachine.
	deferring DeferringMachine
	// rateLimiting is StateMachine, or nil if that is no RateLimitingMachine.
	rateLimiting RateLimitingMachine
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
	// appliedIndex is that of the last entry that is applied or left to the replay, during which it is ahead of machineIndex.
	appliedIndex uint64
	// applyingBytes is the size of the entries in the machine's queue.
	applyingBytes int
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
			handle.deferring, _ = machine.(DeferringMachine)
			handle.rateLimiting, _ = machine.(RateLimitingMachine)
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
	r.confirmation, r.lag, r.applyLag = indexWaiter{}, indexWaiter{}, applyLag{}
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

// failMachine runs on the machine queue.
func (r *replica) failMachine(handle *machineHandle, err error) {
	handle.isFailed = true
	if errors.Is(err, ErrDamaged) {
		r.group.ReportDamage(err)
	} else {
		r.worker.host.fail(err)
	}
}
