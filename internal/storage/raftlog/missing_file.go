package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/directio"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// An open handle still accepts writes after a cleanup or a rotation of "*.log" has taken its path or truncated it, and no
// start would find them. So no batch is acknowledged between the detection of such damage and its repair; see repairFileLocked.

// pathDamage is a finding that the path of file does not hold its frames.
type pathDamage struct {
	file  *logFile
	cause error
	// position is Log.durablePosition at the detection. The cache may have the only copy of an earlier entry.
	position int64
}

func getSizeByStat(filesystem vfs.FS, path string) (int64, error) {
	info, err := filesystem.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// recordDamage queues the repair of file if err wraps ErrDamaged, and returns any other error.
func (log *Log) recordDamage(file *logFile, err error) error {
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.damages = append(log.damages, pathDamage{file, err, log.durablePosition})
	wait.Notify(log.syncSignal)
	return nil
}

// checkSize returns an error that wraps ErrDamaged if the path of file names no file of at least endOffset bytes.
func (log *Log) checkSize(file *logFile, endOffset int64) error {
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

// checkPath is checkSize, and also detects a copy. That can have the size of the file without its last frames, which may fit into the padding.
func (log *Log) checkPath(file *logFile, endOffset int64) error {
	if path := log.getPath(file.number, logSuffix); isOtherFile(path, file.inode.Load()) {
		return fmt.Errorf("%w: %s is another file", ErrDamaged, path)
	}
	return log.checkSize(file, endOffset)
}

// inspectPaths records the damage that checkPath finds in any file but excluded.
func (log *Log) inspectPaths(excluded *logFile) error {
	for file, endOffset := log.findDurableRange(0); file != nil; file, endOffset = log.findDurableRange(file.number + 1) {
		if file == excluded {
			continue
		}
		if err := log.recordDamage(file, log.checkPath(file, endOffset)); err != nil {
			return err
		}
	}
	return nil
}

// writeInspectedFrame is writeFrame, and records any damage that would hide frame from a start. It requires syncMutex.
func (log *Log) writeInspectedFrame(frame *pendingFrame, file *logFile, isSealed bool) error {
	damage := log.checkSize(file, file.getOffset(frame.position)) // The write extends a truncated file.
	if err := log.writeFrame(frame, file, isSealed); err != nil {
		return err
	}
	if damage == nil {
		damage = log.checkPath(file, file.getOffset(frame.getEndPosition()))
	}
	if damage == nil && !isSealed {
		return nil
	}
	// Recovery needs the successor of a sealed file too, and a program that has changed one file may have changed all.
	return errors.Join(log.recordDamage(file, damage), log.inspectPaths(file))
}

// checkFrameHeader reads the header of frame by path and past the page cache.
func (log *Log) checkFrameHeader(frame frameIdentity) error {
	path := log.getPath(frame.fileNumber, logSuffix)
	handle, err := directio.FS{FS: log.config.FS}.Open(path)
	if err != nil {
		return classifyOpenError(err)
	}
	defer handle.Close()
	expected, actual := make([]byte, frameHeaderBytes), make([]byte, frameHeaderBytes)
	frame.header.encodeTo(expected)
	if _, err := handle.ReadAt(actual, frame.offset); err != nil && !errors.Is(err, io.EOF) {
		return classifyReadError(err)
	}
	if !bytes.Equal(expected, actual) {
		return fmt.Errorf("%w: %s lacks frame %d at offset %d", ErrDamaged, path, frame.header.sequence, frame.offset)
	}
	return nil
}

// inspectRecentFrames records damage that leaves a file's size and inode, such as an older copy that was written into it. It
// checks the last frame, and that of the previous call, because the frames after the damage are intact.
func (log *Log) inspectRecentFrames() error {
	log.mutex.Lock()
	frames := []frameIdentity{log.lastFrame}
	if log.inspectedFrame != log.lastFrame {
		frames = append(frames, log.inspectedFrame)
	}
	log.inspectedFrame = log.lastFrame
	log.mutex.Unlock()
	for _, frame := range frames {
		if file, _ := log.findDurableRange(frame.fileNumber); file != nil && file.number == frame.fileNumber {
			if err := log.recordDamage(file, log.checkFrameHeader(frame)); err != nil {
				return err
			}
		}
	}
	return nil
}

// getFirstDamage returns the oldest damage that is not repaired yet.
func (log *Log) getFirstDamage() (damage pathDamage, found bool) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if len(log.damages) == 0 {
		return pathDamage{}, false
	}
	return log.damages[0], true
}

// repairRecordedDamage empties Log.damages, or fails the log.
func (log *Log) repairRecordedDamage() {
	log.maintenanceMutex.Lock()
	defer log.maintenanceMutex.Unlock()
	for damage, found := log.getFirstDamage(); found; damage, found = log.getFirstDamage() {
		if err := log.repairFileLocked(damage.file, damage.cause); err != nil {
			_ = log.recordFailure(err)
			return
		}
		log.mutex.Lock()
		log.damages = log.damages[1:]
		log.mutex.Unlock()
	}
}

// RestoreMissingFiles repairs each file that was deleted, renamed, replaced or truncated, or fails the log. It is cheap, and meant to be polled.
func (log *Log) RestoreMissingFiles() error {
	err := log.inspectPaths(nil)
	if _, found := log.getFirstDamage(); err == nil && !found {
		err = log.inspectRecentFrames()
	}
	if _, found := log.getFirstDamage(); found {
		return errors.Join(err, log.syncAndRepair())
	}
	return err
}
