package raftlog

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	minFileBytes = 256 << 10
	// targetFramesPerFile sizes files by load, without a clock: frames grow with
	// the write rate.
	targetFramesPerFile = 2048
	// The files that wait to be recycled take no more space than maxFreeFileCount of the largest size.
	maxFreeFileCount = 8
	// maxRewriteBytes bounds the entries copied forward to release one file. The
	// copy delays the batches in its frame, so the larger bound applies only once the
	// log exceeds overdueRetentionFactor times Config.RetentionBytes, as during a slow
	// replica rebuild, or on a low disk. A busy log always exceeds RetentionBytes itself, until the
	// flushes of its pinning groups have ended.
	maxRewriteBytes        = 4 << 20
	maxOverdueRewriteBytes = 64 << 20
	overdueRetentionFactor = 3
	// maxRewriteReadCount bounds the evicted entries of a rewrite that is not overdue. Each takes a read of the device, and
	// groups with more are busy, so their next flush releases the file.
	maxRewriteReadCount   = 256
	maintenanceRetryDelay = time.Second
)

// freeFile is a released file that waits to be recycled.
type freeFile struct {
	number uint64
	size   int64
}

// PinningGroup names entries that keep old files on disk.
type PinningGroup struct {
	Group GroupID
	// Index is the lowest truncation index that releases them.
	Index uint64
	// ForcedIndex, unless 0, ends the entries that must be erased although another member may lack them.
	ForcedIndex uint64
}

// getPinningDistance returns a distance between 3/4 of retentionBytes and all of
// it. With equal distances, groups that have flushed together once would do so
// ever after, and delay commits.
func getPinningDistance(group GroupID, retentionBytes int64) int64 {
	const stepCount = 61 // A prime, since a node's group IDs may have a common stride.
	return retentionBytes - retentionBytes/4*int64(group%stepCount)/stepCount
}

// ListPinningGroups returns the groups that have entries more than 3/4 to 1 times
// retentionBytes, depending on the group, before the end of the log. retentionBytes
// is clamped to between a quarter of Config.RetentionBytes and all of it. It adds
// the groups of RequestTruncation. The call is cheap, and meant to be polled.
func (log *Log) ListPinningGroups(retentionBytes int64) []PinningGroup {
	retentionBytes = min(max(retentionBytes, log.config.RetentionBytes/4), log.config.RetentionBytes)
	log.mutex.Lock()
	defer log.mutex.Unlock()
	var pinning []PinningGroup
	for _, group := range log.groups {
		index := log.erasure.matched.findErasedIndex(group)
		if limit := log.durablePosition - getPinningDistance(group.id, retentionBytes); group.hasEntryBefore(limit) {
			index = max(index, group.baseIndex+uint64(countLocationsBefore(group.locations, limit)))
		}
		if index > 0 {
			pinning = append(pinning, PinningGroup{group.id, index, log.erasure.forced.findErasedIndex(group)})
		}
	}
	return pinning
}

func (state *groupState) hasEntryBefore(position int64) bool {
	return len(state.locations) > 0 && state.locations[0].position < position
}

// maintainFiles releases old files and prepares the next. A failure here, such as
// a full disk, loses nothing, so it is retried and does not fail the log.
func (log *Log) maintainFiles() {
	log.maintenanceMutex.Lock()
	defer log.maintenanceMutex.Unlock()
	if log.GetFailure() != nil {
		return
	}
	err := errors.Join(log.releaseFiles(), log.prepareNextFile(), log.writeNextIndex())
	if err == nil {
		return
	}
	log.config.Logger.Warn("write-ahead log maintenance failed", "directory", log.config.Directory, "error", err)
	if !log.config.ManualSync {
		select {
		case <-time.After(maintenanceRetryDelay):
			wait.Notify(log.maintenanceSignal)
		case <-log.stopSignal:
		}
	}
}

func (log *Log) getRetainedBytesLocked() int64 {
	return log.durablePosition - log.files[0].startPosition
}

func (log *Log) needsNextFileLocked() bool {
	active := log.files[len(log.files)-1]
	return log.nextFile == nil && log.activeFrameCount > 0 && (active.isRetired || active.getOffset(log.pending.position) >= active.capacity/2)
}

func (log *Log) prepareNextFile() error {
	log.mutex.Lock()
	needed := log.needsNextFileLocked()
	active := log.files[len(log.files)-1]
	meanFrameBytes := (log.pending.position - active.startPosition) / max(log.activeFrameCount, 1)
	retainedBytes := log.getRetainedBytesLocked()
	log.mutex.Unlock()
	if !needed {
		return nil
	}

	// The capacity changes only when it is off by a factor of two or more, so that
	// released files usually fit.
	capacity := active.capacity
	if target := meanFrameBytes * targetFramesPerFile; target >= 2*capacity {
		capacity *= 4
	} else if target < capacity/4 {
		capacity /= 4
	}
	// Recovery also reads the unused parts of up to three files, so only a long log gets the largest ones.
	capacity = min(capacity, max(retainedBytes/16, log.config.MaxFileBytes/4))
	capacity = min(max(capacity, minFileBytes), log.config.MaxFileBytes)

	freePath, recycled := log.getPath(active.number+1, freeSuffix), false
	for len(log.freeFiles) > 0 && !recycled {
		// The latest, so that a cache below the filesystem sees as few distinct blocks as possible.
		last := len(log.freeFiles) - 1
		free := log.freeFiles[last]
		log.freeFiles = log.freeFiles[:last]
		recycled = free.size >= capacity/2 && free.size <= 2*capacity
		if recycled {
			freePath = log.getPath(free.number, freeSuffix)
		} else if err := log.config.FS.Remove(log.getPath(free.number, freeSuffix)); err != nil {
			return err
		}
	}
	file, err := log.createFile(freePath, active.lineage, active.number+1, capacity)
	if err != nil {
		// After a failed fsync the free file's contents are unknown.
		return fmt.Errorf("create log file %d: %w", active.number+1, errors.Join(err, log.config.FS.RemoveAll(freePath)))
	}

	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.nextFile = file
	if recycled {
		log.stats.RecycledFiles++
	}
	return nil
}

