package server

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/health"
)

// failingSyncFile fails every call that waits for write-back.
type failingSyncFile struct{ vfs.File }

func (failingSyncFile) Sync() error                { return syscall.EIO }
func (failingSyncFile) SyncData() error            { return syscall.EIO }
func (failingSyncFile) SyncTo(int64) (bool, error) { return false, syscall.EIO }

func TestFailedWritebackStopsTheNode(t *testing.T) {
	for name, sync := range map[string]func(vfs.File) error{
		"Sync": vfs.File.Sync, "SyncData": vfs.File.SyncData, "SyncTo": func(file vfs.File) error { _, err := file.SyncTo(1); return err },
	} {
		var fatalErr error
		file := monitoredFile{failingSyncFile{}, health.NewMonitor(time.Now()), func(err error) { fatalErr = err }}
		require.ErrorIs(t, sync(file), syscall.EIO, name)
		require.ErrorIs(t, fatalErr, syscall.EIO, name)
	}
}
