package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/directio"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// Log is an open write-ahead log. It is safe for concurrent use.
//
// Lock order: maintenanceMutex, syncMutex, handleMutex, readMutex, mutex, Group.mutex. The
// last two are never held during I/O or callbacks.
type Log struct {
	config        Config
	diskState     DiskState
	directoryLock io.Closer

	syncSignal        chan struct{}
	maintenanceSignal chan struct{}
	stopSignal        chan struct{}
	workers           sync.WaitGroup
	closeOnce         sync.Once

	// maintenanceMutex serialises the creation and release of files.
	maintenanceMutex sync.Mutex
	freeFiles        []freeFile
	indexedNumber    uint64 // of the last file that needs no new index

	// syncMutex serialises frames and their callbacks.
	syncMutex     sync.Mutex
	lastFrame     frameIdentity // changes under mutex too
	marker        vfs.File
	markerEnabled bool
	// isMarkerSuspended is true while a later run could not find the marker to erase it.
	isMarkerSuspended bool
	markerBuffer      [markerBytes]byte
	directBuffer      directio.Buffer
	idleFrame         pendingFrame // storage for the next pending frame

	// markerRecordMutex serialises the writes of markerRecord.
	markerRecordMutex sync.Mutex

	// handleMutex keeps the replacement of a file from overlapping with its indexing or release.
	handleMutex sync.Mutex

	// readMutex is read-locked during entry reads, and locked to close a file.
	readMutex sync.RWMutex

	mutex        sync.Mutex
	failure      error // permanent
	closed       bool
	groups       []*Group // sorted by id
	groupsByID   map[GroupID]*Group
	nodeMetadata []byte
	markerRecord markerRecord
	// files is never empty while the log is open. The last is the active file.
	files    []*logFile
	nextFile *logFile // durable and empty; nil until prepared
	// activeFrameCount counts the frames in the active file.
	activeFrameCount int64
	pending          pendingFrame
	durablePosition  int64
	evictedPosition  int64
	stats            Stats
	erasure          erasureTargets
	// damages wait for their repair. No callback reports success while there is one.
	damages []pathDamage
	// inspectedFrame is lastFrame at the last call of inspectRecentFrames.
	inspectedFrame frameIdentity
}

// GetDiskState returns the state determined by Open.
func (log *Log) GetDiskState() DiskState { return log.diskState }

// GetGroup returns the handle of a group, which stays valid across removal and
// re-creation. A group without records has no entries and FirstIndex 1.
func (log *Log) GetGroup(id GroupID) *Group {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.getGroupLocked(id)
}

func (log *Log) getGroupLocked(id GroupID) *Group {
	group := log.groupsByID[id]
	if group == nil {
		group = &Group{log: log, id: id}
		index, _ := slices.BinarySearchFunc(log.groups, id, func(group *Group, id GroupID) int { return cmp.Compare(group.id, id) })
		log.groups, log.groupsByID[id] = slices.Insert(log.groups, index, group), group
	}
	return group
}

// ListGroups returns the groups that have records and were not removed, in order.
func (log *Log) ListGroups() []GroupID {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	var ids []GroupID
	for _, group := range log.groups {
		if group.exists {
			ids = append(ids, group.id)
		}
	}
	return ids
}

// GetNodeMetadata returns the node-wide metadata, which the caller must not modify.
func (log *Log) GetNodeMetadata() []byte {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.nodeMetadata
}

// Append applies batch and empties it, without blocking on I/O. It calls done
// exactly once, never from within Append: with nil after the batch and all
// earlier ones are durable and the sync marker has advanced, or else with the
// log's permanent failure. Callbacks run in Append order on the goroutine that
// syncs; they must return promptly, and must not call Write, Sync or Close.
//
// If done is nil, the batch causes no fsync of its own and becomes durable with
// the next. That suits a hard state in which only the commit index changed.
//
// A batch that violates a precondition of its methods fails the log. The caller
// bounds the bytes in flight, through Raft's flow control and Stats.PendingBytes.
func (log *Log) Append(batch *Batch, done func(error)) {
	log.mutex.Lock()
	closed := log.closed
	if !closed {
		log.appendLocked(batch)
		if done != nil {
			log.pending.callbacks = append(log.pending.callbacks, done)
		}
	}
	needsSync := done != nil || len(log.pending.buffer) > maxDeferredBytes
	log.mutex.Unlock()
	batch.clearRecords()

	if closed && done != nil {
		go done(ErrClosed)
	} else if needsSync {
		wait.Notify(log.syncSignal)
	}
}

