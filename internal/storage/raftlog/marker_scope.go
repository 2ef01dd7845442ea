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
// another marker directory erases the former marker. One on another machine cannot, but needs the volume detached.

const (
	// markerPathFileName is a file in the log's directory that holds the MarkerPath of the last run.
	markerPathFileName = "MARKER"
	// attachmentSuffix names a file beside the marker that holds the AttachmentID of the last run.
	attachmentSuffix = ".attachment"
	// markerPathTimeout is how long Open waits for markerPathFileName, so that a run normally has a marker from its first frame.
	markerPathTimeout = time.Second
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

// eraseFormerMarker must precede the first frame of a run. A crash in recordMarkerPath may leave a torn path, but only
// once the former marker is gone.
func (log *Log) eraseFormerMarker() (isRecordDue bool, _ error) {
	config := &log.config
	record, err := readOptionalFile(config.FS, config.FS.PathJoin(config.Directory, markerPathFileName))
	formerPath := string(record)
	if err != nil || formerPath == config.MarkerPath {
		return false, classifyReadError(err)
	}
	// A marker with another name belongs to another boot or disk, and is never read again.
	if config.MarkerFS.PathBase(formerPath) == config.MarkerFS.PathBase(config.MarkerPath) {
		if err := config.MarkerFS.Remove(formerPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, fmt.Errorf("delete the sync marker of the last run: %w", err)
		}
	}
	if config.ManualSync {
		return false, log.recordMarkerPath()
	}
	return true, nil
}

// suspendMarkerUntilRecorded records the marker's path in the background, because that changes with each boot, and a node
// must start on a full disk. Until then the run has no marker, since a later run could not erase one.
func (log *Log) suspendMarkerUntilRecorded() error {
	log.isMarkerSuspended = true
	if _, err := log.marker.WriteAt(make([]byte, markerBytes), 0); err != nil {
		return fmt.Errorf("erase sync marker %s: %w", log.config.MarkerPath, err)
	}
	finished := make(chan struct{})
	log.workers.Go(func() {
		defer close(finished)
		if err := log.recordMarkerPath(); err != nil {
			log.config.Logger.Warn("could not record the path of the sync marker; the next start counts as a reboot", "error", err)
			return
		}
		log.syncMutex.Lock()
		defer log.syncMutex.Unlock()
		log.isMarkerSuspended = false
		if err := log.writeMarker(); err != nil {
			_ = log.recordFailure(err) // The next write reports it.
		}
	})
	select {
	case <-finished:
	case <-time.After(markerPathTimeout):
	}
	return nil
}

func (log *Log) recordMarkerPath() error {
	config := &log.config
	if err := writeSmallFile(config.FS, config.FS.PathJoin(config.Directory, markerPathFileName), config.MarkerPath); err != nil {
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
