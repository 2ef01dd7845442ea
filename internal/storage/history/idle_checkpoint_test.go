package history

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// startAfterBurst returns a store whose checkpoint takes hundreds of minimal steps and several memtables, and is not due yet.
func startAfterBurst(t *testing.T, config Config) *harness {
	limits := defaultPolicy
	limits.checkpointStepBytes, limits.minPeriodicDirtyBytes, limits.maxMemtableBytes = 4<<10, 8<<10, 32<<10
	limits.checkpointRatio, limits.maintenanceInterval = 1000, time.Hour
	h := newHarness(t, 1, config, limits)
	h.keyCount = 50_000
	h.writeRandomKeys(20_000)
	h.publish()
	h.flush()
	require.NotZero(t, h.store.interval.changeCount)
	return h
}

// runTicks does what the writer does at each tick, for duration.
func (h *harness) runTicks(duration time.Duration) {
	const tickInterval = 50 * time.Millisecond
	for range duration / tickInterval {
		time.Sleep(tickInterval)
		if h.store.HasPendingCheckpoint() {
			require.NoError(h.t, h.store.AdvanceCheckpoint())
		}
		if h.store.ShouldFlush() {
			h.flush()
		}
	}
}

func TestBurstGetsACheckpointWithoutFurtherWrites(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		virtualtime.RunTest(t, func(t *testing.T) {
			filesystem := vfs.NewMem()
			h := startAfterBurst(t, Config{FS: filesystem})
			if isRestarted {
				h.restart(filesystem)
			}
			h.runTicks(defaultPolicy.checkpointPeriod + maxPassDuration + time.Second/2)
			require.False(t, h.store.HasPendingCheckpoint())
			require.Greater(t, h.environment.Stats().FlushCount, uint64(2), "the steps must fill several memtables")

			h.restart(filesystem)
			require.Zero(t, h.store.interval.changeCount, "changes that the restart has replayed")
			h.writeSegments(1)
			require.NoError(t, h.store.compact())
			h.checkDiff(0, len(h.roots)-1, DiffRequest{OldValues: true})
			h.checkDiff(1, len(h.roots)-1, DiffRequest{OldValues: true})
		})
	}
}

func TestCheckpointWithoutWritesWaitsForDiskSpace(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var isDiskLow atomic.Bool
		h := startAfterBurst(t, Config{FS: vfs.NewMem(), IsDiskLow: isDiskLow.Load})
		isDiskLow.Store(true)
		before := h.store.Stats()
		h.runTicks(2 * defaultPolicy.checkpointPeriod)
		require.Equal(t, before, h.store.Stats())
		isDiskLow.Store(false)
		h.runTicks(2 * maxPassDuration)
		require.False(t, h.store.HasPendingCheckpoint())
	})
}
