package disk

import (
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
)

const (
	readLatency = 30 * time.Microsecond
	syncLatency = time.Millisecond
)

// file implements vfs.File. The disk's mutex guards its fields.
type file struct {
	disk                 *Disk
	node                 *inode
	name                 string
	offset               int64
	isWritable, isClosed bool
}

// runOperation calls operation under the mutex, unless the file is closed.
func (f *file) runOperation(name string, operation func() error) error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	err := fs.ErrClosed
	if !f.isClosed {
		err = operation()
	}
	if err == nil || err == io.EOF { //nolint:errorlint // Readers compare io.EOF.
		return err
	}
	return &fs.PathError{Op: name, Path: f.name, Err: err}
}

func (f *file) Close() error {
	return f.runOperation("close", func() error { f.isClosed = true; return nil })
}

func (f *file) copyData(buffer []byte, offset int64) int {
	return copy(buffer, f.node.data[min(int(offset), len(f.node.data)):])
}

func (f *file) Read(buffer []byte) (byteCount int, _ error) {
	err := f.runOperation("read", func() error {
		byteCount = f.copyData(buffer, f.offset)
		f.offset += int64(byteCount)
		if byteCount == 0 && len(buffer) > 0 {
			return io.EOF
		}
		return nil
	})
	return byteCount, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (byteCount int, _ error) {
	err := f.runOperation("read", func() error {
		if offset < 0 {
			return syscall.EINVAL
		}
		f.disk.waitDuringFault(f.name, check.FaultStalledReads)
		f.disk.sleep(f.name, readLatency)
		if byteCount = f.copyData(buffer, offset); byteCount < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return byteCount, err
}

func (f *file) Write(data []byte) (int, error) {
	byteCount, err := f.WriteAt(data, f.offset)
	f.offset += int64(byteCount)
	return byteCount, err
}

func (f *file) WriteAt(data []byte, offset int64) (byteCount int, _ error) {
	err := f.runOperation("write", func() error {
		switch {
		case !f.isWritable:
			return syscall.EBADF
		case len(data) == 0:
		case isVolatile(f.name):
			f.node.data = writeBytes(f.node.data, int(offset), data)
		case f.disk.faults[check.FaultNoSpace] && int(offset)+len(data) > len(f.node.data):
			return syscall.ENOSPC
		default:
			f.disk.sequence++
			f.node.write(f.disk.sequence, int(offset), data)
		}
		byteCount = len(data)
		return nil
	})
	return byteCount, err
}

// Sync makes durable what preceded the call.
func (f *file) Sync() error {
	return f.runOperation("sync", func() error {
		d, sequence, isShardFile := f.disk, f.disk.sequence, strings.HasPrefix(f.name, DataDirectory+"/shards/")
		if !strings.HasPrefix(f.name, DataDirectory+"/log/") {
			d.announceOperation()
		}
		d.waitDuringFault(f.name, check.FaultStalledSyncs)
		if isShardFile {
			d.waitDuringFault(f.name, check.FaultStalledFlushes)
		}
		d.sleep(f.name, syncLatency)
		if d.failedSync == "" && !isVolatile(f.name) && (d.faults[check.FaultFailedSync] || d.faults[check.FaultFailedFlush] && isShardFile) {
			d.failedSync = f.name
			f.node.dropUnsyncedWrites(d.KeepsWriteOrder)
			return syscall.EIO
		}
		f.node.unsyncedWrites = slices.DeleteFunc(f.node.unsyncedWrites, func(write *unsyncedWrite) bool { return write.sequence <= sequence })
		if f.node.isDirectory() {
			d.commitChanges(func(change *directoryChange) bool {
				return change.sequence <= sequence && change.changesDirectory(f.node)
			})
		}
		return nil
	})
}

func (f *file) Stat() (info vfs.FileInfo, _ error) {
	err := f.runOperation("stat", func() error { info = f.node.getInfo(f.name); return nil })
	return info, err
}

func (f *file) SyncData() error                   { return f.Sync() }
func (*file) SyncTo(int64) (isFull bool, _ error) { return false, nil }
func (*file) Preallocate(_, _ int64) error        { return nil }
func (*file) Prefetch(_, _ int64) error           { return nil }
func (*file) Fd() uintptr                         { return vfs.InvalidFd }

type fileInfo struct {
	name string
	size int64
	mode fs.FileMode
}

func (n *inode) getInfo(name string) fileInfo {
	if n.isDirectory() {
		return fileInfo{path.Base(name), 0, fs.ModeDir | 0o700}
	}
	return fileInfo{path.Base(name), int64(len(n.data)), 0o600}
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) Mode() fs.FileMode    { return i.mode }
func (i fileInfo) IsDir() bool          { return i.mode.IsDir() }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
