package shard

import (
	"errors"
	"io"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// raftGroup is the part of multiraft.Group that a Replica uses.
type raftGroup interface {
	Wake()
	ReadIndex(done func(error))
	GetStatus() multiraft.Status
	ReportDamage(error)
}

// Replica is one node's copy of a shard. It implements multiraft.StateMachine.
type Replica struct {
	shard   uint32
	manager *Manager
	group   raftGroup
	store   *history.Store

	applier
	proposer     proposer
	view         view
	digests      digestRing
	durableIndex atomic.Uint64
	writeCount   atomic.Uint64
}

// GetStore returns the shard's keys and history. Callers may use its reader side only.
func (r *Replica) GetStore() *history.Store { return r.store }

// GetStatus returns the Raft status of the replica.
func (r *Replica) GetStatus() multiraft.Status { return r.group.GetStatus() }

// GetWriteCount returns the number of transactions that the replica has applied since it opened.
func (r *Replica) GetWriteCount() uint64 { return r.writeCount.Load() }

// ReportReadError has the replica rebuilt if err shows that its files are damaged.
func (r *Replica) ReportReadError(err error) {
	if errors.Is(err, history.ErrCorrupt) {
		r.group.ReportDamage(classifyError(r.shard, err))
	}
}

// GetDurableIndex implements multiraft.StateMachine.
func (r *Replica) GetDurableIndex() uint64 { return r.durableIndex.Load() }

// WriteSnapshot implements multiraft.StateMachine.
func (r *Replica) WriteSnapshot(output io.Writer) (index uint64, err error) {
	data, err := r.store.Export(output)
	if err != nil {
		r.ReportReadError(err)
		return 0, classifyError(r.shard, err)
	}
	exported, err := decodeState(data)
	return exported.appliedIndex, classifyError(r.shard, err)
}

// Close implements multiraft.StateMachine.
func (r *Replica) Close() error {
	r.manager.replicas[r.shard].CompareAndSwap(r, nil)
	r.manager.config.Publisher.Clear(r.shard)
	return classifyError(r.shard, r.store.Close())
}
