package history

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

const (
	maintenanceRetryDelay = 5 * time.Second
	// damageRetryDelay is long, because each attempt may read gigabytes before it meets the damage again.
	damageRetryDelay = 10 * time.Minute
)

// maintenanceState belongs to the goroutine that runs a store's merges and compactions, one at a time.
// While there is none, Environment.mutex guards it.
type maintenanceState struct {
	isRunning atomic.Bool
	// urgencySignal wakes a goroutine that began to wait for a slot before the store's merges were urgent.
	urgencySignal chan struct{}
	// compactedNumber is the base of the last compaction, which may have replaced no file.
	compactedNumber atomic.Uint32
	retryAt         time.Time
	// damageRetryAt has the Unix time until which each kind of merge is skipped. Index 0 is compaction.
	damageRetryAt [mergeKindCount]atomic.Int64
}

// scheduleMaintenance starts background work if any is due, or if a Frozen has delayed the deletion of files.
func (s *Store) scheduleMaintenance(now time.Time) {
	state := &s.maintenance
	if state.isRunning.Load() {
		if s.hasUrgentMerges() {
			wait.Notify(state.urgencySignal)
		}
		return
	}
	if now.Before(state.retryAt) {
		return
	}
	s.viewMutex.Lock()
	hasObsoleteFiles := len(s.obsoleteFiles) > 0
	s.viewMutex.Unlock()
	base, merges := s.listDueWork(s.view.Load())
	if !hasObsoleteFiles && base == nil && len(merges) == 0 && !s.isErasureDue() {
		return
	}
	state.isRunning.Store(true)
	s.background.Go(func() {
		defer state.isRunning.Store(false)
		if err := s.compact(); err != nil && !s.isClosed.Load() {
			s.environment.config.Logger.Warn("a merge or compaction failed", "directory", s.directory, "error", err)
			state.retryAt = time.Now().Add(maintenanceRetryDelay)
		}
	})
}

// compact runs merges and compactions until none is due. It takes a slot for each, so the stores take turns. A merge keeps
// its slot until its segments are compacted, or every store would write its copy before the first had freed any space.
func (s *Store) compact() error {
	for {
		slots, backlogSlots, urgencySignal := s.environment.compactionSlots, s.environment.backlogSlots, s.maintenance.urgencySignal
		if s.hasUrgentMerges() {
			urgencySignal = nil
		} else {
			backlogSlots = nil
		}
		select {
		case slots <- struct{}{}:
		case backlogSlots <- struct{}{}:
			slots = backlogSlots
		case <-urgencySignal:
			continue
		case <-s.closed:
			return ErrClosed
		}
		hasWorked, err := s.runStepsInSlot()
		<-slots
		if !hasWorked || err != nil {
			return err
		}
	}
}

// runStepsInSlot runs one step, and further ones while merged segments are due for compaction, or only the erasure is due.
// After another wait for a slot the next merge could be due, so the store would never record that its erasure had ended.
func (s *Store) runStepsInSlot() (hasWorked bool, err error) {
	for {
		hasWorked, err = s.runMaintenanceStep()
		s.RecordDamage(err)
		err = errors.Join(err, s.deleteObsoleteFiles())
		if !hasWorked || err != nil {
			return hasWorked, err
		}
		current := s.view.Load()
		base, merges := s.listDueWork(current)
		isOnlyErasureDue := base == nil && len(merges) == 0 && s.isErasureDue()
		if base == nil && !isOnlyErasureDue || len(current.runs) == 0 {
			return true, nil
		}
	}
}

// runMaintenanceStep frees the space of merged segments before it merges more, so a migration needs little.
func (s *Store) runMaintenanceStep() (hasWorked bool, err error) {
	current := s.view.Load()
	base, merges := s.listDueWork(current)
	for _, task := range merges {
		if base != nil && len(current.runs) > 0 && task.kind != expireRuns {
			break
		}
		if s.environment.reserveDiskSpace(s.directory, &task) {
			defer s.environment.reservedDiskBytes.Add(-int64(task.outputBytes))
			return true, s.postponeIfDamaged(task.kind, s.runMerge(current, task))
		}
	}
	if base == nil {
		return s.runErasureStep(current)
	}
	if e := s.environment; len(current.runs) == 0 {
		// The output has the live values too. The estimate is an upper bound, so it stops no compaction that runs alone.
		task := merge{isForExpiry: true, outputBytes: min(base.End.estimateBaseBytes(), e.policy.compactedFileBytes)}
		if !e.reserveDiskSpace(s.directory, &task) && !e.reservedDiskBytes.CompareAndSwap(0, int64(task.outputBytes)) {
			return false, nil
		}
		defer e.reservedDiskBytes.Add(-int64(task.outputBytes))
	}
	return true, s.postponeIfDamaged(0, s.compactFiles(current.files[:current.findFileIndex(base.End.Number)+1], false))
}

