package rpc

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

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

func TestRepeatedBytesCountAsNestedMessages(t *testing.T) {
	encoded, err := (&rootdiffv1.PageRead{Prefixes: make([][]byte, 101)}).MarshalVT()
	require.NoError(t, err)
	err = codec{maxNestedCount: 100}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, &rootdiffv1.PageRead{})
	require.EqualError(t, err, "the request has 101 nested messages, limit is 100")
}

func TestPackedListCountsAsNestedMessages(t *testing.T) {
	encoded := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), make([]byte, 1000))
	var received rootdiffv1.ListShardsRequest
	err := codec{maxNestedCount: 100}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, &received)
	require.ErrorContains(t, err, "nested messages, limit is 100")
	require.Empty(t, received.Shards)
}

// The generated decoder skips these fields, and would go on to messages that were not counted.
func TestMalformedFieldDoesNotHideNestedMessages(t *testing.T) {
	for name, malformed := range map[string][]byte{
		"group with another end tag": protowire.AppendTag(protowire.AppendTag(nil, 15, protowire.StartGroupType), 14, protowire.EndGroupType),
		"varint above 64 bits":       {15 << 3, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f},
	} {
		encoded := malformed
		for range 101 {
			encoded = AppendMessage(encoded, &rootdiffv1.Requests{Pages: []*rootdiffv1.PageRead{{}}})
		}
		var received rootdiffv1.Requests
		require.Error(t, codec{maxNestedCount: 100}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, &received), name)
		require.Empty(t, received.Pages, name)
	}
}

func TestMessageWithoutFastEncoderGetsABufferOfItsSize(t *testing.T) {
	for _, byteCount := range []int{1, 40 << 10, 600 << 10} {
		sent := wrapperspb.String(strings.Repeat("x", byteCount))
		buffers, err := codec{}.Marshal(sent)
		require.NoError(t, err)
		require.Less(t, cap(buffers[0].ReadOnlyData()), 2*byteCount+16)
		var received wrapperspb.StringValue
		require.NoError(t, proto.Unmarshal(buffers.Materialize(), &received))
		require.Equal(t, sent.Value, received.Value)
		buffers.Free()
	}
}
