package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Few keys change often, so pages from different roots are often equal, or differ in one detail.
func TestPagesWithOneIdentityHaveEqualChanges(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	h.keyCount = 6
	changesByID, repeatCount := map[ChangesID]string{}, 0
	for range 40 {
		h.writeSegments(1)
		require.NoError(t, h.store.compact())
		for range 200 {
			var id ChangesID
			toIndex := len(h.roots) - 1 - h.random.IntN(len(h.roots))/(1+h.random.IntN(50))
			page, err := h.store.ReadDiffPage(DiffRequest{
				From: &h.roots[h.random.IntN(toIndex+1)].Root, To: h.roots[toIndex].Root, MaxChanges: 1 + h.random.IntN(3),
				OldValues: h.random.IntN(3) == 0, KeysOnly: h.random.IntN(5) == 0,
				HasChanges: func(actual ChangesID) bool { id = actual; return false },
			})
			require.NoError(t, err)
			if expected, found := changesByID[id]; found {
				require.Equal(t, expected, string(page.Changes))
				repeatCount++
			}
			changesByID[id] = string(page.Changes)
		}
	}
	require.Greater(t, repeatCount, 1000)
}

func TestDiffsOfASmallTreeShareAllButTheirEdges(t *testing.T) {
	t.Parallel()
	const keyCount = 300
	w := newWorkload(t, newTestEnvironment(t, Config{FS: vfs.NewMem()}, defaultPolicy), testDirectory, keyCount)
	w.isUniform = true
	w.loadKeys()
	for range 6 {
		w.write(20 * writesPerRoot)
		w.flush()
	}
	w.write(32 * writesPerRoot)
	w.sumPages(DiffRequest{From: new(w.getRoot(140)), To: w.getRoot(0)})
	page := w.sumPages(DiffRequest{From: new(w.getRoot(145)), To: w.getRoot(0)})
	require.Zero(t, page.NodesRead)
	require.LessOrEqual(t, page.ChangeEntriesRead, 2*keyCount)
}
