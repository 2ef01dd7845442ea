package server

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/health"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestIdleNodeWithAHungDiskBecomesUnhealthy(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		hung := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt {
				<-t.Context().Done()
			}
			return nil
		}))
		monitor, peer := health.NewMonitor(time.Now()), health.NewMonitor(time.Now())
		go runDiskProbes(t.Context(), monitoredFS{hung, t.Context(), monitor, func(error) {}}, "/", func(error) {})
		for range 12 * time.Second / health.Period {
			probe, _ := monitor.CreateProbe(2, time.Now(), 0)
			reply, _ := peer.HandleReport(1, time.Now(), probe)
			monitor.HandleReport(2, time.Now(), reply)
			time.Sleep(health.Period)
			monitor.Update(time.Now())
			peer.Update(time.Now())
		}
		require.NotEmpty(t, monitor.GetProblem())
	})
}

func TestIdleNodeStopsIfItsFilesystemAcceptsNoWrites(t *testing.T) {
	for cause, isFatal := range map[error]bool{syscall.EROFS: true, syscall.EIO: true, syscall.ENOSPC: false} {
		virtualtime.RunTest(t, func(t *testing.T) {
			failing := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return cause }))
			ctx, fail := context.WithCancelCause(t.Context())
			go runDiskProbes(ctx, failing, "/", fail)
			time.Sleep(2 * diskProbeInterval)
			require.Equal(t, isFatal, errors.Is(context.Cause(ctx), cause), "%v", cause)
		})
	}
}
