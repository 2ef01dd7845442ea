package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/base/symbolcode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// countBundles checks that each page of request equals the one without AcceptsBundle.
func countBundles(t *testing.T, store *Store, request DiffRequest) (bundleCount int) {
	for isDone := false; !isDone; {
		request.AcceptsBundle = false
		expected, err := store.ReadDiffPage(request)
		require.NoError(t, err)
		require.False(t, expected.IsBundle)
		request.AcceptsBundle = true
		actual, err := store.ReadDiffPage(request)
		require.NoError(t, err)
		if actual.IsBundle {
			bundleCount++
			actual.Changes, err = symbolcode.DecodeBundle(actual.Changes, wire.MaxDecompressedBytes, recycle.TakeBuffer)
			require.NoError(t, err)
		}
		require.Equal(t, expected.Changes, actual.Changes)
		isDone, request.AfterKey = expected.Done, expected.LastKey
	}
	return bundleCount
}

func TestBundlesHoldTheSameChangesAndNeedAReadOfAllKeys(t *testing.T) {
	t.Parallel()
	w := newMergingWorkload(t, vfs.NewMem(), 5000)
	w.writeAndMerge(12, 900)
	// These values are in a segment and a memtable. They share pieces, span several, or are not coded.
	for _, isFlushed := range []bool{true, false} {
		for index := range 400 {
			value := make([]byte, []int{0, 1, 40, 700, 9000}[index%5])
			for offset := range value {
				value[offset] = jsonTemplate[offset%len(jsonTemplate)] ^ byte(index%2*w.random.IntN(256))
			}
			w.stageWrites([]Write{{Key: appendParcelKey(nil, w.drawKeyIndex()), Value: value}})
		}
		if w.write(600); isFlushed {
			w.flush()
		}
	}
	for _, from := range []*wire.Root{nil, new(w.getRoot(300)), new(w.getRoot(50))} {
		request := DiffRequest{From: from, To: w.getRoot(0), MaxBytes: 100 << 10, OldValues: from != nil}
		require.Positive(t, countBundles(t, w.store, request))
		request.Prefixes = [][]byte{[]byte("parcels/")}
		require.Zero(t, countBundles(t, w.store, request))
	}
}

func TestPageWithAFilterSharesNoBundle(t *testing.T) {
	t.Parallel()
	w := newMergingWorkload(t, vfs.NewMem(), 1000)
	var identities []ChangesID
	for _, prefixes := range [][][]byte{nil, {[]byte("parcels/")}} {
		_, err := w.store.ReadDiffPage(DiffRequest{To: w.getRoot(0), Prefixes: prefixes, AcceptsBundle: true, HasChanges: func(id ChangesID) bool {
			identities = append(identities, id)
			return true
		}})
		require.NoError(t, err)
	}
	require.NotEqual(t, identities[0], identities[1])
}
