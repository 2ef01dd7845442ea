package shard

import "github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"

var _ multiraft.MaintainedMachine = (*Replica)(nil)

// NeedsMaintenance implements multiraft.MaintainedMachine.
func (r *Replica) NeedsMaintenance() bool { return r.store.NeedsMaintenance() }

// RunMaintenanceStep implements multiraft.MaintainedMachine. With unpublished writes, the next publish takes the step.
func (r *Replica) RunMaintenanceStep() error {
	if r.position != r.store.GetCurrentRoot().Position {
		return nil
	}
	if err := r.store.AdvanceCheckpoint(); err != nil {
		return classifyError(r.shard, err)
	}
	if r.store.ShouldFlush() {
		r.startFlush()
	}
	return nil
}
