package raftlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
)

// Open creates or recovers the log in config.Directory and locks it. Everything
// that it recovers is durable on return. An error that wraps ErrDamaged leaves
// the log files unchanged, unless the release of a damaged file has failed.
func Open(config Config) (*Log, error) {
	if config.Directory == "" || config.MarkerPath == "" {
		return nil, fmt.Errorf("open write-ahead log: Directory %q and MarkerPath %q must not be empty", config.Directory, config.MarkerPath)
	}
	log := &Log{
		groupsByID:        map[GroupID]*Group{},
		config:            config.applyDefaults(),
		syncSignal:        make(chan struct{}, 1),
		maintenanceSignal: make(chan struct{}, 1),
		stopSignal:        make(chan struct{}),
	}
	err := fsync.CreateDirectory(log.config.FS, config.Directory)
	if err == nil {
		log.directoryLock, err = log.config.FS.Lock(log.config.FS.PathJoin(config.Directory, "LOCK"))
	}
	if err == nil {
		err = log.recoverState()
		if err == nil {
			err = log.supersedeFormerMarkers()
		}
		if err == nil {
			err = log.releaseFilesWithDamagedFrames()
		}
		if err != nil {
			err = errors.Join(err, log.closeFiles())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open write-ahead log %s: %w", config.Directory, err)
	}
	if !config.ManualSync {
		// syncAndRepair reports its error through the callbacks.
		log.workers.Go(func() { log.runWorker(log.syncSignal, func() { _ = log.syncAndRepair() }) })
		log.workers.Go(func() { log.runWorker(log.maintenanceSignal, log.maintainFiles) })
	}
	return log, nil
}

// recovery is the state of the replay in Open. It has exclusive access to log.
type recovery struct {
	log    *Log
	marker frameIdentity
	// previousFrame precedes log.lastFrame.
	previousFrame frameIdentity
	window        fileWindow // of the file being replayed
	// damagedFrames were synced, and have damage only in the data of entries.
	damagedFrames []positionRange
}

func (log *Log) recoverState() error {
	marker, err := log.readMarker()
	if err != nil {
		return fmt.Errorf("read sync marker: %w", err)
	}
	wasReattached, err := log.wasReattached()
	if err != nil {
		return err
	}
	numbers, err := log.listFiles()
	if err != nil {
		return classifyReadError(err)
	}
	prefetcher := filePrefetcher{log: log}
	defer prefetcher.readers.Wait()
	if len(numbers) > 1 && !log.config.ManualSync {
		prefetcher.lastNumber = numbers[len(numbers)-1]
	}
	replay := recovery{log: log, marker: marker}
	for i, number := range numbers {
		if expected := numbers[0] + uint64(i); number != expected {
			return fmt.Errorf("%w: file %d is missing", ErrDamaged, expected)
		}
		prefetcher.prefetchAfter(number)
		if err := replay.replayFile(number); err != nil {
			return fmt.Errorf("file %d: %w", number, err)
		}
	}
	if err := cmp.Or(replay.checkCompleteness(), replay.checkDamagedFrames()); err != nil {
		return err
	}

	// The marker advances after every fsync, so it names the last frame or, after a
	// crash between the two, the one before. An older marker is itself stale.
	switch {
	case log.lastFrame.header.sequence == 0:
		log.diskState = Empty
	case marker.header.sequence != 0 && (marker == log.lastFrame || marker == replay.previousFrame) && !wasReattached:
		log.diskState = Current
	case log.config.IsSoleCopy && marker != log.lastFrame && marker.lineage == log.lastFrame.lineage && marker.header.sequence >= log.lastFrame.header.sequence:
		return fmt.Errorf("%w: the log ends at frame %d, and lacks frame %d of the sync marker. No other replica has the later writes. "+
			"Attach the current data directory, or accept their loss by deleting %s and confirming the disk",
			ErrRolledBack, log.lastFrame.header.sequence, marker.header.sequence, log.config.MarkerPath)
	default:
		log.diskState = PossiblyOld
	}
	if err := replay.prepareForWriting(); err != nil {
		return err
	}
	if err := log.openMarker(); err != nil {
		return fmt.Errorf("open sync marker: %w", err)
	}
	return log.recordAttachment()
}

// listFiles returns the sorted numbers of the log files, and collects the free files.
func (log *Log) listFiles() ([]uint64, error) {
	names, err := log.config.FS.List(log.config.Directory)
	if err != nil {
		return nil, classifyReadError(err)
	}
	slices.Sort(names)
	var numbers []uint64
	for _, name := range names {
		digits, extension, _ := strings.Cut(name, ".")
		number, err := strconv.ParseUint(digits, 16, 64)
		if err != nil || len(digits) != 16 {
			continue
		}
		switch "." + extension {
		case logSuffix:
			numbers = append(numbers, number)
		case freeSuffix:
			info, err := log.config.FS.Stat(log.getPath(number, freeSuffix))
			if err != nil {
				return nil, err
			}
			log.freeFiles = append(log.freeFiles, freeFile{number, info.Size()})
		}
	}
	return numbers, nil
}

// EstimateRecoveryBytes returns the size of the files in directory that Open would read whole. It leaves
// errors to Open.
func EstimateRecoveryBytes(directory string) (byteCount uint64) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		number, isLog := strings.CutSuffix(entry.Name(), logSuffix)
		isIndexed := slices.ContainsFunc(entries, func(other os.DirEntry) bool { return other.Name() == number+indexSuffix })
		if info, err := entry.Info(); err == nil && isLog && !isIndexed {
			byteCount += uint64(info.Size())
		}
	}
	return byteCount
}

