package history

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
)

// policy holds the thresholds of flushes, checkpoints, merges and compaction. They affect cost, never results.
type policy struct {
	// A memtable is flushed when it reaches one of these, scaled by a random factor in [0.5, 1).
	maxMemtableBytes int64
	maxMemtableRoots int
	maxMemtableAgeMs uint64

	// While the stores' replay work exceeds maxReplayWork, those above their share flush memtables of minReplayWorkAge.
	maxReplayWork    int64
	minReplayWorkAge time.Duration

	// A flush is a checkpoint when the segments since the last one reach one of these limits, which
	// bound the edges of a diff and the work of a restart, or are checkpointRatio times as large as
	// the dirty nodes. The last two are scaled by such a factor, which is drawn once per checkpoint.
	maxIntervalChanges  uint64
	maxIntervalSegments int
	checkpointRatio     uint64

	// A restart loads the nodes that were modified since the checkpoint, so a tree with minPeriodicDirtyBytes of them
	// also gets one after checkpointPeriod, scaled by the same random factor. A node then replays a few seconds of its
	// writes, whatever the number and size of its trees. The cost per write falls as the rate of writes rises.
	checkpointPeriod      time.Duration
	minPeriodicDirtyBytes int
	// A smaller tree is written nearly whole, so it waits for smallTreePeriod, and for changes to half of its keys, as after a load.
	smallTreePeriod     time.Duration
	minSmallTreeChanges uint64
	// A tree with minPeriodicDeletes has checkpointPeriod, because a snapshot visits each key that was deleted after the last checkpoint.
	minPeriodicDeletes uint64

	// A checkpoint of minNodeFileBytes that needs no steps gets a segment of its own.
	minNodeFileBytes int

	// checkpointStepBytes is the amount of dirty nodes that the writer encodes at once.
	checkpointStepBytes int

	// A small tree gets a flush and a checkpoint once the changes since the last one reach
	// maxChangesPerKey times its keys, so that no diff reads many more changes than a tree has keys.
	// The minimums bound the number of files. All three are scaled by the same random factor.
	maxChangesPerKey, minIntervalChanges, minMemtableAgeMs uint64

	// minCodedBytes is the size of the values from which a segment repays a symbol table.
	minCodedBytes int

	// A page of a snapshot continues in the tree once it has met maxDeletedKeys more than deletedKeysPerLiveKey for each live one.
	maxDeletedKeys int

	// catalogBatchFiles is the number of files that the catalog gains at once.
	catalogBatchFiles int

	// A forward run takes the oldest segments once they reach one of these, varied by up to the fraction segmentBatchSpread.
	segmentBatchFiles  int
	segmentBatchBytes  uint64
	segmentBatchSpread float64
	// maxMergeBacklogBytes is the size of the overdue segments of all stores from which their writes are slowed.
	maxMergeBacklogBytes  int64
	forwardTier, undoTier tierPolicy
	// Forward runs of which maxForwardRuns fill the base wait for the base merge, and skip the copy of forwardTier.
	maxForwardRuns uint64
	// A diff reads the change indexes of up to maxIndexedSegments after the runs, and otherwise compares trees. The indexes
	// are sequential, while a tree diff reads old leaves from all over the files. Only a backlog of merges exceeds it.
	maxIndexedSegments uint32
	// The diffs of a tree of up to maxCachedDiffKeys keys are cached except for their edges. Consumers at different roots share them.
	maxCachedDiffKeys uint64
	// minBaseMergeBytes keeps a small base from producing many small undo runs.
	minBaseMergeBytes uint64
	// The input of a base merge is as large as the base, varied by up to the fraction baseMergeSpread.
	baseMergeSpread float64
	// Merged segments are compacted at maxMergedFiles files, or at nodeGarbageRatio times the size of the tree.
	maxMergedFiles   int
	nodeGarbageRatio uint64

	// maintenanceInterval is the period of the checks for compactions and for memtables to release.
	maintenanceInterval time.Duration
	// durableMemtableLifetime is how long live diffs can read a flushed memtable from memory.
	durableMemtableLifetime time.Duration

	// minGarbageBytes is the least amount worth a compaction, or a flush of an idle store.
	minGarbageBytes uint64
	// compactedFileBytes is the target size of a compaction's output, before compression.
	compactedFileBytes uint64
	// compactionWindowBytes bounds the input of one tree walk, and so its list of live records.
	compactionWindowBytes uint64
}

