package history

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutlineSkipsToTheTailAndDividesItIntoPages(t *testing.T) {
	h := newTenantHarness(t)
	for index := range 500 {
		h.put(fmt.Sprintf("b/new%03d", index), "after the checkpoint")
	}
	h.publish()
	for _, row := range []struct {
		prefix, endKey string
		keyCount       int
	}{{"a/", "", 3000}, {"b/", "", 30_500}, {"b/", "b/012345", 12_346}, {"c/", "", 3000}} {
		request := DiffRequest{To: h.getLatest().Root, Prefixes: [][]byte{[]byte(row.prefix)}, EndKey: []byte(row.endKey), MaxBytes: 5000, MaxChanges: 40}
		outline, splitKeys, err := h.store.ReadOutline(request, 100, 256, 32<<10)
		require.NoError(t, err)
		require.True(t, outline.Done)
		require.Empty(t, outline.Changes)
		require.Less(t, outline.ChangeCount, 800)
		tailCount := 0
		for index, afterKey := range splitKeys {
			require.Regexp(t, "^"+row.prefix, string(afterKey))
			request.AfterKey, request.EndKey = afterKey, append(splitKeys, []byte(row.endKey))[index+1]
			page, err := h.store.ReadDiffPage(request)
			require.NoError(t, err)
			require.True(t, page.Done)
			tailCount += page.ChangeCount
		}
		require.Equal(t, outline.ChangeCount, tailCount)

		// The limit on split keys ends each of these outlines.
		request.AfterKey, request.EndKey, request.MaxChanges = nil, splitKeys[0], 10
		for outline.Done = false; !outline.Done; request.AfterKey, tailCount = outline.LastKey, tailCount+outline.ChangeCount {
			outline, splitKeys, err = h.store.ReadOutline(request, 0, 256, 800)
			require.NoError(t, err)
			require.LessOrEqual(t, len(splitKeys), 101)
		}
		require.Equal(t, row.keyCount, tailCount)
	}
}
