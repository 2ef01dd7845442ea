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
)

// diskQueue admits operations in the order of their arrival.
type diskQueue struct {
	slots *semaphore.Weighted
	// minSyncNanoseconds is 1 + the shortest sync of a file so far, or 0 before the first.
	minSyncNanoseconds atomic.Int64
}

func newDiskQueue() *diskQueue { return &diskQueue{slots: semaphore.NewWeighted(maxSyncCount)} }

func (q *diskQueue) runWeighted(weight int64, operation func() error) error {
	_ = q.slots.Acquire(context.Background(), weight) // Only the context can fail it.
	defer q.slots.Release(weight)
	return operation()
}

// runOperation runs a sync or a deletion.
func (q *diskQueue) runOperation(operation func() error) error {
	weight := int64(1)
	if minNanoseconds := q.minSyncNanoseconds.Load(); minNanoseconds > 0 {
		weight = min(max(writebackWeight*int64(fastSyncDuration)/minNanoseconds, 1), writebackWeight)
	}
	return q.runWeighted(weight, operation)
}

func (q *diskQueue) syncFile(file vfs.File) error {
	return q.runOperation(func() error {
		startedAt := time.Now()
		err := file.SyncData()
		// A concurrent update may be lost, which the next one corrects.
		if actual, previous := int64(time.Since(startedAt))+1, q.minSyncNanoseconds.Load(); err == nil && (previous == 0 || actual < previous) {
			q.minSyncNanoseconds.Store(actual)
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
	writtenBytes, flushedBytes int64
}

func (e *Environment) createWritebackFile(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	handle, err := e.config.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return &writebackFile{File: handle, queue: e.diskQueue}, nil
}

func (f *writebackFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.writtenBytes += int64(count)
	for err == nil && f.writtenBytes-f.flushedBytes >= writebackBytes {
		f.flushedBytes += writebackBytes
		err = f.queue.runWeighted(writebackWeight, f.writeBack)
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
