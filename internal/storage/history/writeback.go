package history

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A sync of the log waits for whatever the disk has queued. All files that a node writes in the background therefore
// share maxWritebackCount requests of about writebackBytes. That saturates the disk, whose own speed then paces them,
// and leaves at most 1 MiB ahead of the log however many flushes, merges and transfers run.
const (
	writebackBytes    = 256 << 10
	maxWritebackCount = 4
	// A disk that others keep busy answers late, and needs a deeper queue for the same rate. While the sealed memtables
	// exceed 1/urgentFlushDivisor of the unflushed budget, each file queues urgentWritebackBytes instead.
	urgentFlushDivisor   = 4
	urgentWritebackBytes = 1 << 20
)

// writebackFile passes its data to the disk as it is written. That makes nothing durable.
type writebackFile struct {
	vfs.File
	environment                *Environment
	writtenBytes, flushedBytes int64
}

func (e *Environment) createWritebackFile(path string) (vfs.File, error) {
	handle, err := e.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &writebackFile{File: handle, environment: e}, nil
}

func (f *writebackFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.writtenBytes += int64(count)
	e := f.environment
	if e.sealedBytes.Load() > e.config.UnflushedBytes/urgentFlushDivisor {
		if err == nil && f.writtenBytes-f.flushedBytes >= urgentWritebackBytes {
			f.flushedBytes = f.writtenBytes / writebackBytes * writebackBytes
			_, err = f.SyncTo(f.flushedBytes)
		}
		return count, err
	}
	for err == nil && f.writtenBytes-f.flushedBytes >= writebackBytes {
		f.flushedBytes += writebackBytes
		err = f.writeBack()
	}
	return count, err
}

func (f *writebackFile) writeBack() error {
	slots := f.environment.writebackSlots
	slots <- struct{}{}
	defer func() { <-slots }()
	isDurable, err := f.SyncTo(f.flushedBytes)
	if err != nil || isDurable {
		return err
	}
	// SyncTo starts the writes, after it has waited for the earlier ones.
	_, err = f.SyncTo(f.flushedBytes)
	return err
}

// Sync omits the file's times.
func (f *writebackFile) Sync() error { return f.SyncData() }
