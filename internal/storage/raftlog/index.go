package raftlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A log grows to gigabytes while a peer is absent, and recovery needs none of those entries' data. A sealed file that
// is far from the end of the log therefore gets an index: its records, with the location of each entry's data in place
// of that data. An index is a cache. It is never synced, and recovery reads the file itself unless the index is whole
// and names the frame that really ends the file.
const (
	indexSuffix  = ".index"
	indexVersion = 1
	// The fields are the version, the file's salt, and the offset of its last frame. The headers of its first and
	// last frames follow them, and then the records and a checksum.
	indexFieldBytes  = 24
	indexHeaderBytes = indexFieldBytes + 2*frameHeaderBytes
	// indexDistanceDivisor gives the distance from the end of the log, as a fraction of Config.RetentionBytes.
	indexDistanceDivisor = 2
)

// writeNextIndex indexes one file that is due, so the next file of the log is never late. The caller holds maintenanceMutex.
func (log *Log) writeNextIndex() error {
	log.mutex.Lock()
	var due []*logFile
	for i, file := range log.files[:len(log.files)-1] {
		if file.number > log.indexedNumber && log.files[i+1].startPosition < log.durablePosition-log.config.RetentionBytes/indexDistanceDivisor {
			due = append(due, file)
		}
	}
	log.mutex.Unlock()
	if len(due) == 0 {
		return nil
	}
	log.indexedNumber = due[0].number
	log.handleMutex.Lock()
	index, err := due[0].takeIndex()
	log.handleMutex.Unlock()
	if errors.Is(err, ErrDamaged) {
		return log.recordFailure(fmt.Errorf("file %d: %w", due[0].number, err))
	} else if err != nil {
		return err
	}
	handle, err := log.config.FS.Create(log.getPath(due[0].number, indexSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = handle.Write(index)
	if len(due) > 1 {
		wait.Notify(log.maintenanceSignal)
	}
	return errors.Join(err, handle.Close())
}

// indexBuilder takes the frames of one file in order.
type indexBuilder struct {
	index, location []byte
	isComplete      bool
}

func (b *indexBuilder) addFrame(header frameHeader, offset int64, payload []byte) (err error) {
	if offset == fileHeaderBytes {
		b.index = make([]byte, indexHeaderBytes)
		header.encodeTo(b.index[indexFieldBytes:])
	}
	for end := offset + frameHeaderBytes + int64(len(payload)); len(payload) > 0; {
		var change record
		change, payload, err = decodeRecord(payload)
		if err != nil {
			return fmt.Errorf("%w: frame at offset %d: %w", ErrDamaged, offset, err)
		}
		if size := len(change.data); change.kind == kindEntry {
			b.location = wire.AppendUvarints(b.location[:0], uint64(end)-uint64(len(payload)+size), uint64(size), uint64(computeDataChecksum(change.data)))
			change.data = b.location
		}
		b.index = appendRecord(b.index, &change)
	}
	if b.isComplete = header.sealed; b.isComplete {
		putFields(b.index, indexVersion, header.salt, uint64(offset))
		header.encodeTo(b.index[indexFieldBytes+frameHeaderBytes:])
		b.index = append(b.index, make([]byte, 8)...)
		putTrailingChecksum(b.index)
	}
	return nil
}

// takeIndex returns the index of a sealed file. It reads the file unless that was indexed while it was written.
func (file *logFile) takeIndex() ([]byte, error) {
	if builder := file.indexBuilder; builder != nil {
		file.indexBuilder = nil
		return builder.index, nil
	}
	var window fileWindow
	if err := window.selectFile(file.handle); err != nil {
		return nil, err
	}
	var builder indexBuilder
	for offset := int64(fileHeaderBytes); !builder.isComplete; {
		header, payload, err := window.readDurableFrame(offset, file.salt)
		if err == nil {
			err = builder.addFrame(header, offset, payload)
		}
		if err != nil {
			return nil, err
		}
		offset += frameHeaderBytes + int64(len(payload))
	}
	return builder.index, nil
}

// readIndex returns nil unless file has a valid index.
func (log *Log) readIndex(file *logFile) []byte {
	handle, err := log.config.FS.Open(log.getPath(file.number, indexSuffix))
	if err != nil {
		return nil
	}
	defer handle.Close()
	info, err := handle.Stat()
	if err != nil || info.Size() < indexHeaderBytes+8 {
		return nil
	}
	index := make([]byte, info.Size())
	if _, err := io.ReadFull(handle, index); err != nil || !hasTrailingChecksum(index) || getField(index, 0) != indexVersion || getField(index, 1) != file.salt {
		return nil
	}
	// In a directory that was copied while the node ran, the file can be older than its index.
	lastHeader := make([]byte, frameHeaderBytes)
	if _, err := file.handle.ReadAt(lastHeader, int64(getField(index, 2))); err != nil || !slices.Equal(lastHeader, index[indexFieldBytes+frameHeaderBytes:indexHeaderBytes]) {
		return nil
	}
	return index[:len(index)-8]
}

// replayIndex has the effect of replaying all frames of file.
func (replay *recovery) replayIndex(file *logFile, index []byte) error {
	log := replay.log
	first, _ := decodeFrameHeader(index[indexFieldBytes:])
	last, _ := decodeFrameHeader(index[indexFieldBytes+frameHeaderBytes:])
	if err := log.checkSuccessor(first); err != nil {
		return err
	}
	for records := index[indexHeaderBytes:]; len(records) > 0; {
		change, remainder, err := decodeRecord(records)
		if err != nil {
			return err
		}
		records = remainder
		var dataPosition int64
		if change.kind == kindEntry {
			location := wire.NewDecoder(change.data)
			dataPosition = file.startPosition + int64(location.ReadUvarint()) - fileHeaderBytes
			change.dataBytes, change.dataChecksum = uint32(location.ReadUvarint()), uint32(location.ReadUvarint())
		} else {
			change.data = slices.Clone(change.data)
		}
		if err := log.applyRecord(&change, dataPosition); err != nil {
			return err
		}
	}
	log.lastFrame = frameIdentity{lineage: file.lineage, fileNumber: file.number, offset: int64(getField(index, 2)), header: last}
	log.pending.position = file.startPosition + log.lastFrame.offset + frameHeaderBytes + int64(last.length) - fileHeaderBytes
	replay.previousFrame = frameIdentity{}
	return nil
}

// removeIndex is called before a file is released, and when it is damaged, so that the next recovery finds that out.
func (log *Log) removeIndex(number uint64) error {
	if err := log.config.FS.Remove(log.getPath(number, indexSuffix)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
