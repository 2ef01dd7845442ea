package tree

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateEncodedNodes(t testing.TB) [][]byte {
	f := newFixture(t, generateBinaryKeys(50))
	f.flushTree()
	return f.store.encoded
}

// checkDecodedNode requires that data is rejected, or is a sorted node that survives a round trip.
func checkDecodedNode(t *testing.T, data []byte) {
	node, err := DecodeNode(data)
	if err != nil {
		require.ErrorIs(t, err, ErrCorruptNode)
		return
	}
	for index := range node.getLength() {
		require.True(t, index == 0 || bytes.Compare(node.getKey(index-1), node.getKey(index)) < 0)
		require.Equal(t, index, node.searchKey(node.getKey(index)))
	}
	decoded, err := DecodeNode(node.appendEncoded(nil))
	require.NoError(t, err)
	require.Equal(t, node.data, decoded.data)
}

func TestDecodeNodeWithDamagedInput(t *testing.T) {
	for _, encoded := range generateEncodedNodes(t) {
		for index := range encoded {
			_, err := DecodeNode(encoded[:index])
			require.ErrorIs(t, err, ErrCorruptNode)
			for _, mask := range []byte{0x01, 0x80} {
				damaged := slices.Clone(encoded)
				damaged[index] ^= mask
				checkDecodedNode(t, damaged)
			}
		}
		_, err := DecodeNode(append(slices.Clone(encoded), 0))
		require.ErrorContains(t, err, "1 trailing bytes")
		_, err = DecodeNode(append([]byte{2}, encoded[1:]...))
		require.ErrorContains(t, err, "expected encoding version 1, actual 2")
	}
}

func FuzzDecodeNode(fuzzer *testing.F) {
	for _, encoded := range generateEncodedNodes(fuzzer) {
		fuzzer.Add(encoded)
	}
	fuzzer.Fuzz(checkDecodedNode)
}