// tierPolicy merges the oldest inputCount runs of a level once it has maxRunCount.
type tierPolicy struct{ maxRunCount, inputCount int }

var defaultPolicy = policy{
	maxMemtableBytes:        24 << 20,
	maxMemtableRoots:        failpoint.SelectLimit(8192, 24),
	maxMemtableAgeMs:        600_000,
	maxReplayWork:           1 << 19,
	minReplayWorkAge:        6 * time.Second,
	maxIntervalChanges:      1 << 20,
	maxIntervalSegments:     failpoint.SelectLimit(24, 4),
	checkpointRatio:         failpoint.SelectLimit[uint64](12, 1000),
	checkpointPeriod:        12 * time.Second,
	smallTreePeriod:         40 * time.Second,
	minSmallTreeChanges:     8192,
	minPeriodicDirtyBytes:   8 << 20,
	minPeriodicDeletes:      failpoint.SelectLimit[uint64](8192, 256),
	checkpointStepBytes:     failpoint.SelectLimit(4<<20, 8<<10),
	minNodeFileBytes:        failpoint.SelectLimit(256<<10, 2<<10),
	maxChangesPerKey:        4,
	minIntervalChanges:      1024,
	minMemtableAgeMs:        3000,
	minCodedBytes:           failpoint.SelectLimit(64<<10, 1<<10),
	maxDeletedKeys:          failpoint.SelectLimit(256, 2),
	catalogBatchFiles:       8,
	segmentBatchFiles:       failpoint.SelectLimit(24, 2),
	segmentBatchBytes:       32 << 20,
	segmentBatchSpread:      1.0 / 3,
	maxMergeBacklogBytes:    1 << 30,
	forwardTier:             failpoint.SelectLimit(tierPolicy{10, 8}, tierPolicy{3, 2}),
	maxForwardRuns:          failpoint.SelectLimit[uint64](40, 3),
	undoTier:                failpoint.SelectLimit(tierPolicy{16, 6}, tierPolicy{3, 2}),
	maxIndexedSegments:      failpoint.SelectLimit[uint32](96, 4),
	maxCachedDiffKeys:       failpoint.SelectLimit[uint64](4096, 256),
	minBaseMergeBytes:       failpoint.SelectLimit[uint64](32<<20, 16<<10),
	baseMergeSpread:         1.0 / 4,
	maxMergedFiles:          failpoint.SelectLimit(192, 8),
	nodeGarbageRatio:        4,
	maintenanceInterval:     time.Second,
	durableMemtableLifetime: failpoint.SelectLimit(1500*time.Millisecond, 100*time.Millisecond),
	minGarbageBytes:         64 << 10,
	compactedFileBytes:      failpoint.SelectLimit[uint64](32<<20, 1<<20),
	compactionWindowBytes:   failpoint.SelectLimit[uint64](512<<20, 8<<20),
}

// interval accumulates the segments since the last checkpoint, including the active memtable.
type interval struct {
	startedAt                 time.Time
	startMs                   uint64 // the shard clock of the last checkpoint
	segmentCount              int
	changeCount, payloadBytes uint64
	deleteCount               uint64
	garbageBytes              uint64 // change entries and replaced values, which expiry will free
	checkpoint                checkpointProgress
}

// ShouldFlush reports whether a flush is due and none is running.
func (s *Store) ShouldFlush() bool {
	if s.runningFlushCount.Load() > 0 {
		return false
	}
	if s.interval.checkpoint.isFinished || s.hasExpiredGarbage() {
		return true
	}
	active, limits := &s.active, &s.environment.policy
	if len(active.sets) == 0 {
		// Only the steps of a checkpoint fill a memtable without a publish.
		return s.interval.checkpoint.isStarted && (active.getMemoryBytes() >= limits.maxMemtableBytes ||
			active.records.Len() > 0 && s.environment.getUnflushedBudget().isExceeded())
	}
	ageMs := float64(active.ClockMs - active.sets[0].supersededMs)
	return float64(active.getMemoryBytes()) >= active.flushJitter*float64(limits.maxMemtableBytes) ||
		float64(len(active.sets)) >= active.flushJitter*float64(limits.maxMemtableRoots) ||
		ageMs >= active.flushJitter*float64(limits.maxMemtableAgeMs) ||
		ageMs >= active.flushJitter*float64(limits.minMemtableAgeMs) && s.hasManyChangesPerKey() ||
		s.HasExcessReplayWork() || s.isCheckpointDueForErasure() && !s.interval.checkpoint.isStarted ||
		s.exceedsUnflushedShare(active)
}

