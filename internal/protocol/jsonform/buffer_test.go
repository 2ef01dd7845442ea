package jsonform

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
)

func TestBufferThatGrowsForEscapesIsRecyclable(t *testing.T) {
	record := AppendRecord(nil, []byte("key"), make([]byte, 1<<20), false)
	require.Equal(t, cap(recycle.TakeBuffer(cap(record))), cap(record), "the capacity is not that of a size class")
}
