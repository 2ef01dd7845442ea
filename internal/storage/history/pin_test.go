package history

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPinnedHistoryOutlastsItsExpiryUntilTheDiskIsLow(t *testing.T) {
	var isDiskLow atomic.Bool
	h := newHarness(t, 1, Config{FS: vfs.NewMem(), IsDiskLow: isDiskLow.Load}, smallPolicy)
	h.keyCount = 20
	h.writeSegments(3)
	defer h.store.PinHistory()()
	pinnedRoot := h.store.GetCurrentRoot()
	scanVersions := func() error {
		require.NoError(t, h.store.compact())
		frozen := h.store.Freeze()
		defer frozen.Close()
		return frozen.ScanVersions(pinnedRoot, h.store.GetCurrentRoot(), VersionID{}, func(*Version) bool { return true })
	}
	h.writeSegments(30)
	h.expireBefore(len(h.roots) - 1)
	require.NoError(t, scanVersions())
	_, err := h.store.ReadDiffPage(DiffRequest{From: &pinnedRoot, To: h.store.GetCurrentRoot(), MaxBytes: 1 << 20})
	require.ErrorIs(t, err, ErrRootNotRetained)

	isDiskLow.Store(true)
	require.ErrorIs(t, scanVersions(), ErrRootNotRetained)
}
