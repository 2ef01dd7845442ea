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

func TestDiffFromTheEndOfABulkLoadSkipsItsKeys(t *testing.T) {
	t.Parallel()
	const keyCount, changedKeyCount = 100_000, 10
	w := newMergingWorkload(t, vfs.NewMem(), keyCount)
	from := w.getRoot(0)
	w.write(changedKeyCount)
	w.writeAndMerge(3, 1)
	current := w.store.view.Load()
	run := current.runs[current.findRunIndex(from.Generation)]
	require.Less(t, run.StartGeneration+10, from.Generation, "the run has a part of the load")
	total := w.sumPages(DiffRequest{From: &from, To: w.getRoot(0)})
	require.Equal(t, changedKeyCount+3, total.ChangeCount)
	require.Less(t, total.ChangeEntriesRead, 100*total.ChangeCount)
}

// TestMergedDiffWorkGrowsSlowerThanWrites changes the same 200 keys with ten times the writes. A diff reads each key
// once per run, so its work follows the number of runs.
func TestMergedDiffWorkGrowsSlowerThanWrites(t *testing.T) {
	t.Parallel()
	measure := func(segmentCount int) DiffPage {
		w := newMergingWorkload(t, vfs.NewMem(), 5000)
		w.keyCount = 200
		w.writeAndMerge(3, writesPerRoot)
		from := w.getRoot(0)
		w.writeAndMerge(segmentCount, 1500)
		total := w.sumPages(DiffRequest{From: &from, To: w.getRoot(0), OldValues: true})
		require.Equal(t, w.keyCount, total.ChangeCount)
		t.Logf("%d segments: %+v", segmentCount, total)
		return total
	}
	baseline, moreWrites := measure(18), measure(180)
	require.Less(t, moreWrites.BytesRead, baseline.BytesRead*5/2)
	require.Less(t, moreWrites.ChangeEntriesRead, baseline.ChangeEntriesRead*6)
}
