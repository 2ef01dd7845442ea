package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDiffsFromDifferentRootsShareBlocksAndTreeDiffs(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	h.keyCount = 200
	h.writeSegments(16)
	releaseMemtables(h.store)
	readPage := func(fromIndex int) DiffPage {
		page, err := h.store.ReadDiffPage(DiffRequest{From: &h.roots[fromIndex].Root, To: h.getLatest().Root})
		require.NoError(t, err)
		return page
	}
	first := readPage(1)
	require.Positive(t, first.NodesRead)
	readPage(3)
	second := readPage(2)
	require.Zero(t, second.NodesRead)
	require.Less(t, second.BytesRead, first.BytesRead/4)
	h.checkDiff(2, len(h.roots)-1, DiffRequest{})

	h.environment.blocks.clearIfUnused()
	h.environment.blocks.clearIfUnused()
	require.Greater(t, readPage(2).BytesRead, first.BytesRead/4)
}
