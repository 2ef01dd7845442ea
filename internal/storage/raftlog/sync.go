package raftlog

import (
	"fmt"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	// maxDeferredBytes bounds the batches that wait for another batch's fsync.
	maxDeferredBytes = 256 << 10
	// maxIdleBufferBytes bounds the frame buffers kept for reuse.
	maxIdleBufferBytes = 16 << 20
)

// pendingFrame collects the batches for one fsync.
type pendingFrame struct {
	position int64
	// buffer is empty, or holds space for the frame header and then the records.
	buffer    []byte
	callbacks []func(error)
}

func (frame *pendingFrame) getEndPosition() int64 { return frame.position + int64(len(frame.buffer)) }

// syncPending is for a holder of maintenanceMutex, and leaves the repair of any damage to syncAndRepair.
func (log *Log) syncPending() error {
	_, err := log.syncFrame()
	return err
}

// syncAndRepair returns once the callbacks of all earlier batches have run.
func (log *Log) syncAndRepair() error {
	for {
		if needsRepair, err := log.syncFrame(); !needsRepair {
			return err
		}
		log.repairRecordedDamage()
	}
}

// syncFrame writes the pending frame and runs its callbacks. If needsRepair, it leaves
// them to the next frame. After a failure it never writes again: the kernel may have
// dropped the dirty pages, so a later successful fsync would prove nothing.
func (log *Log) syncFrame() (needsRepair bool, _ error) {
	log.syncMutex.Lock()
	defer log.syncMutex.Unlock()
	log.mutex.Lock()
	log.appendStructureChecksumLocked()
	frame, err := log.pending, log.failure
	log.pending = log.idleFrame
	log.pending.position = frame.getEndPosition()
	needsWrite := err == nil && len(frame.buffer) > 0
	var file *logFile
	var sealed bool
	if needsWrite {
		file, sealed = log.assignFileLocked(&frame)
	}
	log.mutex.Unlock()

	if needsWrite {
		if err = log.writeInspectedFrame(&frame, file, sealed); err != nil {
			err = log.recordFailure(err)
		}
	}
	log.mutex.Lock()
	if needsRepair = err == nil && len(log.damages) > 0; needsRepair {
		log.pending.callbacks, frame.callbacks = slices.Concat(frame.callbacks, log.pending.callbacks), nil
	}
	log.mutex.Unlock()
	for _, done := range frame.callbacks {
		done(err)
	}
	if needsWrite && err == nil && file.indexBuilder != nil &&
		file.indexBuilder.addFrame(log.lastFrame.header, log.lastFrame.offset, frame.buffer[frameHeaderBytes:]) != nil {
		file.indexBuilder = nil // takeIndex then reads the file, and reports the damage.
	}

	clear(frame.callbacks)
	log.idleFrame = pendingFrame{callbacks: frame.callbacks[:0]}
	if cap(frame.buffer) <= maxIdleBufferBytes {
		log.idleFrame.buffer = frame.buffer[:0]
	}
	return needsRepair, err
}

// assignFileLocked returns the file for frame, and switches to the next file if
// frame fills this one. If the next file is not ready, the active file grows
// beyond its capacity, so a sync never waits for file creation.
func (log *Log) assignFileLocked(frame *pendingFrame) (file *logFile, sealed bool) {
	file = log.files[len(log.files)-1]
	log.activeFrameCount++
	if log.nextFile == nil {
		if log.needsNextFileLocked() {
			wait.Notify(log.maintenanceSignal)
		}
		return file, false
	}
	// The first frame never seals: a checkpoint larger than a file would otherwise
	// cause endless rotation.
	if log.activeFrameCount == 1 || !file.isRetired && file.getOffset(frame.getEndPosition()) < file.capacity {
		return file, false
	}
	log.activateFileLocked(log.nextFile)
	log.nextFile = nil
	wait.Notify(log.maintenanceSignal)
	return file, true
}

// activateFileLocked directs the pending frame, which must be empty, to a new
// file. The frame starts with a checkpoint of everything except the entries, so
// recovery can start from any file.
func (log *Log) activateFileLocked(file *logFile) {
	file.startPosition = log.pending.position
	log.files = append(log.files, file)
	log.activeFrameCount = 0
	log.appendRecordLocked(&record{kind: kindNodeMetadata, data: log.nodeMetadata})
	for _, group := range log.groups {
		if group.exists {
			entryCount := group.getLastIndex() - group.baseIndex
			log.appendRecordLocked(&record{kind: kindBounds, group: group.id, index: group.baseIndex, term: group.baseTerm, extra: entryCount})
			log.appendRecordLocked(&record{kind: kindHardState, group: group.id, index: group.commit, term: group.term, extra: group.vote})
			log.appendRecordLocked(&record{kind: kindMetadata, group: group.id, data: group.metadata})
		}
	}
}

func (log *Log) writeFrame(frame *pendingFrame, file *logFile, sealed bool) error {
	header := buildNextHeader(log.lastFrame.header, file.salt, frame.buffer[frameHeaderBytes:], sealed)
	header.encodeTo(frame.buffer)
	offset := file.getOffset(frame.position)
	start := time.Now()
	// The planted bug syncs a sealing frame. Its loss would show as damage, and stop the shards before a client can read them.
	if failpoint.IsActive("acknowledge_before_fsync") && !sealed {
		_ = file.closeAppender()
		_, _ = file.handle.WriteAt(frame.buffer, offset)
		defer func() { go func() { _ = file.handle.SyncData() }() }()
	} else if err := file.appendDurably(frame.buffer, offset, &log.directBuffer); err != nil {
		return fmt.Errorf("write %d bytes to %s at offset %d: %w", len(frame.buffer), log.getPath(file.number, logSuffix), offset, err)
	}
	duration := time.Since(start)
	if log.config.ObserveSync != nil {
		log.config.ObserveSync(duration)
	}
	if sealed {
		_ = file.closeAppender() // Everything is synced.
	}
	log.mutex.Lock()
	log.lastFrame = frameIdentity{lineage: file.lineage, fileNumber: file.number, offset: offset, header: header}
	log.mutex.Unlock()
	if err := log.writeMarker(); err != nil {
		return err
	}

	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.durablePosition = frame.getEndPosition()
	log.stats.SyncCount++
	log.stats.SyncNanoseconds += uint64(duration)
	log.stats.WrittenBytes += uint64(len(frame.buffer))
	// Eviction visits every group, so it advances in steps of an eighth of the cache.
	if log.durablePosition-log.evictedPosition > log.config.CacheBytes {
		log.evictedPosition = log.durablePosition - log.config.CacheBytes*7/8
		for _, group := range log.groups {
			if len(log.damages) == 0 || !group.hasEntryBefore(log.damages[len(log.damages)-1].position) {
				group.evictEntries(log.evictedPosition)
			}
		}
	}
	return nil
}
