package shard

import (
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// raftGroup is the part of multiraft.Group that a Replica uses.
type raftGroup interface {
	GetMembers() multiraft.Members
	Wake()
	GetBatchWindow() time.Duration
	GetQuorumWriteRate() float64
	HasQuorumApplyBacklog() bool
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
	// isRemoved is true if the replica only flushes the log of a removed one. It then publishes no root.
	isRemoved bool

	applier
	proposer       proposer
	steps          stepScheduler
	view           readerState
	digests        digestRing
	storeRetention storeRetention
	appliedTime    atomic.Pointer[appliedTime]
	durableIndex   atomic.Uint64
	writeCount     atomic.Uint64
	// partialSince is the generation of the oldest root if the replica lacks older history, and else 0.
	partialSince uint64
	// durableIndexLimit is set by pinDurableState.
	durableIndexLimit atomic.Pointer[uint64]
	// isDurableStateUnreadable makes RequestFlush flush without a new entry.
	isDurableStateUnreadable atomic.Bool
	// sessionCount is the number of the state's sessions before its last entry.
	sessionCount atomic.Int64
}

// GetStore returns the shard's keys and history. Callers may use its reader side only.
func (r *Replica) GetStore() *history.Store { return r.store }

// GetStatus returns the Raft status of the replica.
func (r *Replica) GetStatus() multiraft.Status { return r.group.GetStatus() }

// GetWriteCount returns the number of transactions that the replica has applied since it opened.
func (r *Replica) GetWriteCount() uint64 { return r.writeCount.Load() }

// ReportReadError has the replica repaired if err shows that its files are damaged. It goes on serving what it can read.
func (r *Replica) ReportReadError(err error) { r.store.RecordDamage(err) }

// GetDurableIndex implements multiraft.StateMachine.
func (r *Replica) GetDurableIndex() uint64 {
	// In this order, no result exceeds the index of a flush that is read after pinDurableState.
	index := r.durableIndex.Load()
	if limit := r.durableIndexLimit.Load(); limit != nil {
		return min(index, *limit)
	}
	return index
}

// pinDurableState keeps the log entries and the idempotency keys that a restart from the last flush would need.
func (r *Replica) pinDurableState() (release func()) {
	r.durableIndexLimit.Store(new(r.durableIndex.Load()))
	releaseKeys := r.keys.Pin()
	return func() {
		releaseKeys()
		r.durableIndexLimit.Store(nil)
	}
}

// Close implements multiraft.StateMachine.
func (r *Replica) Close() error {
	r.manager.replicas[r.shard].CompareAndSwap(r, nil)
	r.manager.config.Publisher.Clear(r.shard)
	r.keys.Close()
	defer r.manager.getSlot(r.shard).markUnused()
	return classifyError(r.shard, r.store.Close())
}
