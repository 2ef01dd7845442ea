package prefetch

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefetchAcceptsNilAndChangesNothing(t *testing.T) {
	Read[[200]byte](nil)
	Write[struct{}](nil)
	data := bytes.Repeat([]byte{7}, 1000)
	for start := range 130 {
		ReadSlice(data[start:])
		ReadFrom(&data[start], 2000)
		ReadEach([]*byte{nil, &data[start]}[:start%3], uintptr(start))
		Append(&data, start)
		Write((*[300]byte)(data[start:]))
	}
	require.Equal(t, bytes.Repeat([]byte{7}, 1000), data)
}
