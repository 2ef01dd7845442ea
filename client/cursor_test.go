package client

import (
	"encoding/binary"
	"hash/crc32"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/tree"
)

var sampleCursors = []CursorInfo{
	{},
	{ClusterID: ClusterID{1}, Shard: 511, Position: Position{Epoch: 3, Generation: 1 << 40}, Root: tree.Hash{2}, Prefixes: [][]byte{{'a'}, {0xff, 0}}},
	{Shard: 7, LastKey: []byte("key"), TargetPosition: Position{Epoch: 1, Generation: 9}, TargetRoot: tree.Hash{3}, InSnapshot: true},
	{Shard: 7, Position: Position{Epoch: 1, Generation: 9}, Slot: SlotID{NameHash: 1 << 63, Number: 2}},
}

func TestCursorRoundTripAndDamage(t *testing.T) {
	for _, expected := range sampleCursors {
		cursor := expected.encode()
		require.Equal(t, string(cursor), url.QueryEscape(string(cursor)))
		actual, err := ParseCursor(cursor)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		for index := range len(cursor) {
			_, err = ParseCursor(cursor[:index])
			require.ErrorIs(t, err, ErrInvalidArgument)
			damaged := []byte(cursor)
			damaged[index] ^= 1
			_, err = ParseCursor(Cursor(damaged))
			require.ErrorIs(t, err, ErrInvalidArgument)
		}
	}
}

// Consumers store cursors, so the encoding must not change.
func TestCursorFormatIsStable(t *testing.T) {
	require.EqualValues(t, "r1-AwAAAAAAAAAAAAAAAAAAAAAHAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAABCQMAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA2tleVDs8lk", sampleCursors[2].encode())
	require.EqualValues(t, "r2-AAAAAAAAAAAAAAAAAAAAAAAHAQkAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACAAAAAAAAAAAAAAAAAAAAC2PHM1g", sampleCursors[3].encode())
}

// FuzzParseCursor also parses its input under a valid checksum, to reach the decoder behind it.
func FuzzParseCursor(f *testing.F) {
	for _, info := range sampleCursors {
		cursor := info.encode()
		data, err := cursorEncoding.DecodeString(string(cursor[len(cursorPrefix):]))
		require.NoError(f, err)
		f.Add([]byte(cursor))
		f.Add(data[:len(data)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		checksummed := binary.LittleEndian.AppendUint32(data[:len(data):len(data)], crc32.Checksum(data, checksumTable))
		text := cursorEncoding.EncodeToString(checksummed)
		for _, cursor := range []Cursor{Cursor(data), Cursor(cursorPrefix + text), Cursor(slotCursorPrefix + text)} {
			if info, err := ParseCursor(cursor); err != nil {
				require.ErrorIs(t, err, ErrInvalidArgument)
			} else {
				require.Equal(t, cursor, info.encode())
			}
		}
	})
}
