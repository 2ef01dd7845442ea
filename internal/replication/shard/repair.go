package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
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
//
// A new replica, whose history is partial, builds its replacement from a copy of an intact replica's files.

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
	// ListDesiredNodes returns the nodes that should host a shard.
	ListDesiredNodes func(shard uint32) []uint32
	// IsSkippedGeneration reports whether a recovery of shard may have lost the root at generation. It may be nil.
	IsSkippedGeneration func(shard uint32, generation uint64) bool
	// IsRemoteStandby reports whether a node has a standby replica of shard in another site. No repair waits for such a node. It may be nil.
	IsRemoteStandby func(shard, nodeID uint32) bool
	// IsSoleCopy is true if each shard has one replica.
	IsSoleCopy bool
	// BytesPerSecond limits what the repairs of a node read, together.
	BytesPerSecond int64
	// SpanBytes is historysync.Fetcher.SpanBytes.
	SpanBytes int
	// Yield follows each step of a repair, and may delay the next.
	Yield func(ctx context.Context, worked time.Duration)
	// IsDiskLow must measure the disk at each call, since a write that finds it full waits without calling the pacer again.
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
	// restoreCount is the number of running calls of Restore.
	restoreCount atomic.Int32
}

// repairSlot tracks one shard's directory.
type repairSlot struct {
	// reopenedAt belongs to the running repair.
	reopenedAt time.Time
	// formerMembers maps a node ID to the time.Time of its last RecordFormerMember.
	formerMembers sync.Map
	// retirementMutex is held while a store may be added to the retired ones.
	retirementMutex sync.Mutex
	// cancelReplay is set while AbandonReplay applies.
	cancelReplay atomic.Pointer[context.CancelCauseFunc]
	// isPreservingEntries is true during PreserveEntries.
	isPreservingEntries atomic.Bool

	mutex sync.Mutex // Guards the fields below. It is held while a closed store is opened for reading.
	// group is nil before the first Open, and after Destroy.
	group *multiraft.Group
	// isInUse is true while the store is open, opening or closing.
	isInUse bool
	// isRestoring is true during a Restore. No repair runs meanwhile.
	isRestoring bool
	// hasNoRetiredStores is true once that has been seen since the last Open.
	hasNoRetiredStores bool
	// isCleanedUp is true once the replica has been current since its last Open.
	isCleanedUp bool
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
	s.group, s.isInUse, s.isCleanedUp, s.hasNoRetiredStores = group, isInUse, false, false
}

func (s *repairSlot) markUsed() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isInUse = true
}

func (s *repairSlot) markUnused() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isInUse = false
}

// detach ends the repair, and lets none start and no source open before the next Open.
func (s *repairSlot) detach() { s.stopRepairAfter(func() { s.group = nil }) }

// beginRestore ends the repair. The closed store stays a source until its replacement is installed.
func (s *repairSlot) beginRestore() { s.stopRepairAfter(func() { s.isRestoring = true }) }

func (s *repairSlot) endRestore() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRestoring, s.isInUse = false, false
}

// stopRepairAfter calls update under the mutex, and then ends the running repair.
func (s *repairSlot) stopRepairAfter(update func()) {
	s.mutex.Lock()
	stopTask := s.stopTask
	update()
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
	if r.partialSince > 0 {
		return fmt.Sprintf("fetching the history before generation %d", r.partialSince)
	}
	return ""
}

// GetRepairCount returns the number of replicas whose directory a repair has replaced.
func (m *Manager) GetRepairCount() uint64 { return m.repairs.completedCount.Load() }

// OpenSource freezes this node's stores of shard. The caller must close the result.
func (m *Manager) OpenSource(shard uint32) (*historysync.LocalSource, error) {
	source, err := m.openLiveSource(shard)
	retired := m.openRetiredSources(shard)
	if err != nil {
		if len(retired) == 0 {
			return nil, err
		}
		source, retired = retired[0], retired[1:]
	}
	source.Fallbacks = retired
	return source, nil
}

func (m *Manager) openLiveSource(shard uint32) (*historysync.LocalSource, error) {
	if replica := m.GetReplica(shard); replica != nil {
		return replica.openSource(), nil
	}
	if value, found := m.repairs.slots.Load(shard); found {
		slot := value.(*repairSlot)
		slot.mutex.Lock()
		defer slot.mutex.Unlock()
		isDamaged := slot.group != nil && slot.group.GetStatus().IsDamaged && !slot.group.GetStatus().IsDiverged
		if !slot.isInUse && (isDamaged || slot.isPreservingEntries.Load()) {
			return m.openClosedSource(m.getPath(shard, ""))
		}
	}
	return nil, fmt.Errorf("shard %d has no readable store on this node", shard)
}

func (m *Manager) openClosedSource(directory string) (*historysync.LocalSource, error) {
	frozen, err := m.config.History.OpenFrozen(directory)
	if err != nil {
		return nil, err
	}
	partialSince, err := m.readPartialSince(directory, frozen)
	if err != nil {
		frozen.Close()
		return nil, err
	}
	return &historysync.LocalSource{Frozen: frozen, PartialSince: partialSince, IsDamaged: true, ReadIdempotencyKeys: m.newKeysReader(frozen, directory)}, nil
}

func (r *Replica) openSource() *historysync.LocalSource {
	frozen := r.store.Freeze()
	return &historysync.LocalSource{
		Frozen: frozen, PartialSince: r.partialSince, IsDamaged: r.store.GetDamage() != nil,
		ReadIdempotencyKeys: r.manager.newKeysReader(frozen, r.manager.getPath(r.shard, "")),
	}
}

func listMemberNodes(group raftGroup) []uint32 {
	members := group.GetMembers()
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(members.Voters, members.Learners))))
}

