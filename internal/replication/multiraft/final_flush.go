package multiraft

import "context"

// flushAndCloseMachine precedes a snapshot, which may reset the log. The history of the reachable peers may begin after
// the machine's last flush, so the entries since then may be the only link between the two. A DeferringMachine can
// flush only at an entry that it does not defer. It may be past the last of those, so it is opened again and stops there.
func (r *replica) flushAndCloseMachine(ctx context.Context) {
	handle, appliedIndex := r.machine, r.appliedIndex
	if handle == nil {
		return
	}
	var flushIndex uint64
	r.slot.queue.pushLong(func() { flushIndex = r.findFlushIndex(handle, appliedIndex) })
	r.closeMachine()
	r.slot.queue.pushLong(func() {
		if flushIndex == 0 || ctx.Err() != nil {
			return
		}
		if err := r.flushClosedMachine(ctx, flushIndex); err != nil {
			r.logger.Warn("flushing the state machine before a snapshot failed", "error", err)
		}
	})
}

// findFlushIndex returns the last unflushed index up to appliedIndex at which the machine can flush, or 0.
func (r *replica) findFlushIndex(handle *machineHandle, appliedIndex uint64) uint64 {
	machine := handle.deferring
	if machine == nil || handle.isFailed {
		return 0
	}
	for index := appliedIndex; index > handle.GetDurableIndex(); index-- {
		entries, err := r.log.Entries(index, index+1, 0)
		if err != nil {
			return 0
		}
		data := convertEntry(entries[0]).Data
		if data != nil && !machine.CanDeferApply(data) {
			return index
		}
	}
	return 0
}

func (r *replica) flushClosedMachine(ctx context.Context, index uint64) error {
	machine, err := r.worker.host.config.Machines.Open(r.group)
	if err != nil {
		return err
	}
	handle := &machineHandle{StateMachine: machine, closing: ctx}
	r.replayEntries(handle, machine.GetDurableIndex()+1, index)
	if !handle.isFailed {
		machine.RequestFlush()
	}
	return machine.Close()
}
