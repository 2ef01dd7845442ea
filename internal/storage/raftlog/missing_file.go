package raftlog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An open handle still accepts writes after a cleanup or a rotation of "*.log" has taken its path, and no start would find
// them. So a frame is acknowledged only if its path holds it, and a missing file is written again from its handle.

func getSizeByStat(filesystem vfs.FS, path string) (int64, error) {
	info, err := filesystem.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// checkPath returns an error that wraps ErrDamaged if the path of file names no file of at least endOffset bytes.
func (log *Log) checkPath(file *logFile, endOffset int64) error {
	path := log.getPath(file.number, logSuffix)
	size, err := log.config.GetFileSize(path)
	if err != nil {
		return classifyOpenError(err)
	}
	if size < endOffset {
		return fmt.Errorf("%w: %s has %d bytes, expected at least %d", ErrDamaged, path, size, endOffset)
	}
	return nil
}

// confirmFramePath follows the sync of a frame of file. Recovery needs the successor of a sealed file too. It requires syncMutex.
func (log *Log) confirmFramePath(file *logFile, isSealed bool) error {
	// A copy can have the size of the file without the frame, which may fit into the padding.
	if path := log.getPath(file.number, logSuffix); isOtherFile(path, file.handle) {
		if err := log.replaceFileLocked(file, fmt.Errorf("%w: %s is another file", ErrDamaged, path)); err != nil {
			return err
		}
	}
	err := log.checkPath(file, log.lastFrame.offset+frameHeaderBytes+int64(log.lastFrame.header.length))
	if err == nil && !isSealed {
		return nil
	}
	return log.restoreFilesLocked()
}

// repairMissingFiles calls repair for each file that fails checkPath, with that error.
func (log *Log) repairMissingFiles(repair func(*logFile, error) error) error {
	for file, endOffset := log.findDurableRange(0); file != nil; file, endOffset = log.findDurableRange(file.number + 1) {
		err := log.checkPath(file, endOffset)
		if errors.Is(err, ErrDamaged) {
			err = repair(file, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreFilesLocked requires syncMutex.
func (log *Log) restoreFilesLocked() error { return log.repairMissingFiles(log.replaceFileLocked) }

// RestoreMissingFiles is VerifyFile for each file that was deleted or renamed. It is cheap, and meant to be polled.
func (log *Log) RestoreMissingFiles() error {
	return log.repairMissingFiles(func(file *logFile, _ error) error {
		_, err := log.VerifyFile(file.number)
		return err
	})
}