// NeedsMaintenance reports whether the writer should call AdvanceCheckpoint and ShouldFlush, even without a publish.
func (s *Store) NeedsMaintenance() bool {
	return s.HasPendingCheckpoint() || s.HasExcessReplayWork() || s.NeedsErasureCheckpoint() || s.exceedsUnflushedShare(&s.view.Load().active)
}

// exceedsUnflushedShare reports whether the node's budget needs a flush of active. It may hold for an idle store, since
// GetFlushRateLimit counts that store's memtable against all others.
func (s *Store) exceedsUnflushedShare(active *memtable) bool {
	unflushed := s.environment.getUnflushedBudget()
	// Sealed memtables do not count, or every store would flush until the first flushes had ended.
	unflushed.usedBytes -= s.environment.sealedBytes.Load()
	return unflushed.isExceeded() && float64(active.getMemoryBytes()) >= 2*active.flushJitter*float64(unflushed.shareBytes)
}

func (s *Store) hasManyChangesPerKey() bool {
	limits := &s.environment.policy
	return float64(s.interval.changeCount) >= s.checkpointJitter*float64(max(limits.minIntervalChanges, limits.maxChangesPerKey*s.active.KeyCount))
}

// hasExpiredGarbage reports whether all history has expired and only a checkpoint is missing to
// reclaim it, or an erasure waits for one.
func (s *Store) hasExpiredGarbage() bool {
	return s.interval.garbageBytes >= s.environment.policy.minGarbageBytes && s.active.ClockMs < s.horizonMs.Load() || s.NeedsErasureCheckpoint()
}

// isCheckpointDue requires s.mutex.
func (s *Store) isCheckpointDue() bool {
	limits := &s.environment.policy
	return s.hasManyChangesPerKey() ||
		s.interval.changeCount >= limits.maxIntervalChanges || float64(s.interval.segmentCount) >= s.checkpointJitter*float64(limits.maxIntervalSegments) ||
		float64(s.interval.payloadBytes) >= s.checkpointJitter*float64(limits.checkpointRatio)*float64(s.tree.DirtyBytes()) ||
		s.isPeriodicCheckpointDue() || s.hasLongReplay() || s.isCheckpointDueForErasure()
}

// hasLongReplay reports whether a restart would spend more on the changes since the checkpoint than on loading the whole tree.
// It leaves that to the end of an erasure cycle if one is near.
func (s *Store) hasLongReplay() bool {
	limits := &s.environment.policy
	return s.interval.changeCount >= max(limits.minSmallTreeChanges, s.active.KeyCount/2) &&
		time.Since(s.interval.startedAt).Seconds() >= s.checkpointJitter*limits.smallTreePeriod.Seconds() && !s.environment.areFlushesBehind() &&
		!s.getErasureCycles().hasBoundary(s.active.ClockMs, s.active.ClockMs+uint64(limits.smallTreePeriod.Milliseconds())*3/4)
}

// needsPeriodicCheckpoint requires s.mutex, as does isPeriodicCheckpointDue.
func (s *Store) needsPeriodicCheckpoint() bool {
	limits := &s.environment.policy
	return s.tree.DirtyBytes() >= limits.minPeriodicDirtyBytes || s.interval.deleteCount >= limits.minPeriodicDeletes
}

func (s *Store) isPeriodicCheckpointDue() bool {
	return s.needsPeriodicCheckpoint() && time.Since(s.interval.startedAt).Seconds() >= s.checkpointJitter*s.environment.policy.checkpointPeriod.Seconds()
}