// appendLocked shows a group's readers each run of its records as one change. A
// rewrite relies on that, since its first entry discards all the others.
func (log *Log) appendLocked(batch *Batch) {
	for records := batch.records; len(records) > 0; {
		first, count := &records[0], 1
		if first.kind == kindNodeMetadata {
			log.appendRunLocked(records[:count])
		} else {
			for count < len(records) && records[count].group == first.group {
				count++
			}
			group := log.getGroupLocked(first.group)
			group.mutex.Lock()
			log.appendRunLocked(records[:count])
			group.mutex.Unlock()
		}
		records = records[count:]
	}
}

func (log *Log) appendRunLocked(records []record) {
	pending := &log.pending
	for i := 0; i < len(records) && log.failure == nil; i++ {
		change := &records[i]
		var err error
		if change.kind == kindEntry {
			log.appendRecordLocked(change)
			err = log.applyRecord(change, pending.getEndPosition()-int64(len(change.data)))
		} else {
			// Applying completes a truncation record, so it precedes encoding.
			err = log.applyRecord(change, 0)
			log.appendRecordLocked(change)
		}
		if err != nil {
			log.failure = fmt.Errorf("invalid write-ahead log batch: %w", err)
		}
	}
}

func (log *Log) appendRecordLocked(change *record) {
	pending := &log.pending
	if len(pending.buffer) == 0 {
		pending.buffer = append(pending.buffer, make([]byte, frameHeaderBytes)...)
	}
	pending.buffer = appendRecord(pending.buffer, change)
}

func (log *Log) applyRecord(change *record, dataPosition int64) error {
	if change.kind == kindNodeMetadata {
		log.nodeMetadata = change.data
		return nil
	}
	if change.kind == kindTruncate || change.kind == kindReset || change.kind == kindRemove {
		wait.Notify(log.maintenanceSignal)
	}
	if err := log.getGroupLocked(change.group).applyRecord(change, dataPosition); err != nil {
		return fmt.Errorf("group %d: %w", change.group, err)
	}
	return nil
}

// Write is a synchronous Append. It also works with ManualSync.
func (log *Log) Write(batch *Batch) error {
	log.Append(batch, nil)
	return log.Sync()
}

// Sync makes all earlier batches durable and runs their callbacks. With
// ManualSync it then creates and releases files as necessary.
func (log *Log) Sync() error {
	if err := log.syncAndRepair(); err != nil || !log.config.ManualSync {
		return err
	}
	log.maintainFiles()
	return log.GetFailure()
}

// GetFailure returns the log's permanent failure, or nil.
func (log *Log) GetFailure() error {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.failure
}

// recordFailure fails the log, unless it failed earlier, and returns err.
func (log *Log) recordFailure(err error) error {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.failure == nil {
		log.failure = err
	}
	return err
}

// Stats returns the current counters and gauges.
func (log *Log) Stats() Stats {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	stats := log.stats
	stats.PendingBytes = log.pending.getEndPosition() - log.durablePosition
	stats.FileCount = len(log.files)
	if stats.FileCount > 0 {
		stats.RetainedBytes = log.getRetainedBytesLocked()
	}
	return stats
}

// Close syncs the pending batches and releases the directory. It returns the
// log's permanent failure, if any; later calls return nil.
func (log *Log) Close() (err error) {
	log.closeOnce.Do(func() {
		close(log.stopSignal)
		log.workers.Wait()
		log.mutex.Lock()
		log.closed = true
		log.mutex.Unlock()
		err = errors.Join(log.inspectPaths(nil), log.syncAndRepair())
		if err == nil && log.Stats().SyncCount > 0 {
			// A frame that changes nothing proves that the one before it was synced,
			// even if the marker is lost.
			log.mutex.Lock()
			log.appendRecordLocked(&record{kind: kindNodeMetadata, data: log.nodeMetadata})
			log.mutex.Unlock()
			err = log.syncAndRepair()
		}

		log.maintenanceMutex.Lock()
		defer log.maintenanceMutex.Unlock()
		log.syncMutex.Lock()
		defer log.syncMutex.Unlock()
		_ = log.recordFailure(ErrClosed)
		err = errors.Join(err, log.closeFiles())
	})
	return err
}

func (log *Log) closeFiles() error {
	log.readMutex.Lock()
	defer log.readMutex.Unlock()
	log.mutex.Lock()
	files := log.files
	if log.nextFile != nil {
		files = append(files, log.nextFile)
	}
	log.files, log.nextFile = nil, nil
	log.mutex.Unlock()

	var err error
	for _, file := range files {
		err = errors.Join(err, file.close())
	}
	if log.marker != nil {
		err = errors.Join(err, log.marker.Close())
	}
	return errors.Join(err, log.directoryLock.Close())
}

// runWorker calls work after each signal, until Close.
func (log *Log) runWorker(signal chan struct{}, work func()) {
	for {
		select {
		case <-signal:
			work()
		case <-log.stopSignal:
			return
		}
	}
}
