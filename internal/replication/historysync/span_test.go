package historysync

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

func TestHalvedSpanHoldsOnlyItsOwnVersions(t *testing.T) {
	page := append([]byte("keyvalue"), make([]byte, 1<<20)...)
	pageReference := weak.Make(&page[0])
	s := &span{roots: make([]history.RootRecord, 3), byteCount: len(page), changes: []changeSet{
		{writes: []history.Write{{Key: page[:3], Value: page[3:8]}}},
		{writes: []history.Write{{Key: page[:3], Value: page[8:]}}},
	}}
	s.halve()
	runtime.GC()
	require.True(t, pageReference.Value() == nil, "the span refers to its page")
	require.Equal(t, []history.Write{{Key: []byte("key"), Value: []byte("value")}}, s.changes[0].writes)
	require.Equal(t, len("keyvalue")+versionOverheadBytes, s.byteCount)
}