// isSource reports whether a fetcher may read the replica of shard on a node.
func (m *Manager) isSource(shard, nodeID uint32) bool {
	config := &m.repairs.config
	return nodeID != config.NodeID && (config.IsRemoteStandby == nil || !config.IsRemoteStandby(shard, nodeID))
}

func (m *Manager) isOnlySource(shard uint32, group raftGroup) bool {
	return !slices.ContainsFunc(listMemberNodes(group), func(nodeID uint32) bool { return m.isSource(shard, nodeID) })
}

// newFetcher returns a fetcher that reads the replicas of shard on other nodes, in random order.
func (m *Manager) newFetcher(shard uint32, nodeIDs []uint32) *historysync.Fetcher {
	fetcher := &historysync.Fetcher{SpanBytes: m.repairs.config.SpanBytes}
	for _, index := range rand.Perm(len(nodeIDs)) {
		if m.isSource(shard, nodeIDs[index]) {
			fetcher.Peers = append(fetcher.Peers, m.repairs.config.NewPeerSource(nodeIDs[index], shard))
		}
	}
	return fetcher
}

func (r *repairs) limitRate(ctx context.Context, byteCount int) error {
	return r.limiter.WaitN(ctx, min(byteCount, r.limiter.Burst()))
}

// These bound the CPU time of a page. The rest of its duration is a wait for the peer, which is no reason to yield.
const maxWorkPerPage, maxWorkPerByte = time.Millisecond, 100 * time.Nanosecond

// newPacer returns a function that delays a repair to the rate limit and to the node's load, and ends it before it fills the disk.
func (m *Manager) newPacer() func(ctx context.Context, byteCount int) error {
	repairs, resumedAt := &m.repairs, time.Now()
	return func(ctx context.Context, byteCount int) error {
		if repairs.config.IsDiskLow() {
			return errDiskLow
		}
		repairs.config.Yield(ctx, min(time.Since(resumedAt), maxWorkPerPage+time.Duration(byteCount)*maxWorkPerByte))
		err := repairs.limitRate(ctx, byteCount)
		resumedAt = time.Now()
		return err
	}
}

// StartRepairs must precede the first Open. It repairs replicas in the background until stop is called.
func (m *Manager) StartRepairs(config RepairConfig) (stop func()) {
	const burstBytes = 4 << 20
	m.repairs.config, m.repairs.limiter = config, rate.NewLimiter(rate.Limit(config.BytesPerSecond), burstBytes)
	m.idempotency.StoresRunsTwice, m.idempotency.IsDiskLow = config.IsSoleCopy, config.IsDiskLow
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	permits := semaphore.NewWeighted(maxConcurrentRepairs)
	tasks.Go(func() {
		for wait.Sleep(ctx, repairPollInterval) {
			for shard, value := range m.repairs.slots.Range {
				m.startRepairIfNeeded(ctx, shard.(uint32), value.(*repairSlot), &tasks, permits)
			}
		}
	})
	tasks.Go(func() { m.releaseRetiredStoresUntilStopped(ctx) })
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

func (m *Manager) startRepairIfNeeded(ctx context.Context, shard uint32, slot *repairSlot, tasks *sync.WaitGroup, permits *semaphore.Weighted) {
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	group := slot.group
	if slot.isRestoring {
		return
	}
	m.releaseRetiredStoresIfComplete(shard, slot)
	// A replica that has caught up from the log after all will not continue an interrupted snapshot.
	if group != nil && !slot.isCleanedUp && !group.GetStatus().ConfirmedAt.IsZero() {
		slot.isCleanedUp = m.removeDirectory(shard, fetchSuffix) == nil &&
			(m.needsRepair(group) || slot.stopTask != nil || m.removeDirectory(shard, copySuffix) == nil)
	}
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
		m.repairUntilDone(ctx, &repairTask{manager: m, shard: shard, group: group, permitCount: 1}, permits)
		slot.mutex.Lock()
		defer slot.mutex.Unlock()
		slot.stopTask = nil
	})
}

func (m *Manager) repairUntilDone(ctx context.Context, task *repairTask, permits *semaphore.Weighted) {
	logger := m.repairs.config.Logger.With("shard", task.shard)
	for failureCount := 1; ; failureCount++ {
		isIntact, err := task.reopenIfHistoryIntact(ctx)
		if err == nil && isIntact {
			logger.Info("opening the replica again, since its history is intact")
			return
		}
		if err == nil {
			err = task.run(ctx, permits)
		}
		if err == nil {
			m.repairs.completedCount.Add(1)
			logger.Info("the replica has all history again")
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		logger.Warn("the repair of the replica has failed, and will be repeated", "error", err)
		// Repairs that fill the disk together also fail together, so each of them then runs alone.
		if errors.Is(err, errDiskLow) {
			task.permitCount = maxConcurrentRepairs
		}
		if errors.Is(err, errDiskLow) || errors.Is(err, historysync.ErrRootMismatch) || errors.Is(err, history.ErrCorrupt) {
			// The next attempt reports a lasting failure.
			_ = errors.Join(m.resetDirectory(task.shard, repairSuffix), m.removeDirectory(task.shard, copySuffix))
		}
		if !wait.Sleep(ctx, wait.GetBackoff(failureCount, repairPollInterval, maxRepairRetryDelay)) {
			return
		}
	}
}

func (s *repairSlot) getGroup() *multiraft.Group {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.group
}

// getStatus returns the zero status without a group.
func (s *repairSlot) getStatus() multiraft.Status {
	group := s.getGroup()
	if group == nil {
		return multiraft.Status{}
	}
	return group.GetStatus()
}
