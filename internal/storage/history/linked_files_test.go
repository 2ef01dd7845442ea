package history

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Segments of small records are several times the size of their runs, so a long replay must still merge them.
func TestStoreWithLinkedFilesMergesOnlyToSaveSpace(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	h.writeSegments(12)
	require.NoError(t, h.store.compact())
	h.writeSegments(6)
	require.NoError(t, h.store.Close())
	var err error
	h.store, _, err = h.environment.OpenLinked(testDirectory)
	require.NoError(t, err)
	linked := h.store.view.Load()
	require.Zero(t, h.store.measureMergeBacklog())
	h.writeSegments(1)
	require.NoError(t, h.store.compact())
	require.Equal(t, linked.compactionCount, h.store.view.Load().compactionCount)

	for range 30 {
		for range 300 {
			h.put(fmt.Sprint("new/", h.random.Uint32()), fmt.Sprint(h.random.Uint32()))
		}
		h.publish()
		h.flush()
	}
	require.Zero(t, h.store.measureMergeBacklog(), "the deferred merges slow the writes of other stores")
	unmergedBytes := h.store.Stats().DiskBytes
	require.NoError(t, h.store.compact())
	require.Less(t, h.store.Stats().DiskBytes, unmergedBytes)
	require.Greater(t, h.store.view.Load().getMergedNumber(), linked.getDurableNumber()+20)
	for index, run := range linked.runs {
		require.Same(t, run, h.store.view.Load().runs[index])
	}
	h.checkSampledRoots()

	// Overwrites make the added files larger than the state.
	for range 3 {
		for _, key := range slices.Sorted(maps.Keys(h.contents)) {
			h.put(key, fmt.Sprint(h.random.Uint32()))
		}
		h.publish()
		h.flush()
	}
	require.NoError(t, h.store.compact())
	merged := h.store.view.Load()
	require.Greater(t, merged.runs[merged.getBaseIndex()].End.Number, linked.getDurableNumber())
	h.checkSampledRoots()
}