// releaseFiles releases the oldest files that hold no live entry.
func (log *Log) releaseFiles() error {
	for {
		if err := log.rewriteEntries(log.selectRewrites()); err != nil {
			return err
		}
		log.mutex.Lock()
		oldest := log.files[0]
		unused := len(log.files) > 1 && !slices.ContainsFunc(log.groups, func(group *Group) bool {
			// Empty data at the end of a file has the next file's start position.
			return group.hasEntryBefore(log.files[1].startPosition + 1)
		})
		log.mutex.Unlock()
		if !unused {
			return nil
		}
		// The records that made the file unused, and the next file's checkpoint,
		// must be durable first.
		if err := log.syncPending(); err != nil {
			return err
		}
		if err := log.releaseFile(oldest); err != nil {
			// The rename may or may not be durable, so a later release could leave a
			// gap in the file numbers.
			return log.recordFailure(fmt.Errorf("release log file %d: %w", oldest.number, err))
		}
	}
}

func (log *Log) releaseFile(file *logFile) error {
	log.handleMutex.Lock()
	log.readMutex.Lock()
	log.mutex.Lock()
	log.files = slices.Delete(log.files, 0, 1)
	log.mutex.Unlock()
	log.readMutex.Unlock()
	log.handleMutex.Unlock()

	fs, path := log.config.FS, log.getPath(file.number, logSuffix)
	info, err := file.handle.Stat()
	if err := errors.Join(err, file.handle.Close(), log.removeIndex(file.number)); err != nil {
		return err
	}
	// A busy log releases files in bursts, and a new file costs a journal commit in each fsync.
	count := int64(len(log.freeFiles))
	hasSpace := count < maxFreeFileCount || info.Size() > maxPrewriteBytes && (count+1)*info.Size() <= maxFreeFileCount*log.config.MaxFileBytes
	if hasSpace && !file.isRetired {
		err = fs.Rename(path, log.getPath(file.number, freeSuffix))
		if err == nil {
			log.freeFiles = append(log.freeFiles, freeFile{file.number, info.Size()})
		}
	} else {
		err = fs.Remove(path)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return fsync.SyncDirectory(fs, log.config.Directory)
}

// selectRewrites returns the groups that have entries in the oldest file, if
// copying all their entries is cheap compared with the space held. Requiring that
// half of the log is garbage guarantees that rewriting terminates.
func (log *Log) selectRewrites() []*Group {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if len(log.files) < 3 {
		return nil
	}
	var selected []*Group
	var selectedBytes, liveBytes int64
	readCount := 0
	for _, group := range log.groups {
		liveBytes += group.liveBytes
		if group.hasEntryBefore(log.files[1].startPosition + 1) {
			selected = append(selected, group)
			selectedBytes += group.liveBytes
			readCount += len(group.locations) - len(group.cached)
		}
	}
	retainedBytes := log.getRetainedBytesLocked()
	limit := int64(maxRewriteBytes)
	if retainedBytes > overdueRetentionFactor*log.config.RetentionBytes || log.config.IsDiskLow != nil && log.config.IsDiskLow() {
		limit = maxOverdueRewriteBytes
	} else if readCount > maxRewriteReadCount {
		return nil
	}
	if liveBytes > retainedBytes/2 || selectedBytes > min(retainedBytes/16, limit) {
		return nil
	}
	return selected
}

// rewriteEntries appends all entries of groups again, atomically for
// each group. A group that discards entries meanwhile is skipped until the next
// maintenance run.
func (log *Log) rewriteEntries(groups []*Group) error {
	for _, group := range groups {
		group.mutex.Lock()
		version, low, high := group.version, group.baseIndex+1, group.getLastIndex()+1
		group.mutex.Unlock()
		entries, err := group.Entries(low, high, math.MaxUint64)
		if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
			continue
		} else if err != nil {
			return err
		}
		var batch Batch
		batch.AppendEntries(group.id, entries)

		log.mutex.Lock()
		// Writing an entry discards its successors, so the batch must also hold the
		// entries appended during the read.
		appended, uncached, err := group.selectEntries(high, group.getLastIndex()+1, math.MaxUint64)
		if group.version == version && err == nil && len(uncached) == 0 {
			batch.AppendEntries(group.id, appended)
			log.appendLocked(&batch)
			log.stats.RewrittenBytes += uint64(group.liveBytes)
		}
		log.mutex.Unlock()
	}
	return nil
}
