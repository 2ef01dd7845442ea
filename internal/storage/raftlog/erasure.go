package raftlog

import (
	"errors"
	"fmt"
	"os"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// A file keeps truncated entries until it is released, and a recycled one until they are overwritten. Erasure therefore
// retires every file from time to time, and later has the groups truncate the entries that keep those files.

// Retirement describes the log at the end of RetireFiles. It is immutable.
type Retirement struct {
	// LastIndexes has each group's last index. Truncating up to those releases the retired files that were in use.
	LastIndexes map[GroupID]uint64
	// lastNumber is the last of those files.
	lastNumber uint64
}

// erasureTargets are the arguments of RequestTruncation.
type erasureTargets struct{ matched, forced Retirement }

// ListLastIndexes returns the last index of each group.
func (log *Log) ListLastIndexes() map[GroupID]uint64 {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	indexes := map[GroupID]uint64{}
	for _, group := range log.groups {
		indexes[group.id] = group.getLastIndex()
	}
	return indexes
}

// RetireFiles deletes the free files, seals the active file, and has every present file deleted at its release. The
// successor of the active file may have been recycled before the call, and is then sealed by the next one at the latest.
func (log *Log) RetireFiles() (Retirement, error) {
	log.maintenanceMutex.Lock()
	defer log.maintenanceMutex.Unlock()
	if err := log.GetFailure(); err != nil {
		return Retirement{}, err
	}
	for ; len(log.freeFiles) > 0; log.freeFiles = log.freeFiles[1:] {
		if err := log.config.FS.Remove(log.getPath(log.freeFiles[0].number, freeSuffix)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return Retirement{}, err
		}
	}
	log.mutex.Lock()
	last := log.files[len(log.files)-1]
	for _, file := range log.files {
		file.isRetired = true
	}
	if log.nextFile != nil {
		log.nextFile.isRetired = true
	}
	log.mutex.Unlock()
	for range maxReleaseRoundCount {
		if isSealed, err := log.advanceSealing(last); err != nil {
			return Retirement{}, err
		} else if isSealed {
			wait.Notify(log.maintenanceSignal)
			return Retirement{log.ListLastIndexes(), last.number}, nil
		}
	}
	return Retirement{}, fmt.Errorf("log file %d is still active after %d attempts to seal it", last.number, maxReleaseRoundCount)
}

// advanceSealing writes a frame unless file is sealed. It requires maintenanceMutex.
func (log *Log) advanceSealing(file *logFile) (isSealed bool, err error) {
	log.mutex.Lock()
	active := log.files[len(log.files)-1]
	if isSealed = active.number > file.number; !isSealed {
		active.isRetired = true
		log.appendRecordLocked(&record{kind: kindNodeMetadata, data: log.nodeMetadata})
	}
	log.mutex.Unlock()
	if isSealed {
		return true, nil
	}
	if err := log.prepareNextFile(); err != nil {
		return false, err
	}
	return false, log.syncPending()
}

// RequestTruncation has ListPinningGroups report the entries of matched, and those of forced as PinningGroup.ForcedIndex.
func (log *Log) RequestTruncation(matched, forced Retirement) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.erasure = erasureTargets{matched, forced}
}

// IsReleased reports whether the files that were in use before retirement are gone.
func (log *Log) IsReleased(retirement Retirement) bool {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return len(log.files) == 0 || log.files[0].number > retirement.lastNumber
}

// findErasedIndex returns the last entry of group that retirement covers, or 0. It requires Log.mutex.
func (retirement *Retirement) findErasedIndex(group *Group) uint64 {
	if index := min(retirement.LastIndexes[group.id], group.getLastIndex()); index > group.baseIndex {
		return index
	}
	return 0
}
