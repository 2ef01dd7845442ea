package history

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Each file in turn, and then pairs of them, lose their trailer, and then each but the last is missing. Every read is exact or reports damage, and only
// the versions in those files, or just before them, are unreadable.
func TestStoreWithUnreadableFilesOffersItsOtherFiles(t *testing.T) {
	memory := vfs.NewMem()
	h := newHarness(t, 3, Config{FS: memory}, smallPolicy)
	h.keyCount = 150
	for range 8 {
		h.writeSegments(3)
		require.NoError(t, h.store.compact())
	}
	h.writeSegments(3)
	current := h.store.view.Load()
	require.Greater(t, current.getBaseIndex(), 1)
	require.NoError(t, h.store.Close())
	require.NoError(t, memory.RemoveAll(memory.PathJoin(testDirectory, catalogFileName)))
	files := current.listFiles()
	toggleDamage := func(indexes []int, removesFile bool) {
		for _, index := range indexes {
			if path := files[index].GetPath(); removesFile {
				if memory.Rename(path, path+".lost") != nil {
					require.NoError(t, memory.Rename(path+".lost", path))
				}
				continue
			}
			data, err := memory.UnsafeGetFileDataBuffer(files[index].GetPath())
			require.NoError(t, err)
			data[len(data)-2] ^= 1
		}
	}
	for trial := range 3*len(files) - 2 {
		indexes, removesFile := slices.Compact([]int{trial / 2, (trial + 1) / 2}), trial >= 2*len(files)-1
		if removesFile {
			indexes = []int{trial - (2*len(files) - 1)}
		}
		toggleDamage(indexes, removesFile)
		frozen, err := h.environment.OpenFrozen(testDirectory)
		require.NoError(t, err)
		readableCount := 0
		for from := 0; from < len(h.roots)-1; from += 2 {
			to := min(from+1+from%3, len(h.roots)-1)
			if actual, err := scanVersions(frozen, h.roots[from].Root, h.roots[to].Root, 1000); err == nil {
				require.Equal(t, computeVersions(h.roots[from:to+1]), actual, "files %v, roots %d to %d", indexes, from, to)
				readableCount++
			} else {
				require.ErrorIs(t, err, ErrCorrupt, "files %v, roots %d to %d", indexes, from, to)
			}
			if actual, err := readDiff(frozen.store, DiffRequest{To: h.roots[to].Root}, nil); err == nil {
				require.Equal(t, computeDiff(nil, h.roots[to].contents, DiffRequest{}), actual, "files %v, root %d", indexes, to)
			} else {
				require.ErrorIs(t, err, ErrCorrupt, "files %v, root %d", indexes, to)
			}
		}
		require.Positive(t, readableCount, "files %v", indexes)
		if len(indexes) == 1 && indexes[0] >= len(current.runs) {
			require.Greater(t, readableCount, len(h.roots)/2-8, "segment file %v", indexes)
		}
		_, _, err = frozen.ReadDurableState()
		require.Equal(t, slices.Contains(indexes, len(files)-1), err != nil)
		frozen.Close()
		toggleDamage(indexes, removesFile)
	}
	h.restart(memory)
	h.checkRetainedRoots()
}
