package multiraft

import "fmt"

// MaintainedMachine is a StateMachine with work that must not wait for the next entry.
type MaintainedMachine interface {
	// NeedsMaintenance runs on a Raft worker at every tick, concurrently with Apply.
	NeedsMaintenance() bool
	// RunMaintenanceStep is serialised with Apply, and must be short. Its errors have the same effect as those of Apply.
	RunMaintenanceStep() error
}

// tickMaintenance keeps at most one step in the machine's queue.
func (r *replica) tickMaintenance() {
	if !r.hasOpenMachine() || r.needsReplay() {
		return
	}
	handle := r.machine
	machine, isMaintained := handle.StateMachine.(MaintainedMachine)
	if !isMaintained || !machine.NeedsMaintenance() || handle.isMaintenanceQueued.Swap(true) {
		return
	}
	r.slot.queue.push(func() {
		defer handle.isMaintenanceQueued.Store(false)
		if handle.isFailed {
			return
		}
		if err := machine.RunMaintenanceStep(); err != nil {
			r.failMachine(handle, fmt.Errorf("group %d: maintain the state machine: %w", r.slot.id, err))
		}
	})
}
