package history

import (
	"fmt"
	"sort"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestReadsOfThePastEqualModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, seed, Config{FS: vfs.NewCrashableMem(), JitterSeed: seed << 32}, smallPolicy)
			h.keyCount = 60
			h.pauseMerges(seed == 2)
			for range 400 {
				h.runRandomStep()
				h.checkReadAtStamp(h.horizonMs - min(h.horizonMs, 20) + h.random.Uint64N(max(h.getLatest().clockMs, h.horizonMs)-h.horizonMs+40))
				h.checkKeyChanges(h.drawKey())
			}
		})
	}
}

// findModelIndex returns the first root that was superseded at or after stampMs, or else the last.
func (h *harness) findModelIndex(stampMs uint64) int {
	return sort.Search(len(h.roots)-1, func(index int) bool { return h.roots[index+1].clockMs >= stampMs })
}

func (h *harness) checkReadAtStamp(stampMs uint64) {
	root, err := h.store.FindRootAt(stampMs)
	if stampMs < h.horizonMs {
		require.ErrorIs(h.t, err, ErrRootNotRetained)
		return
	}
	expected, key := h.roots[h.findModelIndex(stampMs)], h.drawKey()
	require.NoError(h.t, err)
	require.Equal(h.t, expected.Root, root)
	value, found, err := h.store.GetAt([]byte(key), root)
	require.NoError(h.t, err)
	expectedValue, exists := expected.contents[key]
	require.Equal(h.t, exists, found)
	require.Equal(h.t, expectedValue, string(value))
}

func (h *harness) checkKeyChanges(key string) {
	describe := func(kind wire.ChangeKind, value string, root wire.Root, stampMs uint64) string {
		return fmt.Sprintf("%s %q at %s, %d ms", kind, value, root, stampMs)
	}
	var expected, actual []string
	var previous map[string]string
	for index, root := range h.roots[h.findModelIndex(h.horizonMs):] {
		oldValue, existed := previous[key]
		value, exists := root.contents[key]
		if index == 0 {
			root.clockMs = 0
		}
		switch previous = root.contents; {
		case exists && !existed:
			expected = append(expected, describe(wire.ChangeAdd, value, root.Root, root.clockMs))
		case existed && !exists:
			expected = append(expected, describe(wire.ChangeDelete, "", root.Root, root.clockMs))
		case value != oldValue:
			expected = append(expected, describe(wire.ChangeUpdate, value, root.Root, root.clockMs))
		}
	}
	request := KeyChangesRequest{Key: []byte(key), MaxVersions: []int{1, 5, 1000}[h.random.IntN(3)], MaxBytes: []int{100, 1 << 20}[h.random.IntN(2)]}
	for isLast := false; !isLast; isLast = request.After == nil {
		changes, next, err := h.store.ReadKeyChanges(request)
		require.NoError(h.t, err)
		require.LessOrEqual(h.t, len(changes), request.MaxVersions+1)
		for _, change := range changes {
			actual = append(actual, describe(change.Kind, string(change.Value), change.Root, change.StampMs))
		}
		request.After = next
	}
	require.Equal(h.t, expected, actual, "key %q", key)
}
