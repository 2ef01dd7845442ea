package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type record struct {
	address uint64
	data    []byte
}

// drawRecords returns ascending records, half of them compressible, with gaps if isSparse.
func drawRecords(random *rand.Rand, count, maxBytes int, isSparse bool) (records []record) {
	address := uint64(1 << 32)
	for range count {
		data, alphabetSize := make([]byte, random.IntN(maxBytes)), []int{1, 256}[random.IntN(2)]
		for index := range data {
			data[index] = byte(1 + random.IntN(alphabetSize))
		}
		records, address = append(records, record{address, data}), address+uint64(len(data))
		if isSparse {
			address += random.Uint64N(1 << random.IntN(34))
		}
	}
	return records
}

func writeFile(t testing.TB, filesystem vfs.FS, path string, records []record) int64 {
	handle, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := NewWriter(handle)
	for _, next := range records {
		var buffer Buffer
		buffer.Append(next.data)
		writer.WriteBuffer(next.address, &buffer, nil)
	}
	fileBytes, err := writer.Finish([]byte("metadata"))
	require.NoError(t, err)
	return fileBytes
}

func TestConcurrentReadsThroughSmallCache(t *testing.T) {
	filesystem := vfs.NewMem()
	cache := NewFileCache(filesystem, 2, 1<<20)
	var group sync.WaitGroup
	for index := range 6 {
		path, records := fmt.Sprint(index), drawRecords(rand.New(rand.NewPCG(uint64(index), 0)), 60, 40_000, index%2 == 0)
		fileBytes := writeFile(t, filesystem, path, records)
		metadata, actualBytes, err := ReadMetadata(filesystem, path)
		require.NoError(t, err)
		require.Equal(t, "metadata", string(metadata))
		require.Equal(t, fileBytes, actualBytes)

		var copied bytes.Buffer
		require.NoError(t, CopyVerified(&copied, filesystem, path, fileBytes))
		original, err := filesystem.UnsafeGetFileDataBuffer(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(original, copied.Bytes()))

		file := cache.NewFile(path, []byte("metadata"))
		group.Go(func() {
			defer file.Close()
			var reader Reader
			for _, expected := range records {
				actual := make([]byte, len(expected.data))
				if err := reader.ReadAt(file, expected.address, actual); err != nil || !bytes.Equal(expected.data, actual) {
					t.Errorf("file %s: wrong record at %#x, error %v", path, expected.address, err)
				}
			}
		})
	}
	group.Wait()
	openFileCount, _ := cache.GetUsage()
	require.Zero(t, openFileCount)
}

func TestEveryFlippedByteIsDetected(t *testing.T) {
	filesystem := vfs.NewMem()
	records := drawRecords(rand.New(rand.NewPCG(1, 0)), 5, 300, true)
	fileBytes := writeFile(t, filesystem, "file", records)
	data, err := filesystem.UnsafeGetFileDataBuffer("file")
	require.NoError(t, err)
	for offset := range data {
		data[offset] ^= 1 << (offset % 8)
		require.ErrorIs(t, CopyVerified(io.Discard, filesystem, "file", fileBytes), ErrCorrupt, "offset %d", offset)
		file := NewFileCache(filesystem, 1, 1<<20).NewFile("file", []byte("metadata"))
		var reader Reader
		var err error
		for index := 0; err == nil && index < len(records); index++ {
			err = reader.ReadAt(file, records[index].address, make([]byte, len(records[index].data)))
		}
		require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
		data[offset] ^= 1 << (offset % 8)
	}
}

