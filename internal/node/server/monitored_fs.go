package server

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/health"
)

// monitoredFS measures opens and reads as health.Files, and the calls that change files as health.Writes.
//
// An open that finds no free descriptor is repeated until ctx ends. To its users that is a stalled disk, and not
// a damaged file or a reason to stop.
//
// Every failed fsync stops the node, whatever its caller does with the error: the kernel may have dropped the data.
type monitoredFS struct {
	vfs.FS
	ctx           context.Context
	monitor       *health.Monitor
	onSyncFailure func(error)
}

func (m monitoredFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	operation := m.monitor.Begin(health.Files, time.Now())
	file, err := open()
	for (errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)) && wait.Sleep(m.ctx, spaceRetryInterval) {
		file, err = open()
	}
	operation.End(time.Now())
	if err != nil {
		return nil, err
	}
	return monitoredFile{file, m.monitor, m.onSyncFailure}, nil
}

func (m monitoredFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return m.openFile(func() (vfs.File, error) { return m.FS.Open(name, options...) })
}

func (m monitoredFS) OpenDir(name string) (vfs.File, error) {
	return m.openFile(func() (vfs.File, error) { return m.FS.OpenDir(name) })
}

func (m monitoredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.openFile(func() (vfs.File, error) { return m.FS.Create(name, category) })
}

func (m monitoredFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return m.openFile(func() (vfs.File, error) { return m.FS.OpenReadWrite(name, category, options...) })
}

func (m monitoredFS) List(directory string) (names []string, _ error) {
	_, err := m.openFile(func() (_ vfs.File, err error) { names, err = m.FS.List(directory); return nil, err })
	return names, err
}

func measureWrite(monitor *health.Monitor, write func() error) error {
	operation := monitor.Begin(health.Writes, time.Now())
	err := write()
	operation.End(time.Now())
	return err
}

func (m monitoredFS) Rename(oldName, newName string) error {
	return measureWrite(m.monitor, func() error { return m.FS.Rename(oldName, newName) })
}

func (m monitoredFS) Remove(name string) error {
	return measureWrite(m.monitor, func() error { return m.FS.Remove(name) })
}

type monitoredFile struct {
	vfs.File
	monitor       *health.Monitor
	onSyncFailure func(error)
}

func (f monitoredFile) ReadAt(data []byte, offset int64) (int, error) {
	operation := f.monitor.Begin(health.Files, time.Now())
	byteCount, err := f.File.ReadAt(data, offset)
	operation.End(time.Now())
	return byteCount, err
}

func (f monitoredFile) Write(data []byte) (byteCount int, _ error) {
	err := measureWrite(f.monitor, func() (err error) { byteCount, err = f.File.Write(data); return err })
	return byteCount, err
}

func (f monitoredFile) WriteAt(data []byte, offset int64) (byteCount int, _ error) {
	err := measureWrite(f.monitor, func() (err error) { byteCount, err = f.File.WriteAt(data, offset); return err })
	return byteCount, err
}

func (f monitoredFile) Sync() error     { return f.runSync(f.File.Sync) }
func (f monitoredFile) SyncData() error { return f.runSync(f.File.SyncData) }

func (f monitoredFile) SyncTo(length int64) (isFullSync bool, _ error) {
	err := f.runSync(func() (err error) { isFullSync, err = f.File.SyncTo(length); return err })
	return isFullSync, err
}

func (f monitoredFile) runSync(sync func() error) error {
	err := measureWrite(f.monitor, sync)
	if err != nil {
		f.onSyncFailure(fmt.Errorf("fsync failed: %w", err))
	}
	return err
}
