package raftlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/directio"
	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
)

// replacementFileName is the temporary name of a file that replaces a damaged one.
const replacementFileName = "replacement.tmp"

// VerifyFile checks the durable frames of the first file with a number of at least minNumber, as a start after a reboot
// would read them, and returns that number, or 0 if there is no such file.
//
// A file that is deleted, or damaged on the device, may still be intact through its open handle, and is then written
// again. Otherwise the file is released if its live entries are intact. Other damage fails the log, so that it is
// found while the other replicas are intact.
func (log *Log) VerifyFile(minNumber uint64) (number uint64, err error) {
	log.readMutex.RLock()
	file, endOffset := log.findDurableRange(minNumber)
	if file == nil {
		log.readMutex.RUnlock()
		return 0, nil
	}
	damage := log.verifyStoredFile(file, endOffset)
	log.readMutex.RUnlock()
	if !errors.Is(damage, ErrDamaged) {
		return file.number, damage
	}

	log.maintenanceMutex.Lock()
	defer log.maintenanceMutex.Unlock()
	return file.number, log.repairFileLocked(file, damage)
}

// repairFileLocked writes file again from its handle, or else releases it, unless it is released already. It requires maintenanceMutex.
func (log *Log) repairFileLocked(file *logFile, damage error) error {
	log.syncMutex.Lock()
	err := log.replaceFileLocked(file, damage)
	log.syncMutex.Unlock()
	if errors.Is(err, ErrDamaged) && log.GetFailure() == nil {
		if releaseErr := log.releaseDamagedFile(file); releaseErr != nil {
			return log.recordFailure(fmt.Errorf("file %d: %w", file.number, errors.Join(err, releaseErr, log.removeIndex(file.number))))
		}
		log.warnOfReplacement(file, damage)
		err = nil
	}
	return err
}

func (log *Log) warnOfReplacement(file *logFile, damage error) {
	log.config.Logger.Warn("replaced a damaged or deleted log file with an intact copy", "path", log.getPath(file.number, logSuffix), "error", damage)
}

// findDurableRange returns the first file with a number of at least minNumber, or nil, and the end of its durable frames.
func (log *Log) findDurableRange(minNumber uint64) (file *logFile, endOffset int64) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	index := slices.IndexFunc(log.files, func(file *logFile) bool { return file.number >= minNumber })
	if index < 0 {
		if log.nextFile != nil && log.nextFile.number >= minNumber {
			return log.nextFile, fileHeaderBytes
		}
		return nil, 0
	}
	endPosition := log.durablePosition
	if index+1 < len(log.files) {
		endPosition = min(endPosition, log.files[index+1].startPosition)
	}
	return log.files[index], log.files[index].getOffset(endPosition)
}

// classifyOpenError is classifyReadError for a path that must exist.
func classifyOpenError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return classifyReadError(err)
}

// verifyStoredFile reads by path and past the page cache.
func (log *Log) verifyStoredFile(file *logFile, endOffset int64) error {
	handle, err := directio.FS{FS: log.config.FS}.Open(log.getPath(file.number, logSuffix))
	if err != nil {
		return classifyOpenError(err)
	}
	defer handle.Close()
	return verifyFrames(file, handle, endOffset)
}

// replaceFileLocked copies the open handle of file to a new file at its path, which has damage. It requires syncMutex.
func (log *Log) replaceFileLocked(file *logFile, damage error) error {
	log.handleMutex.Lock()
	defer log.handleMutex.Unlock()
	current, endOffset := log.findDurableRange(file.number)
	if err := log.GetFailure(); err != nil || current != file {
		return err
	}
	filesystem := log.config.FS
	replacementPath := filesystem.PathJoin(log.config.Directory, replacementFileName)
	replacement, err := log.copyFile(file, endOffset, replacementPath)
	if err != nil {
		return fmt.Errorf("copy log file %d: %w", file.number, err)
	}

	log.readMutex.Lock()
	formerHandle := file.handle
	file.handle = replacement
	log.readMutex.Unlock()
	err = errors.Join(filesystem.Rename(replacementPath, log.getPath(file.number, logSuffix)), fsync.SyncDirectory(filesystem, log.config.Directory), formerHandle.Close(), file.closeAppender())
	if err != nil {
		return log.recordFailure(fmt.Errorf("replace log file %d: %w", file.number, err))
	}
	file.inode.Store(getInode(replacement))
	log.warnOfReplacement(file, damage)
	return nil
}

// copyFile returns a verified, durable copy of file at path.
func (log *Log) copyFile(file *logFile, endOffset int64, path string) (vfs.File, error) {
	replacement, err := log.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, classifyOpenError(err)
	}
	_, err = io.Copy(replacement, io.NewSectionReader(file.handle, 0, endOffset))
	err = classifyReadError(err)
	if err == nil {
		err = errors.Join(verifyFrames(file, replacement, endOffset), replacement.SyncData())
	}
	if err != nil {
		return nil, errors.Join(err, replacement.Close(), log.config.FS.Remove(path))
	}
	return replacement, nil
}

// verifyFrames checks that handle holds the header of file, and its frames up to endOffset.
func verifyFrames(file *logFile, handle vfs.File, endOffset int64) error {
	var window fileWindow
	if err := window.selectFile(handle); err != nil {
		return err
	}
	stored := logFile{number: file.number}
	header, err := window.readHeader()
	if err == nil {
		err = stored.decodeHeader(header)
	}
	if err == nil && stored.salt != file.salt {
		err = fmt.Errorf("%w: expected salt %016x, actual %016x", ErrDamaged, file.salt, stored.salt)
	}
	for offset := int64(fileHeaderBytes); err == nil && offset < endOffset; {
		var payload []byte
		_, payload, err = window.readDurableFrame(offset, file.salt)
		offset += frameHeaderBytes + int64(len(payload))
	}
	return err
}
