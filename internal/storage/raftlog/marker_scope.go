package raftlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
)

// A marker proves a disk current only if no run has written to the log without advancing or erasing it. A run with
// another marker directory erases the former marker. One that cannot reach it lists it as a leftover.

const (
	// markerRecordFileName is a file in the log's directory that holds a markerRecord.
	markerRecordFileName = "MARKER"
	// attachmentSuffix names a file beside the marker that holds the AttachmentID of the last run.
	attachmentSuffix = ".attachment"
	// markerRecordTimeout is how long Open waits for markerRecordFileName, so that a run normally has a marker from its first frame.
	markerRecordTimeout = time.Second
)

// readOptionalFile returns nil if path does not exist.
func readOptionalFile(filesystem vfs.FS, path string) ([]byte, error) {
	handle, err := filesystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer handle.Close()
	return io.ReadAll(handle)
}

func writeSmallFile(filesystem vfs.FS, path, contents string) error {
	handle, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(writeDurably(handle, []byte(contents), 0), handle.Close())
}

// suspendMarkerUntilRecorded records the marker's location in the background, because that changes with each boot, and a
// node must start on a full disk. Until then the run has no marker, since a later run could not erase one.
func (log *Log) suspendMarkerUntilRecorded() error {
	log.isMarkerSuspended = true
	if _, err := log.marker.WriteAt(make([]byte, markerBytes), 0); err != nil {
		return fmt.Errorf("erase sync marker %s: %w", log.config.MarkerPath, err)
	}
	select {
	case <-log.startMarkerRecordWrite():
	case <-time.After(markerRecordTimeout):
	}
	return nil
}

// startMarkerRecordWrite stores the current markerRecord, and then ends a suspension of the marker.
func (log *Log) startMarkerRecordWrite() <-chan struct{} {
	finished := make(chan struct{})
	write := func() {
		defer close(finished)
		if err := log.writeMarkerRecord(); err != nil {
			log.config.Logger.Warn("could not record the location of the sync marker; the next start may count as a reboot", "error", err)
			return
		}
		log.syncMutex.Lock()
		defer log.syncMutex.Unlock()
		log.isMarkerSuspended = false
		if err := log.writeMarker(); err != nil {
			_ = log.recordFailure(err) // The next write reports it.
		}
	}
	if log.config.ManualSync {
		write()
	} else {
		log.workers.Go(write)
	}
	return finished
}

// writeMarkerRecord is atomic, since a torn record would lose the leftover markers.
func (log *Log) writeMarkerRecord() error {
	log.markerRecordMutex.Lock()
	defer log.markerRecordMutex.Unlock()
	config := &log.config
	path := config.FS.PathJoin(config.Directory, markerRecordFileName)
	if err := writeSmallFile(config.FS, path+".tmp", string(log.getMarkerRecord().encode())); err != nil {
		return err
	}
	if err := config.FS.Rename(path+".tmp", path); err != nil {
		return err
	}
	return fsync.SyncDirectory(config.FS, config.Directory)
}

// wasReattached reports whether the volume is known to have been detached since the last run with this marker.
func (log *Log) wasReattached() (bool, error) {
	formerID, err := readOptionalFile(log.config.MarkerFS, log.config.MarkerPath+attachmentSuffix)
	return len(formerID) > 0 && log.config.AttachmentID != "" && string(formerID) != log.config.AttachmentID, err
}

// recordAttachment must follow openMarker, which erases the marker of a former attachment.
func (log *Log) recordAttachment() error {
	if log.config.AttachmentID == "" {
		return nil
	}
	return writeSmallFile(log.config.MarkerFS, log.config.MarkerPath+attachmentSuffix, log.config.AttachmentID)
}
