package server

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/node/health"
)

func TestEveryFailedSyncStopsTheNode(t *testing.T) {
	failing := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync {
			return syscall.EIO
		}
		return nil
	}))
	var fatalErr error
	filesystem := monitoredFS{failing, t.Context(), health.NewMonitor(time.Now()), func(err error) { fatalErr = err }}
	require.ErrorIs(t, fsync.SyncDirectory(filesystem, "/"), syscall.EIO)
	require.ErrorIs(t, fatalErr, syscall.EIO)
}
