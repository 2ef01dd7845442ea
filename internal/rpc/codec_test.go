package rpc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestRequestWithTooManyFieldsIsNotDecoded(t *testing.T) {
	decodeEmptyWrites := func(writeCount int) (int, error) {
		var requests rootdiffv1.Requests
		encoded := mem.SliceBuffer(bytes.Repeat([]byte{0x0a, 0}, writeCount))
		err := codec{maxFieldCount: maxRequestFieldCount}.Unmarshal(mem.BufferSlice{encoded}, &requests)
		return len(requests.Writes), err
	}
	decodedCount, err := decodeEmptyWrites(maxRequestFieldCount)
	require.NoError(t, err)
	require.Equal(t, maxRequestFieldCount, decodedCount)
	decodedCount, err = decodeEmptyWrites(maxRequestFieldCount + 1)
	require.ErrorContains(t, err, "more than 131072 fields")
	require.Zero(t, decodedCount)
}
