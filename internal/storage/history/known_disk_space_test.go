package history

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestExpiryFreesADiskWithNoFreeSpace(t *testing.T) {
	disk, limits := fullDisk{vfs.NewMem(), new(atomic.Uint64)}, smallPolicy
	limits.minBaseMergeBytes = 1 << 30
	h := newHarness(t, 1, Config{FS: disk, GetReserveBytes: func() uint64 { return 1 << 20 }}, limits)
	h.keyCount = 20
	disk.availableBytes.Store(1 << 30)
	h.writeSegments(31)
	require.NoError(t, h.store.compact())
	runCount := h.store.Stats().RunCount
	require.Greater(t, runCount, 2)

	disk.availableBytes.Store(0)
	h.expireBefore(len(h.roots) - 1)
	require.NoError(t, h.store.compact())
	require.Less(t, h.store.Stats().RunCount, runCount, "the expired forward runs remain")
}

func TestMergesAfterAnUpgradeLeaveTheWriteReserve(t *testing.T) {
	const reserveBytes = 1 << 30 / 20
	disk := fullDisk{vfs.NewMem(), new(atomic.Uint64)}
	disk.availableBytes.Store(reserveBytes + 1)
	getWritableBytes := func(usage vfs.DiskUsage) uint64 { return usage.AvailBytes - reserveBytes }
	h := newHarness(t, 1, Config{FS: disk, GetWritableBytes: getWritableBytes}, smallPolicy)
	h.writeSegments(6)
	require.NoError(t, h.store.compact())
	require.Zero(t, h.environment.Stats().MergeCount)

	// Once writes are refused, only merges can free space.
	disk.availableBytes.Store(reserveBytes)
	require.NoError(t, h.store.compact())
	require.Positive(t, h.environment.Stats().MergeCount)
}

// newExpiredHarness returns a store without runs, whose segments have all expired.
func newExpiredHarness(t *testing.T, availableBytes uint64) *harness {
	disk := fullDisk{vfs.NewMem(), new(atomic.Uint64)}
	disk.availableBytes.Store(availableBytes)
	h := newHarness(t, 1, Config{FS: disk}, smallPolicy)
	h.keyCount = 20
	h.writeSegments(31)
	h.expireBefore(len(h.roots) - 1)
	return h
}

func TestExpiryFreesItsSegmentsBeforeAnotherStoreGetsItsSlot(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		h := newExpiredHarness(t, 1<<30)
		slots, initialBytes := h.environment.compactionSlots, h.store.Stats().DiskBytes
		h.environment.backlogSlots = nil
		for range cap(slots) {
			slots <- struct{}{}
		}
		done := make(chan error)
		go func() { done <- h.store.compact() }()
		time.Sleep(time.Millisecond)
		diskBytes := initialBytes
		go func() {
			slots <- struct{}{}
			diskBytes = h.store.Stats().DiskBytes
			<-slots
			done <- nil
		}()
		time.Sleep(time.Millisecond)
		<-slots
		require.NoError(t, errors.Join(<-done, <-done))
		require.Less(t, diskBytes, initialBytes)
	})
}

func TestCompactionOfValuesWithoutSpaceRunsOnlyAlone(t *testing.T) {
	h := newExpiredHarness(t, 1)
	h.environment.reservedDiskBytes.Store(1)
	require.NoError(t, h.store.compact())
	require.Zero(t, h.environment.Stats().CompactionCount)

	h.environment.reservedDiskBytes.Store(0)
	require.NoError(t, h.store.compact())
	require.Positive(t, h.environment.Stats().CompactionCount)
	require.Zero(t, h.environment.reservedDiskBytes.Load())
}
