package history

import "math"

// Writes can arrive faster than a node flushes or merges them. The shard's leader then admits them at a lower rate, so
// the wait is the client's and no apply blocks. The rate falls exponentially with the backlog, so it settles at
// whatever the disk and the processors sustain, with a backlog of less than twice its limit. A stop at the limit
// would instead refuse all writes for the length of a base merge.
const (
	// maxSlowedBytesPerSecond is the rate for all stores of a node at the limit. It halves rateHalvingCount times up to twice the limit.
	maxSlowedBytesPerSecond = 256 << 20
	rateHalvingCount        = 10
	// minSlowedBytesPerSecond leaves a store its ordinary traffic, also while damage or a full disk blocks its merges.
	minSlowedBytesPerSecond = 256 << 10

	// maxBacklogBatches is the number of batches of unmerged segments from which merges no longer yield to other
	// work. Those segments take three times the disk space of runs, and slow down every long diff.
	maxBacklogBatches = 3
	// regularBatches is the number of batches of unmerged segments that a store has when its merges keep up.
	regularBatches = 2
)

// getSlowedRate returns a store's part of the rate, if it has ownBytes of a backlog of totalBytes.
func getSlowedRate(ownBytes, totalBytes, limitBytes int64) float64 {
	if ownBytes <= 0 || totalBytes <= limitBytes {
		return math.Inf(1)
	}
	nodeRate := maxSlowedBytesPerSecond * math.Exp2(-rateHalvingCount*float64(totalBytes-limitBytes)/float64(limitBytes))
	return max(nodeRate*float64(ownBytes)/float64(totalBytes), minSlowedBytesPerSecond)
}

// GetMergeRateLimit returns the bytes of writes per second that the store's merges sustain. It is infinite unless they are behind.
// It does not block.
func (s *Store) GetMergeRateLimit() float64 {
	e := s.environment
	return e.mergeRate.getRateLimit(s.mergeBacklogBytes.Load(), e.mergeBacklogBytes.Load(), e.policy.maxMergeBacklogBytes, e.storeCount.Load())
}

// GetFlushRateLimit is GetMergeRateLimit for flushes.
func (s *Store) GetFlushRateLimit() float64 {
	e, activeBytes := s.environment, s.view.Load().active.getMemoryBytes()
	return min(
		getSlowedRate(activeBytes, e.unflushedBytes.Load(), e.config.UnflushedBytes*3/2),
		getSlowedRate(activeBytes, activeBytes, e.policy.maxMemtableBytes*3/2),
	)
}

// GetMergeBacklogBytes returns the size of all stores' overdue segments. It does not block.
func (e *Environment) GetMergeBacklogBytes() int64 { return e.mergeBacklogBytes.Load() }

// areFlushesBehind reports whether optional work should leave the disk and the processors to the flushes, for which writes will wait.
func (e *Environment) areFlushesBehind() bool {
	return e.sealedBytes.Load() > e.config.UnflushedBytes/4
}

func (e *Environment) areMergesBehind() bool { return e.mergeBacklogBytes.Load() > 0 }

// throttleWriter bounds the memory of a replica whose flushes are slower than its leader's. It waits for this
// store's running flush at twice the limits of GetFlushRateLimit.
func (s *Store) throttleWriter() {
	if s.runningFlushCount.Load() == 0 {
		return
	}
	if unflushed := s.environment.getUnflushedBudget(); unflushed.usedBytes > 3*unflushed.limitBytes ||
		s.active.getMemoryBytes() > 3*s.environment.policy.maxMemtableBytes {
		<-s.lastFlush.written
	}
}

func (s *Store) listMergeableFiles() []*segmentFile {
	horizonMs, _ := s.getStoredRetention()
	current := s.view.Load()
	return current.listMergeableFiles(&s.environment.policy, s.estimateRetentionMs(current, horizonMs))
}

// hasUrgentMerges reports whether the store's merges must not wait for other work.
func (s *Store) hasUrgentMerges() bool {
	periodMs := int64(s.erasure.periodMs.Load())
	return s.hasMergeBacklog() || periodMs > 0 && s.GetErasureAge().Milliseconds() > periodMs
}

func (s *Store) hasMergeBacklog() bool {
	limits, files := &s.environment.policy, s.listMergeableFiles()
	return len(files) >= maxBacklogBatches*limits.segmentBatchFiles || sumHistoryBytes(files) >= maxBacklogBatches*limits.segmentBatchBytes
}

// measureMergeBacklog returns the size of the segments that merges should have taken already, less the lowest such size
// since the store was opened. The history of format 1 therefore slows no writes while its conversion makes progress.
// It requires Environment.mutex.
func (s *Store) measureMergeBacklog() int64 {
	if s.lastLinkedNumber > 0 {
		return 0
	}
	overdueBytes := int64(sumHistoryBytes(dropNewestBatches(s.listMergeableFiles(), &s.environment.policy, regularBatches)))
	if s.minOverdueBytes == nil || overdueBytes < *s.minOverdueBytes {
		s.minOverdueBytes = new(overdueBytes)
	}
	return overdueBytes - *s.minOverdueBytes
}

// reportMergeBacklog requires Environment.mutex.
func (s *Store) reportMergeBacklog(byteCount int64) {
	s.environment.mergeBacklogBytes.Add(byteCount - s.mergeBacklogBytes.Swap(byteCount))
}