func TestMisuseIsRefused(t *testing.T) {
	filesystem := vfs.NewMem()
	writeFile(t, filesystem, "file", []record{{BlockBytes, []byte("data")}})
	cache := NewFileCache(filesystem, 1, 1<<20)
	file := cache.NewFile("file", []byte("metadata"))
	var reader Reader
	require.ErrorIs(t, reader.ReadAt(file, 0, make([]byte, 1)), ErrCorrupt)
	require.ErrorIs(t, reader.ReadAt(cache.NewFile("missing", []byte("metadata")), 0, make([]byte, 1)), ErrCorrupt)
	file.Close()
	require.ErrorIs(t, reader.ReadAt(file, BlockBytes, make([]byte, 1)), ErrClosed)

	data, err := filesystem.UnsafeGetFileDataBuffer("file")
	require.NoError(t, err)
	data[len(data)-12] = streamFormatVersion + 1
	binary.LittleEndian.PutUint32(data[len(data)-4:], crc32.Checksum(data[len(data)-trailerBytes-len("metadata"):len(data)-4], castagnoli))
	_, _, err = ReadMetadata(filesystem, "file")
	require.ErrorIs(t, err, ErrUnsupportedVersion)

	handle, err := filesystem.Create("unordered", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := NewWriter(handle)
	writer.WriteAt(10, []byte("data"))
	writer.WriteAt(13, []byte("data"))
	_, err = writer.Finish(nil)
	require.ErrorContains(t, err, "precedes")
}

// FuzzDecodeBlock supplies a valid checksum, so that the input reaches the decompressor.
func FuzzDecodeBlock(f *testing.F) {
	stored := appendBlock(nil, 7, bytes.Repeat([]byte("parcels/"), BlockBytes/8), false)
	f.Add(stored[:len(stored)-blockSuffixBytes], byte(encodingMinLZ))
	f.Fuzz(func(t *testing.T, payload []byte, encoding byte) {
		stored := append(bytes.Clone(payload), encoding)
		stored = binary.LittleEndian.AppendUint32(stored, computeBlockChecksum(7, stored))
		if err := new(Block).load(nil, 7, stored); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}

func FuzzDecodeBlockTable(f *testing.F) {
	f.Add([]byte{5, 10, 1, 20, 9, 30}, int64(60))
	f.Fuzz(func(t *testing.T, data []byte, blockAreaBytes int64) {
		table, err := decodeBlockTable(data, blockAreaBytes)
		for expected := 0; err == nil && expected < table.getBlockCount(); expected++ {
			actual, extentEnd := table.findBlocks(table.getNumber(expected))
			require.Greater(t, extentEnd, actual)
			require.Equal(t, expected, actual)
		}
	})
}

func TestStreamsAreReadBackInAnyOrder(t *testing.T) {
	filesystem, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 0))
	handle, err := filesystem.Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := NewWriter(handle)
	formats := []StreamFormat{{ID: 3, BlockBytes: 4 << 10}, {ID: 1, BlockBytes: 32 << 10, IsArchival: true}}
	streams, contents := []*Stream{writer.AddStream(formats[0]), writer.AddStream(formats[1])}, make([][]byte, 2)
	for _, next := range drawRecords(random, 300, 40_000, false) {
		index := random.IntN(2)
		streams[index].Append(next.data)
		contents[index] = append(contents[index], next.data...)
	}
	fileBytes, err := writer.Finish(nil)
	require.NoError(t, err)
	require.Greater(t, fileBytes, int64(4*extentBytes))
	require.NoError(t, CopyVerified(io.Discard, filesystem, "file", fileBytes))

	file := NewFileCache(filesystem, 1, 1<<20).NewFile("file", nil)
	defer file.Close()
	for index, expected := range contents {
		var reader StreamReader
		reader.Reset(file, formats[index], &StreamUsage{IsScan: true})
		for range 100 {
			start := random.IntN(len(expected))
			actual := make([]byte, min(random.IntN(1<<random.IntN(21)), len(expected)-start))
			require.NoError(t, reader.ReadAt(uint64(start), actual))
			require.True(t, bytes.Equal(expected[start:][:len(actual)], actual), "stream %d, offset %d", index, start)
		}
		require.ErrorIs(t, reader.ReadAt(uint64(len(expected)-1), make([]byte, 2)), ErrCorrupt)
	}
}

func TestBlockOffsetsBeyondFourGiB(t *testing.T) {
	const blockCount, length = 200_000, 60_001
	encoded := bytes.Repeat(binary.AppendUvarint([]byte{1}, length), blockCount)
	table, err := decodeBlockTable(encoded, blockCount*length)
	require.NoError(t, err)
	for index := range blockCount {
		if table.getOffset(index) != int64(index)*length || table.getLength(index) != length {
			t.Fatalf("block %d: actual offset %d and length %d", index, table.getOffset(index), table.getLength(index))
		}
	}
}
