package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// TestMergedDiffWorkFollowsChangedKeys changes the same 200 keys in merged shards of different sizes. The bound
// is what TestLongDiffWorkFollowsChangedKeys reads in the larger one without merges.
func TestMergedDiffWorkFollowsChangedKeys(t *testing.T) {
	t.Parallel()
	const changedKeyCount, maxBytesPerChange = 200, 10 << 10
	for _, keyCount := range []int{5000, 50_000} {
		w := newMergingWorkload(t, vfs.NewMem(), keyCount)
		w.keyCount = changedKeyCount
		w.writeAndMerge(3, writesPerRoot)
		from := w.getRoot(0)
		w.writeAndMerge(18, 1500)
		total := w.sumPages(DiffRequest{From: &from, To: w.getRoot(0), OldValues: true})
		require.Equal(t, changedKeyCount, total.ChangeCount)
		require.Less(t, total.BytesRead, maxBytesPerChange*changedKeyCount, "%d keys", keyCount)
	}
}
