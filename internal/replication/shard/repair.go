package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// A replica with a damaged file builds a replacement for its directory in the background, from its own intact
// blocks and, where those end, from the other replicas. It serves what it can read meanwhile. A replica whose
// machine has closed, because it cannot apply entries, does the same, and still offers its files to the others.
// The leader usually rebuilds that one sooner, but cannot while no replica is complete.

const (
	repairPollInterval   = 250 * time.Millisecond
	maxRepairRetryDelay  = 30 * time.Second
	maxConcurrentRepairs = 4
)

var errDiskLow = errors.New("the disk has too little free space for a second copy of the shard")

// RepairConfig holds what a Manager needs to read the other replicas.
type RepairConfig struct {
	NodeID uint32
	// NewPeerSource returns the source of another node's replica.
	NewPeerSource func(nodeID, shard uint32) historysync.Source
	// BytesPerSecond limits what the repairs of a node read, together.
	BytesPerSecond int64
	// IsDiskLow must not block.
	IsDiskLow func() bool
	Logger    *slog.Logger
}

// repairs is the part of a Manager that repairs replicas.
type repairs struct {
	config  RepairConfig
	limiter *rate.Limiter
	// slots maps a shard to its *repairSlot.
	slots          sync.Map
	completedCount atomic.Uint64
}

// repairSlot tracks one shard's directory.
type repairSlot struct {
	mutex sync.Mutex // Guards the fields below. It is held while a closed store is opened for reading.
	// group is nil before the first Open, and after Destroy.
	group *multiraft.Group
	// isInUse is true while the store is open, opening or closing.
	isInUse bool
	// stopTask ends the running repair and waits for it. It is nil without one.
	stopTask func()
}

func (m *Manager) getSlot(shard uint32) *repairSlot {
	slot, _ := m.repairs.slots.LoadOrStore(shard, &repairSlot{})
	return slot.(*repairSlot)
}

func (s *repairSlot) setState(group *multiraft.Group, isInUse bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.group, s.isInUse = group, isInUse
}

func (s *repairSlot) markUnused() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isInUse = false
}

// detach ends the repair, and lets none start and no source open before the next Open.
func (s *repairSlot) detach() {
	s.mutex.Lock()
	stopTask := s.stopTask
	s.group = nil
	s.mutex.Unlock()
	if stopTask != nil {
		stopTask()
	}
}

// getHistoryProblem returns "" if the replica has an intact copy of all retained history.
func (r *Replica) getHistoryProblem() string {
	if err := r.store.GetDamage(); err != nil {
		return fmt.Sprintf("repairing a damaged file: %v", err)
	}
	return ""
}

// GetRepairCount returns the number of replicas whose directory a repair has replaced.
func (m *Manager) GetRepairCount() uint64 { return m.repairs.completedCount.Load() }

// OpenSource freezes this node's store of shard. The caller must close the result.
func (m *Manager) OpenSource(shard uint32) (*historysync.LocalSource, error) {
	if replica := m.GetReplica(shard); replica != nil {
		return replica.openSource(), nil
	}
	if value, found := m.repairs.slots.Load(shard); found {
		slot := value.(*repairSlot)
		slot.mutex.Lock()
		defer slot.mutex.Unlock()
		if slot.group != nil && !slot.isInUse && slot.group.GetStatus().IsRepairable {
			frozen, err := m.config.History.OpenFrozen(m.getPath(shard, ""))
			if err != nil {
				return nil, err
			}
			return &historysync.LocalSource{Frozen: frozen, IsDamaged: true}, nil
		}
	}
	return nil, fmt.Errorf("shard %d has no readable store on this node", shard)
}

func (r *Replica) openSource() *historysync.LocalSource {
	return &historysync.LocalSource{Frozen: r.store.Freeze(), IsDamaged: r.store.GetDamage() != nil}
}

// newFetcher returns a fetcher that reads the other members of group.
func (m *Manager) newFetcher(group *multiraft.Group) *historysync.Fetcher {
	members, fetcher := group.GetMembers(), &historysync.Fetcher{}
	for _, nodeID := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(members.Voters, members.Learners)))) {
		if nodeID != m.repairs.config.NodeID {
			fetcher.Peers = append(fetcher.Peers, m.repairs.config.NewPeerSource(nodeID, group.GetID()))
		}
	}
	return fetcher
}

// paceRepair delays a repair to the rate limit, and ends it before it fills the disk.
func (m *Manager) paceRepair(ctx context.Context, byteCount int) error {
	if m.repairs.config.IsDiskLow() {
		return errDiskLow
	}
	return m.repairs.limiter.WaitN(ctx, min(byteCount, m.repairs.limiter.Burst()))
}

// StartRepairs must precede the first Open. It repairs replicas in the background until stop is called.
func (m *Manager) StartRepairs(config RepairConfig) (stop func()) {
	const burstBytes = 4 << 20
	m.repairs.config, m.repairs.limiter = config, rate.NewLimiter(rate.Limit(config.BytesPerSecond), burstBytes)
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	permits := make(chan struct{}, maxConcurrentRepairs)
	tasks.Go(func() {
		for wait.Sleep(ctx, repairPollInterval) {
			for shard, value := range m.repairs.slots.Range {
				m.startRepairIfNeeded(ctx, shard.(uint32), value.(*repairSlot), &tasks, permits)
			}
		}
	})
	return func() {
		cancel()
		tasks.Wait()
	}
}

// needsRepair also reports the replica's problem to its group.
func (m *Manager) needsRepair(group *multiraft.Group) bool {
	replica := m.GetReplica(group.GetID())
	if replica == nil {
		return group.GetStatus().IsRepairable
	}
	problem := replica.getHistoryProblem()
	group.SetHistoryProblem(problem)
	return problem != ""
}

func (m *Manager) startRepairIfNeeded(ctx context.Context, shard uint32, slot *repairSlot, tasks *sync.WaitGroup, permits chan struct{}) {
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	group := slot.group
	if group == nil || !m.needsRepair(group) || slot.stopTask != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	finished := make(chan struct{})
	slot.stopTask = func() {
		cancel()
		<-finished
	}
	tasks.Go(func() {
		defer close(finished)
		defer cancel()
		m.repairUntilDone(ctx, &repairTask{manager: m, shard: shard, group: group}, permits)
		slot.mutex.Lock()
		defer slot.mutex.Unlock()
		slot.stopTask = nil
	})
}

func (m *Manager) repairUntilDone(ctx context.Context, task *repairTask, permits chan struct{}) {
	logger := m.repairs.config.Logger.With("shard", task.shard)
	for failureCount := 1; ; failureCount++ {
		err := task.run(ctx, permits)
		if err == nil {
			m.repairs.completedCount.Add(1)
			logger.Info("repaired the replica")
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		logger.Warn("the repair of the replica has failed, and will be repeated", "error", err)
		if errors.Is(err, errDiskLow) || errors.Is(err, historysync.ErrRootMismatch) || errors.Is(err, history.ErrCorrupt) {
			_ = task.resetDirectory() // The next attempt reports a lasting failure.
		}
		if !wait.Sleep(ctx, wait.GetBackoff(failureCount, repairPollInterval, maxRepairRetryDelay)) {
			return
		}
	}
}
