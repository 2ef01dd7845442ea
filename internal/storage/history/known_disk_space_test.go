package history

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestExpiryFreesADiskWithNoFreeSpace(t *testing.T) {
	disk, limits := fullDisk{vfs.NewMem(), new(atomic.Uint64)}, smallPolicy
	limits.minBaseMergeBytes = 1 << 30
	h := newHarness(t, 1, Config{FS: disk}, limits)
	h.keyCount = 20
	disk.availableBytes.Store(1 << 30)
	h.writeSegments(31)
	require.NoError(t, h.store.compact())
	runCount := h.store.Stats().RunCount
	require.Greater(t, runCount, 2)

	disk.availableBytes.Store(0)
	h.expireBefore(len(h.roots) - 1)
	require.NoError(t, h.store.compact())
	var violation error
	if h.store.Stats().RunCount == runCount {
		violation = errors.New("the expired forward runs remain")
	}
	knownbug.ExpectFailure(t, "K14", violation)
}

func TestMergesAfterAnUpgradeLeaveTheWriteReserve(t *testing.T) {
	const reserveBytes = 1 << 30 / 20
	disk := fullDisk{vfs.NewMem(), new(atomic.Uint64)}
	disk.availableBytes.Store(reserveBytes + 1)
	var version atomic.Uint32
	getWritableBytes := func(usage vfs.DiskUsage) uint64 { return usage.AvailBytes - reserveBytes }
	h := newHarness(t, 1, Config{FS: disk, GetFormatVersion: version.Load, GetWritableBytes: getWritableBytes}, smallPolicy)
	h.writeSegments(6)
	version.Store(runFormatVersion)
	require.NoError(t, h.store.compact())
	require.Zero(t, h.environment.Stats().MergeCount)

	// Once writes are refused, only merges can free space.
	disk.availableBytes.Store(reserveBytes)
	require.NoError(t, h.store.compact())
	require.Positive(t, h.environment.Stats().MergeCount)
}