// listDueWork returns the base of a compaction, or nil, and the merges. It omits the kinds that have
// recently met damage, so the others go on until the store is repaired.
func (s *Store) listDueWork(current *view) (base *segmentFile, merges []merge) {
	now := time.Now().Unix()
	isPostponed := func(task merge) bool { return now < s.maintenance.damageRetryAt[task.kind].Load() }
	if !isPostponed(merge{}) {
		base = s.findDueBase(current)
	}
	return s.selectSpaceSavingWork(current, base, slices.DeleteFunc(s.listDueMerges(current), isPostponed))
}

func (s *Store) postponeIfDamaged(kind mergeKind, err error) error {
	if errors.Is(err, ErrCorrupt) {
		s.maintenance.damageRetryAt[kind].Store(time.Now().Add(damageRetryDelay).Unix())
	}
	return err
}

// A merge must leave a fraction of the disk free, and at most maxDiskMarginBytes. Expiry and merges of segments
// free space, so they may use the reserve at which a node refuses writes, the latter only once it does refuse. The large
// merges of runs may not, or their temporary files would make it refuse.
const (
	expiryMarginDivisor, segmentMarginDivisor, runMarginDivisor = 256, 32, 16
	maxDiskMarginBytes                                          = 5 << 30
)

// EstimateExpiryBytes returns the disk space that expiry may need before it frees any: to flush every
// store, and then to copy the live data of the largest.
func (e *Environment) EstimateExpiryBytes() uint64 {
	return uint64(e.unflushedBytes.Load()) + e.EstimateMaxLiveBytes()
}

// EstimateMaxLiveBytes returns an upper bound of the disk space that the live data of any one store takes.
func (e *Environment) EstimateMaxLiveBytes() (maxLiveBytes uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for store := range e.stores {
		maxLiveBytes = max(maxLiveBytes, store.view.Load().active.estimateBaseBytes())
	}
	return maxLiveBytes
}

// IsBelowDiskReserve measures whether the disk of directory has no Config.GetWritableBytes left.
func (e *Environment) IsBelowDiskReserve(directory string) bool {
	usage, err := e.config.FS.GetDiskUsage(directory)
	return err == nil && e.config.GetWritableBytes(usage) == 0
}

// MeasureAvailableBytes returns the free space on the disk of directory, including the reserve, or 0 if it is unknown.
func (e *Environment) MeasureAvailableBytes(directory string) uint64 {
	usage, _ := e.config.FS.GetDiskUsage(directory)
	return usage.AvailBytes
}

// reserveDiskSpace reports whether the disk can hold the output of task. A merge that ran out of space would
// block the log until it had failed.
func (e *Environment) reserveDiskSpace(directory string, task *merge) bool {
	reservedBytes := uint64(e.reservedDiskBytes.Add(int64(task.outputBytes)))
	usage, err := e.config.FS.GetDiskUsage(directory)
	var marginBytes uint64
	switch {
	case task.isForExpiry:
		marginBytes = min(usage.TotalBytes/expiryMarginDivisor, maxDiskMarginBytes)
	case task.kind == mergeSegments:
		marginBytes = min(usage.TotalBytes/segmentMarginDivisor, maxDiskMarginBytes)
		if writableBytes := e.config.GetWritableBytes(usage); writableBytes > 0 {
			marginBytes = max(marginBytes, usage.AvailBytes-writableBytes)
		}
	default:
		marginBytes = min(usage.TotalBytes/runMarginDivisor, maxDiskMarginBytes) + e.EstimateExpiryBytes()
	}
	// A filesystem in memory reports no usage.
	if err != nil || task.outputBytes == 0 || usage.AvailBytes >= reservedBytes+marginBytes || task.isForExpiry && reservedBytes <= e.config.GetReserveBytes() {
		return true
	}
	e.reservedDiskBytes.Add(-int64(task.outputBytes))
	return false
}

// deleteObsoleteFiles does nothing while a Frozen may be reading them.
func (s *Store) deleteObsoleteFiles() error {
	var files []*segment.File
	s.viewMutex.Lock()
	if s.frozenCount == 0 {
		files, s.obsoleteFiles = s.obsoleteFiles, nil
	}
	s.viewMutex.Unlock()
	return s.deleteFiles(files)
}
