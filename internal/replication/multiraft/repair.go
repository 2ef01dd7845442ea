package multiraft

import (
	"errors"
)

// A machine can serve the current state while some of its older history is unreadable or absent. It then
// completes itself from the other replicas, outside Raft, and ends with ReplaceState. Raft's part is to keep
// leadership on a complete replica, which can send a snapshot, and to delete no copy that may still be needed.

// ErrBusy means that the replica cannot replace its state now. A later attempt may succeed.
var ErrBusy = errors.New("replica cannot replace its state now")

// SetHistoryProblem says why the machine lacks a readable copy of all its history, or "" if it has one. It never blocks.
func (g *Group) SetHistoryProblem(problem string) { g.historyProblem.Store(&problem) }

func (g *Group) getHistoryProblem() string {
	if problem := g.historyProblem.Load(); problem != nil {
		return *problem
	}
	return ""
}

// RequestFlush has the machine's RequestFlush called. It never blocks.
func (g *Group) RequestFlush() { g.worker.post(g.replica.requestFlush) }

// ReplaceState closes the machine, calls replace, and opens the machine again, after which the replica is no longer
// damaged. The new state's index must not be below any result of GetDurableIndex. replace is serialised with the
// calls of the MachineFactory. The replica goes on voting. done gets the result, unless the host stops, and must not block.
func (g *Group) ReplaceState(replace func() error, done func(error)) {
	g.worker.post(func() { g.replica.replaceState(replace, done) })
}

func (r *replica) replaceState(replace func() error, done func(error)) {
	r.handleReady()
	if r.isClosed || r.isDiverged || r.machineState != machineOpen && r.machineState != machineDamaged ||
		r.leadership != nil && r.requestTransfer() {
		done(ErrBusy)
		return
	}
	// A leader's proposals belong to the old machine.
	if r.leadership != nil {
		r.stopNode()
	}
	r.machineState = machineRestoring
	r.publishStatus()
	r.failReads(ErrNoLeader)
	r.closeMachine()
	r.startNodeIfPossible()
	r.slot.queue.pushLong(func() {
		err := replace()
		r.worker.post(func() {
			if err == nil && !r.isDiverged {
				r.clearDamage()
			}
			r.machineState, r.restartLastIndex = machineRestarting, r.lastEntry.index
			r.publishStatus()
			r.scheduleReplay()
			done(err)
		})
	})
}

// clearDamage must be followed by saveRecord if the replica was diverged.
func (r *replica) clearDamage() {
	r.damage, r.isDiverged = nil, false
	r.group.isDamaged.Store(false)
}

func (r *replica) hasCompleteHistory() bool {
	return r.damage == nil && r.group.getHistoryProblem() == ""
}

func (p *peer) hasCompleteHistory() bool {
	return p.reply.flags&(flagDamaged|flagIncompleteHistory) == 0
}
