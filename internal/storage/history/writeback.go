package history

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
)

// A sync of the log is several requests in turn, and each waits for whatever the kernel and the disk have queued. So all
// background work of a node shares one diskQueue, for its writes, syncs and deletions. A few operations saturate a disk, whose
// own speed then paces them. More only lengthen the log's wait, also while the flushes are behind.
const (
	writebackBytes    = 256 << 10
	maxWritebackCount = 4
	// A disk whose syncs take long even at best needs more of them at once: maxWritebackCount for each fastSyncDuration.
	fastSyncDuration = 2 * time.Millisecond
	maxSyncCount     = 64
	writebackWeight  = maxSyncCount / maxWritebackCount

	// A disk is saturated while its writes take twice their shortest time and maxQueueingDelay, in the mean of about
	// writeSampleCount. Half as many operations then keep it busy, and the merges queue one write, so the flushes go first.
	maxQueueingDelay = 2 * time.Millisecond
	writeSampleCount = 16
)

// diskQueue admits operations in the order of their arrival. A write of a merge first takes mergeSlots.
type diskQueue struct {
	slots, mergeSlots *semaphore.Weighted
	// While the flushes or the merges are behind, clients wait for them too, so they do not yield to the log.
	areFlushesBehind, areMergesBehind func() bool
	// minSync is the shortest sync of a file so far, and minWrite the shortest write of writebackBytes.
	minSync, minWrite    minDuration
	meanWriteNanoseconds atomic.Int64
	logDelay             logDelayMeter
}

// minDuration holds 1 + the nanoseconds of its shortest sample, or 0 before the first.
type minDuration struct{ atomic.Int64 }

// addSample may lose a concurrent update, which the next one corrects.
func (m *minDuration) addSample(duration time.Duration) {
	if actual, previous := int64(duration)+1, m.Load(); previous == 0 || actual < previous {
		m.Store(actual)
	}
}

func newDiskQueue(areFlushesBehind, areMergesBehind func() bool) *diskQueue {
	return &diskQueue{
		slots: semaphore.NewWeighted(maxSyncCount), mergeSlots: semaphore.NewWeighted(maxWritebackCount),
		areFlushesBehind: areFlushesBehind, areMergesBehind: areMergesBehind,
	}
}

// shouldYieldToLog reports whether the disk is saturated, the log waits behind the queue's operations, and the merges can wait.
func (q *diskQueue) shouldYieldToLog() bool {
	return q.meanWriteNanoseconds.Load() > 2*q.minWrite.Load()+int64(maxQueueingDelay) && q.logDelay.isLogDelayed() && !q.areMergesBehind()
}

func runInSlots(slots *semaphore.Weighted, weight int64, operation func() error) error {
	_ = slots.Acquire(context.Background(), weight) // Only the context can fail it.
	defer slots.Release(weight)
	return operation()
}

func (q *diskQueue) runWeighted(weight int64, operation func() error) error {
	if q.shouldYieldToLog() && !q.areFlushesBehind() {
		weight *= 2
	}
	return runInSlots(q.slots, weight, func() error {
		q.logDelay.addOperations(1)
		defer q.logDelay.addOperations(-1)
		return operation()
	})
}

// runWrite runs a write of writebackBytes.
func (q *diskQueue) runWrite(write func() error) error {
	return q.runWeighted(writebackWeight, func() error {
		startedAt := time.Now()
		err := write()
		if duration := time.Since(startedAt); err == nil {
			q.minWrite.addSample(duration)
			q.meanWriteNanoseconds.Add((int64(duration) - q.meanWriteNanoseconds.Load()) / writeSampleCount)
		}
		return err
	})
}

// runMergeWrite is runWrite for a merge or a compaction.
func (q *diskQueue) runMergeWrite(write func() error) error {
	weight := int64(1)
	if q.shouldYieldToLog() {
		weight = maxWritebackCount
	}
	return runInSlots(q.mergeSlots, weight, func() error { return q.runWrite(write) })
}

// runOperation runs a sync or a deletion.
func (q *diskQueue) runOperation(operation func() error) error {
	weight := int64(1)
	if minNanoseconds := q.minSync.Load(); minNanoseconds > 0 {
		weight = min(max(writebackWeight*int64(fastSyncDuration)/minNanoseconds, 1), writebackWeight)
	}
	return q.runWeighted(weight, operation)
}

func (q *diskQueue) syncFile(file vfs.File) error {
	return q.runOperation(func() error {
		startedAt := time.Now()
		err := file.SyncData()
		if err == nil {
			q.minSync.addSample(time.Since(startedAt))
		}
		return err
	})
}

// The categories with which a store creates its files tell a filesystem what to do when it is full.
const (
	// RequiredCategory is that of flushes and transfers, which must wait for space.
	RequiredCategory = vfs.WriteCategoryUnspecified
	// MergeCategory should fail, so that its partial output and its slot are free for expiry. It is repeated later.
	MergeCategory vfs.DiskWriteCategory = "merge"
	// ExpiryCategory frees more than it takes. It may use Config.GetReserveBytes, and otherwise is like MergeCategory.
	ExpiryCategory vfs.DiskWriteCategory = "expiry"
)

// writebackFile passes its data to the disk as it is written. That makes nothing durable.
type writebackFile struct {
	vfs.File
	queue                      *diskQueue
	isMergeOutput              bool
	writtenBytes, flushedBytes int64
}

func (e *Environment) createWritebackFile(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	handle, err := e.config.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return &writebackFile{File: handle, queue: e.diskQueue, isMergeOutput: category != RequiredCategory}, nil
}

func (f *writebackFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.writtenBytes += int64(count)
	for err == nil && f.writtenBytes-f.flushedBytes >= writebackBytes {
		f.flushedBytes += writebackBytes
		if f.isMergeOutput {
			err = f.queue.runMergeWrite(f.writeBack)
		} else {
			err = f.queue.runWrite(f.writeBack)
		}
	}
	return count, err
}

func (f *writebackFile) writeBack() error {
	isDurable, err := f.SyncTo(f.flushedBytes)
	if err != nil || isDurable {
		return err
	}
	// SyncTo starts the writes, after it has waited for the earlier ones.
	_, err = f.SyncTo(f.flushedBytes)
	return err
}

// Sync omits the file's times.
func (f *writebackFile) Sync() error { return f.queue.syncFile(f.File) }
