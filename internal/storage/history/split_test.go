package history

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// newTenantHarness has a checkpoint with 3,000 keys under a/ and c/, and 30,000 under b/.
func newTenantHarness(t *testing.T) *harness {
	limits := defaultPolicy
	limits.maxIntervalSegments = 1
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, limits)
	for index := range 30_000 {
		h.put(fmt.Sprintf("b/%06d", index), "secret")
		if index < 3000 {
			h.put(fmt.Sprintf("a/%06d", index), strings.Repeat("x", 300))
			h.put(fmt.Sprintf("c/%06d", index), strings.Repeat("x", 300))
		}
	}
	h.publish()
	h.flush()
	return h
}

// readDiff fails on a LastKey outside the prefixes.
func TestFilteredPagesRevealNoOtherKey(t *testing.T) {
	h := newTenantHarness(t)
	for _, prefixes := range [][][]byte{{[]byte("a/")}, {[]byte("a/"), []byte("c/")}} {
		for _, maxBytes := range []int{0, 400_000, 700_000} {
			h.checkDiff(-1, 1, DiffRequest{Prefixes: prefixes, MaxBytes: maxBytes})
		}
	}
}

func TestSplitDiffReturnsEvenRangesInsideTheFilter(t *testing.T) {
	h := newTenantHarness(t)
	const rangeBytes = 200_000
	request := DiffRequest{To: h.getLatest().Root, Prefixes: [][]byte{[]byte("a/")}}
	endKeys, err := h.store.SplitDiff(request, rangeBytes, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(endKeys), 3)
	changeCount := 0
	for _, endKey := range append(endKeys, nil) {
		require.True(t, endKey == nil || strings.HasPrefix(string(endKey), "a/"), "end key %q", endKey)
		request.EndKey = endKey
		page, err := h.store.ReadDiffPage(request)
		require.NoError(t, err)
		require.True(t, page.Done)
		require.Less(t, len(page.Changes), 2*rangeBytes)
		request.AfterKey, changeCount = endKey, changeCount+page.ChangeCount
	}
	require.Equal(t, 3000, changeCount)
}
