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
	disk := fullDisk{vfs.NewMem(), new(atomic.Uint64)}
	// A node refuses writes below a twentieth of its disk.
	disk.availableBytes.Store(1 << 30 / 20)
	var version atomic.Uint32
	h := newHarness(t, 1, Config{FS: disk, GetFormatVersion: version.Load}, smallPolicy)
	h.writeSegments(6)
	version.Store(runFormatVersion)
	require.NoError(t, h.store.compact())
	var violation error
	if h.environment.Stats().MergeCount > 0 {
		violation = errors.New("a merge has used the write reserve")
	}
	knownbug.ExpectFailure(t, "restore-6", violation)
}
