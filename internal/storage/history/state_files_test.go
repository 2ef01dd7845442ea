package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestStateFilesHoldTheRootsFromTheBase(t *testing.T) {
	memory, copied := vfs.NewMem(), vfs.NewMem()
	h := newUnmergedHarness(t, memory)
	h.writeSegments(30)
	require.NoError(t, h.store.compact())
	frozen := h.store.Freeze()
	files, partialSince := frozen.ListStateFiles()
	require.Less(t, len(files), len(frozen.ListFiles()))
	require.NoError(t, copied.MkdirAll(testDirectory, 0o700))
	for _, file := range files {
		require.NoError(t, vfs.CopyAcrossFS(memory, memory.PathJoin(testDirectory, file.Name), copied, copied.PathJoin(testDirectory, file.Name)))
	}
	frozen.Close()
	environment := NewEnvironment(Config{FS: copied})
	require.NoError(t, environment.CompleteStateFiles(testDirectory))
	require.NoError(t, environment.Close())

	h.restart(copied)
	h.store.MarkPartial()
	h.writeSegments(12)
	require.NoError(t, h.store.compact())
	for index, root := range h.roots {
		if root.Generation >= partialSince {
			h.checkDiff(index, len(h.roots)-1, DiffRequest{OldValues: true})
			continue
		}
		_, err := h.store.ReadDiffPage(DiffRequest{From: &root.Root, To: h.getLatest().Root})
		require.ErrorContains(t, err, "still fetching")
		require.NotErrorIs(t, err, ErrRootNotRetained)
	}
}
