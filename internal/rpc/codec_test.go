package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestRequestWithTooManyNestedMessagesIsNotDecoded(t *testing.T) {
	decodePages := func(pageCount int) (int, error) {
		var sent, received rootdiffv1.Requests
		for range pageCount {
			sent.Pages = append(sent.Pages, &rootdiffv1.PageRead{From: &rootdiffv1.Root{}})
		}
		encoded, err := sent.MarshalVT()
		require.NoError(t, err)
		err = codec{maxNestedCount: 100}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, &received)
		return len(received.Pages), err
	}
	decodedCount, err := decodePages(50)
	require.NoError(t, err)
	require.Equal(t, 50, decodedCount)
	decodedCount, err = decodePages(51)
	require.EqualError(t, err, "the request has 102 nested messages, limit is 100")
	require.Zero(t, decodedCount)
}
