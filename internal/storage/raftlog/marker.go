package raftlog

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	markerFieldBytes = 32
	markerBytes      = markerFieldBytes + frameHeaderBytes + 8
)

// frameIdentity names one frame of one log, and through the header's chain its
// whole history. The sync marker stores that of the last durable frame.
type frameIdentity struct {
	lineage    uint64
	fileNumber uint64
	offset     int64
	header     frameHeader
}

// readMarker returns the zero identity if the marker is absent or invalid.
func (log *Log) readMarker() (frameIdentity, error) {
	data, err := readOptionalFile(log.config.MarkerFS, log.config.MarkerPath)
	if err != nil || len(data) != markerBytes || !hasTrailingChecksum(data) || getField(data, 0) != formatVersion {
		return frameIdentity{}, err
	}
	header, _ := decodeFrameHeader(data[markerFieldBytes:])
	return frameIdentity{lineage: getField(data, 1), fileNumber: getField(data, 2), offset: int64(getField(data, 3)), header: header}, nil
}

// openMarker keeps the marker of a current disk. Any other marker is erased: it
// names a history that this run supersedes, and would vouch for that history if
// its directory were restored.
func (log *Log) openMarker() (err error) {
	markerFS, path := log.config.MarkerFS, log.config.MarkerPath
	if err := markerFS.MkdirAll(markerFS.PathDir(path), 0o700); err != nil {
		return err
	}
	if log.diskState == Current {
		log.marker, err = markerFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	} else {
		log.marker, err = markerFS.Create(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		log.marker = nil
		return err
	}
	log.markerEnabled = log.diskState != PossiblyOld
	return log.writeMarker()
}

// EnableMarker writes the sync marker now and after every later fsync, so that
// the next Open finds the disk Current. For a PossiblyOld disk, call it once the
// unproven flags are durable; for other disks it has no effect. It must not be
// called from an Append callback.
func (log *Log) EnableMarker() error {
	log.syncMutex.Lock()
	defer log.syncMutex.Unlock()
	if err := log.GetFailure(); err != nil {
		return err
	}
	log.markerEnabled = true
	if err := log.writeMarker(); err != nil {
		return log.recordFailure(err)
	}
	return nil
}

// writeMarker needs no fsync: a marker lost in a reboot means PossiblyOld. The
// caller holds syncMutex.
func (log *Log) writeMarker() error {
	frame := log.lastFrame
	if !log.markerEnabled || log.isMarkerSuspended || frame.header.sequence == 0 {
		return nil
	}
	buffer := log.markerBuffer[:]
	putFields(buffer, formatVersion, frame.lineage, frame.fileNumber, uint64(frame.offset))
	frame.header.encodeTo(buffer[markerFieldBytes:])
	putTrailingChecksum(buffer)
	if _, err := log.marker.WriteAt(buffer, 0); err != nil {
		return fmt.Errorf("write sync marker %s: %w", log.config.MarkerPath, err)
	}
	return nil
}