func (replay *recovery) replayFile(number uint64) error {
	log := replay.log
	handle, err := log.config.FS.OpenReadWrite(log.getPath(number, logSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return classifyReadError(err)
	}
	// A file can hold frames only if it is the first or its predecessor is sealed.
	reachable := len(log.files) == 0 || (log.lastFrame.header.sealed && log.lastFrame.fileNumber == number-1)
	file := &logFile{handle: handle, number: number, startPosition: log.pending.position}
	file.inode.Store(getInode(handle))
	log.files = append(log.files, file)
	window := &replay.window
	if err := window.selectFile(handle); err != nil {
		return err
	}
	encodedHeader, err := window.readHeader()
	if err != nil {
		return err
	}
	if err := file.decodeHeader(encodedHeader); err != nil {
		return err
	}
	if expected := log.files[0].lineage; file.lineage != expected {
		return fmt.Errorf("%w: expected lineage %016x, actual %016x", ErrDamaged, expected, file.lineage)
	}
	if !reachable {
		found, err := window.findFrameHeader(fileHeaderBytes, file.salt)
		if found {
			return fmt.Errorf("%w: the file has frames, but the end of file %d is lost", ErrDamaged, number-1)
		}
		return err
	}

	if index := log.readIndex(file); index != nil {
		log.indexedNumber = number
		if err := replay.replayIndex(file, index); err != nil {
			return fmt.Errorf("%w: index: %w", ErrDamaged, err)
		}
		return nil
	}
	log.activeFrameCount = 0
	for {
		offset := file.getOffset(log.pending.position)
		header, payload, isValid, err := window.readFrame(offset, file.salt)
		if err != nil {
			return err
		}
		if !isValid {
			isStructureIntact := hasIntactStructure(payload)
			payload = slices.Clone(payload) // checkTail moves the window.
			if err := replay.checkTail(file, offset); !isStructureIntact || !errors.Is(err, ErrDamaged) {
				return err
			}
			frame := positionRange{log.pending.position, log.pending.position + frameHeaderBytes + int64(len(payload))}
			replay.damagedFrames, file.isRetired = append(replay.damagedFrames, frame), true
		}
		if err := replay.replayFrame(header, payload); err != nil {
			return fmt.Errorf("%w: frame at offset %d: %w", ErrDamaged, offset, err)
		}
		replay.previousFrame = log.lastFrame
		log.lastFrame = frameIdentity{lineage: file.lineage, fileNumber: number, offset: offset, header: header}
		log.activeFrameCount++
		if header.sealed {
			return nil
		}
	}
}

func (log *Log) checkSuccessor(header frameHeader) error {
	previous := log.lastFrame.header
	if previous.sequence != 0 && (header.sequence != previous.sequence+1 || header.chain != computeChain(previous.chain, header.payloadChecksum)) {
		return fmt.Errorf("frame %d is not the successor of frame %d", header.sequence, previous.sequence)
	}
	return nil
}

func (replay *recovery) replayFrame(header frameHeader, payload []byte) error {
	log := replay.log
	if err := log.checkSuccessor(header); err != nil {
		return err
	}
	log.pending.position += frameHeaderBytes + int64(len(payload))
	for len(payload) > 0 {
		change, remainder, err := decodeRecord(payload)
		if err != nil {
			return err
		}
		payload = remainder
		if change.kind == kindEntry {
			change.dataBytes, change.dataChecksum = uint32(len(change.data)), computeDataChecksum(change.data)
		} else {
			change.data = append([]byte(nil), change.data...)
		}
		if err := log.applyRecord(&change, log.pending.position-int64(len(remainder)+len(change.data))); err != nil {
			return err
		}
	}
	return nil
}

// checkTail decides whether the absence of a valid frame at offset is damage, or
// the end of the log with possibly a torn write.
func (replay *recovery) checkTail(file *logFile, offset int64) error {
	if found, err := replay.window.findFrameHeader(offset+1, file.salt); err != nil {
		return err
	} else if found {
		return fmt.Errorf("%w: the frame at offset %d is invalid, and a later frame proves that it was synced", ErrDamaged, offset)
	}
	// An older copy of the directory has no part of the marker's frame. If its
	// header or its payload is present, the frame was synced here and damaged later.
	if marker := replay.marker; marker.lineage == file.lineage && marker.fileNumber == file.number && marker.offset == offset {
		tail, err := replay.window.readAt(offset, frameHeaderBytes+marker.header.length)
		if err != nil {
			return err
		}
		var expectedHeader [frameHeaderBytes]byte
		marker.header.encodeTo(expectedHeader[:])
		if _, hasPayload := marker.header.getPayload(tail); hasPayload || bytes.HasPrefix(tail, expectedHeader[:]) {
			return fmt.Errorf("%w: the frame at offset %d is invalid, and the sync marker proves that it was synced", ErrDamaged, offset)
		}
	}
	return nil
}

// checkCompleteness detects files missing at either end of the log.
func (replay *recovery) checkCompleteness() error {
	log := replay.log
	if len(log.files) == 0 {
		if slices.ContainsFunc(log.freeFiles, func(free freeFile) bool { return free.number != 1 }) {
			return fmt.Errorf("%w: the directory has free files, but no log file", ErrDamaged)
		}
		return nil
	}
	first, last := log.files[0].number, log.files[len(log.files)-1].number
	if log.lastFrame.header.sequence == 0 && (first != 1 || last != 1) {
		return fmt.Errorf("%w: files %d to %d have no frames", ErrDamaged, first, last)
	}
	if active := replay.getActiveFileNumber(); last < active {
		return fmt.Errorf("%w: file %d is missing", ErrDamaged, active)
	} else if last > active+1 {
		return fmt.Errorf("%w: the log ends in file %d, but file %d exists", ErrDamaged, active, last)
	}
	for _, group := range log.groups {
		if group.missingCount > 0 {
			return fmt.Errorf("%w: group %d: entries %d to %d were in a missing file before file %d",
				ErrDamaged, group.id, group.baseIndex+1, group.baseIndex+group.missingCount, first)
		}
	}
	return nil
}

func (replay *recovery) getActiveFileNumber() uint64 {
	frame := replay.log.lastFrame
	if frame.header.sealed {
		return frame.fileNumber + 1
	}
	return max(frame.fileNumber, 1)
}

// prepareForWriting makes the recovered state durable and selects the active file.
func (replay *recovery) prepareForWriting() error {
	log := replay.log
	if len(log.files) == 0 {
		log.freeFiles = nil
		file, err := log.createFile(log.getPath(1, freeSuffix), generateRandomUint64(), 1, min(minFileBytes, log.config.MaxFileBytes))
		if err == nil {
			log.files = []*logFile{file}
		}
		return err
	}
	if err := fsync.SyncDirectory(log.config.FS, log.config.Directory); err != nil {
		return err
	}
	if frame := log.lastFrame; frame.header.sequence != 0 {
		// After a failed fsync Linux marks the pages clean, so the last frame may be
		// readable without being on disk. Writing it again makes the fsync effective.
		handle := log.files[frame.fileNumber-log.files[0].number].handle
		data := make([]byte, frameHeaderBytes+frame.header.length)
		if _, err := handle.ReadAt(data, frame.offset); err != nil {
			return err
		}
		header, _ := decodeFrameHeader(data)
		if _, valid := header.getPayload(data); !valid || header != frame.header {
			return fmt.Errorf("file %d: the frame at offset %d changed during recovery", frame.fileNumber, frame.offset)
		}
		if err := writeDurably(handle, data, frame.offset); err != nil {
			return err
		}
	}
	log.durablePosition, log.evictedPosition = log.pending.position, log.pending.position

	if last := log.files[len(log.files)-1]; last.number > replay.getActiveFileNumber() {
		log.nextFile, log.files = last, log.files[:len(log.files)-1]
	}
	if log.lastFrame.header.sealed {
		active := log.files[len(log.files)-1]
		log.files = log.files[:len(log.files)-1]
		log.activateFileLocked(active)
	}
	// Erasing the header of a torn frame prevents a later torn write from completing it.
	active := log.files[len(log.files)-1]
	return writeDurably(active.handle, make([]byte, frameHeaderBytes), active.getOffset(log.pending.position))
}
