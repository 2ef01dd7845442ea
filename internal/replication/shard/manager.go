package shard

import (
	"errors"
	"fmt"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/storage/idempotency"
)

// Publisher receives each replica's latest root. Its methods run on the commit path and must not block.
type Publisher interface {
	Publish(shard uint32, root wire.Root, minimumDepth uint8)
	PublishWithDepths(shard uint32, root wire.Root, depths wire.DepthHistory)
	Clear(shard uint32)
}

// Config holds the dependencies of a Manager.
type Config struct {
	// LacksBacklogSpace, if set, reports whether the backlog of merges is about to fill the disk. It does not block.
	LacksBacklogSpace func() bool
	FS                vfs.FS
	// Directory gets one subdirectory per replica.
	Directory string
	History   *history.Environment
	Publisher Publisher
	// GetRetention runs on the commit path and must not block.
	GetRetention func() wire.RetentionPolicy
	// ErasureDelay, unless 0, bounds the interval of an idle leader's entries as the retention period does.
	ErasureDelay time.Duration
	// IdempotencyIndexBytes bounds the memory that indexes the idempotency keys of all replicas. Their memtables have an equal budget.
	IdempotencyIndexBytes int64
	// ObserveCommit receives the latency and transaction count of each entry that this node proposed.
	ObserveCommit func(latency time.Duration, transactionCount int)
	// OnFatal is called when a flush fails, after which the node must stop.
	OnFatal func(error)
}

// Manager owns the replicas of one node. It implements multiraft.MachineFactory.
type Manager struct {
	config            Config
	idempotency       idempotency.Environment
	replicas          [wire.MaxShardCount]atomic.Pointer[Replica]
	pendingBytes      atomic.Int64
	refusedWriteCount atomic.Uint64
	timeSetBackCount  atomic.Uint64
	// preloads maps a shard to its unclaimed *preload.
	preloads sync.Map
	repairs  repairs
	// fetchPermits is held during each attempt of a returning replica's snapshot.
	fetchPermits *semaphore.Weighted
	// selectionPermits leaves half of the processors to other work while steps select their keys.
	selectionPermits *semaphore.Weighted
	// pastReadPermits bounds the reads of one key's past, which mostly wait for the disk.
	pastReadPermits *semaphore.Weighted
}

// NewManager prepares config.Directory.
func NewManager(config Config) (*Manager, error) {
	manager := &Manager{config: config, idempotency: idempotency.Environment{FS: config.FS, MaxIndexBytes: config.IdempotencyIndexBytes, MaxMemtableBytes: config.IdempotencyIndexBytes}}
	manager.fetchPermits = semaphore.NewWeighted(allFetchPermits)
	manager.selectionPermits = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)+1) / 2)
	manager.pastReadPermits = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))
	return manager, manager.prepareDirectory()
}

// Open implements multiraft.MachineFactory.
func (m *Manager) Open(group *multiraft.Group) (multiraft.StateMachine, error) {
	slot := m.getSlot(group.GetID())
	slot.setState(group, true)
	replica, err := m.openReplica(group.GetID(), group)
	if err != nil {
		slot.markUnused()
		return nil, classifyError(group.GetID(), err)
	}
	group.SetHistoryProblem(replica.getHistoryProblem())
	return replica, nil
}

func (m *Manager) openReplica(shard uint32, group raftGroup) (*Replica, error) {
	if err := wire.ValidateShard(shard, wire.MaxShardCount); err != nil {
		return nil, err
	}
	store, data, err := m.openStore(shard)
	if err != nil {
		return nil, err
	}
	replica, err := m.newReplica(shard, group, m.getPath(shard, ""), store, data)
	if err != nil {
		return nil, err
	}
	root := store.GetCurrentRoot()
	m.config.Publisher.PublishWithDepths(shard, root, replica.writeBacks.copyDepths(root.Generation))
	m.replicas[shard].Store(replica)
	return replica, nil
}

// newReplica takes store, which was opened in directory with the shard state data. It closes store after an error.
func (m *Manager) newReplica(shard uint32, group raftGroup, directory string, store *history.Store, data []byte) (_ *Replica, err error) {
	replica := &Replica{shard: shard, manager: m, group: group, store: store, steps: stepScheduler{permit: make(chan struct{}, 1)}}
	replica.state, err = decodeState(data)
	if err == nil {
		frozen := store.Freeze()
		replica.partialSince, err = m.readPartialSince(directory, frozen)
		frozen.Close()
	}
	if err == nil {
		err = replica.keys.Open(&m.idempotency, directory)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	if replica.partialSince > 0 {
		store.MarkPartial()
	} else if m.hasDirectory(shard, repairSuffix) {
		store.RecordDamage(fmt.Errorf("%w: found before the last start", history.ErrCorrupt))
	}
	store.SetScrubTasks(replica.listScrubTasks)
	replica.passRetentionToStore()
	replica.publishSlots()
	replica.publishTime()
	replica.view.undatedClockMs = replica.clockMs
	replica.flushedIndex = replica.appliedIndex
	replica.durableIndex.Store(replica.appliedIndex)
	replica.proposer.replica = replica
	root := store.GetCurrentRoot()
	replica.setApplied(replica.position, replica.clockMs)
	replica.view.setPublished(root)
	store.SetWriteBackDeleteGeneration(replica.writeBacks.deleteGeneration)
	return replica, nil
}

// GetReplica returns this node's replica of shard, or nil.
func (m *Manager) GetReplica(shard uint32) *Replica {
	if shard >= wire.MaxShardCount {
		return nil
	}
	return m.replicas[shard].Load()
}

// ListReplicas yields the open replicas by shard.
func (m *Manager) ListReplicas() iter.Seq2[uint32, *Replica] {
	return func(yield func(uint32, *Replica) bool) {
		for shard := range m.replicas {
			if replica := m.replicas[shard].Load(); replica != nil && !yield(uint32(shard), replica) {
				return
			}
		}
	}
}

// GetRefusedWriteCount counts the attempts of transactions that a shard refused as overloaded.
func (m *Manager) GetRefusedWriteCount() uint64 { return m.refusedWriteCount.Load() }

// GetPendingBytes returns the size of the writes that are queued or proposed on this node.
func (m *Manager) GetPendingBytes() int64 { return m.pendingBytes.Load() }
