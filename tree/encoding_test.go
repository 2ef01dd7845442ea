package tree

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// generateRecords returns full records and deltas, with the same and with other keys, of leaves and internal nodes.
func generateRecords(t testing.TB) recordList {
	keys := generateBinaryKeys(80)
	f := newFixture(t, keys)
	f.flushTree()
	f.applyEdits(generatePuts(newRandom(1), keys[20:22]))
	f.flushTree()
	require.Equal(t, []byte{encodingVersion, 1, 0}, f.store.encoded[len(f.store.encoded)-1][:encodingHeaderBytes])
	f.applyEdits([]Edit{{Key: keys[21], Delete: true}, {Key: append(slices.Clone(keys[40]), 2), Value: Value{Size: 1}}})
	f.flushTree()
	require.True(t, slices.ContainsFunc(f.store.encoded, func(record []byte) bool { return record[2] == keysDeltaKind }))
	return f.store.encoded
}

func decodeAfter(records recordList, data []byte) (*Node, error) {
	return DecodeNode(append(slices.Clip(records), data), Locator(len(records)+1))
}

// checkDecodedNode requires that data is rejected, or is a sorted node that survives a round trip.
func checkDecodedNode(t *testing.T, records recordList, data []byte) {
	node, err := decodeAfter(records, data)
	if err != nil {
		require.ErrorIs(t, err, ErrCorruptNode)
		return
	}
	for index := range node.getLength() {
		require.True(t, index == 0 || bytes.Compare(node.getKey(index-1), node.getKey(index)) < 0)
		require.Equal(t, index, node.searchKey(node.getKey(index)))
	}
	decoded, err := decodeAfter(nil, node.appendFullRecord(nil))
	require.NoError(t, err)
	require.Equal(t, node.Hash(), decoded.Hash())
	for index := range node.getLength() {
		require.True(t, node.getValue(index) == decoded.getValue(index), "entry %d", index)
	}
}

func TestDecodeNodeWithDamagedInput(t *testing.T) {
	records := generateRecords(t)
	for _, encoded := range records {
		for index := range encoded {
			_, err := decodeAfter(records, encoded[:index])
			require.ErrorIs(t, err, ErrCorruptNode)
			for _, mask := range []byte{0x01, 0x80} {
				damaged := slices.Clone(encoded)
				damaged[index] ^= mask
				checkDecodedNode(t, records, damaged)
			}
		}
		_, err := decodeAfter(records, append(slices.Clone(encoded), 0))
		require.ErrorContains(t, err, "1 trailing bytes")
		_, err = decodeAfter(records, append([]byte{2}, encoded[1:]...))
		require.ErrorContains(t, err, "expected encoding version 1, actual 2")
	}
}

func FuzzDecodeNode(fuzzer *testing.F) {
	records := generateRecords(fuzzer)
	for _, encoded := range records {
		fuzzer.Add(encoded)
	}
	fuzzer.Fuzz(func(t *testing.T, data []byte) { checkDecodedNode(t, records, data) })
}

func TestDeltasAccumulateUntilTheNextFullRecord(t *testing.T) {
	random, keys := newRandom(3), generateSequentialKeys(14)
	f := newFixture(t, keys)
	f.flushTree()
	var isDelta []bool
	for index := range 8 {
		f.applyEdits(generatePuts(random, keys[index:index+1]))
		f.tree = Open(f.flushTree(), f.store)
		f.checkContents()
		isDelta = append(isDelta, f.store.encoded[index+1][2] == 0)
	}
	require.Equal(t, []bool{true, true, true, true, true, false, true, true}, isDelta)
}
