package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/symbolcode"
)

// drawValue returns text that a symbol table codes better than MinLZ compresses it.
func drawValue(random *rand.Rand, length int) (value []byte) {
	for len(value) < length {
		value = fmt.Appendf(value, `"%s":%d,`, []string{"weight", "depot", "status", "charge"}[random.IntN(4)], random.Uint32())
	}
	return value[:length]
}

func trainTable(seed uint64) *symbolcode.Table {
	return symbolcode.Train(slices.Collect(slices.Chunk(drawValue(rand.New(rand.NewPCG(seed, 0)), 8000), 250)))
}

func createWriter(t *testing.T, cache *FileCache, path string, table *symbolcode.Table) *Writer {
	handle, err := cache.fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := NewWriter(handle)
	writer.SetSymbolTable(table)
	return writer
}

func finishFile(t *testing.T, cache *FileCache, path string, writer *Writer) (*File, int) {
	fileBytes, err := writer.Finish(nil)
	require.NoError(t, err)
	file := cache.NewFile(path, nil)
	t.Cleanup(file.Close)
	return file, int(fileBytes)
}

// writeValues stores values with gaps of other bytes, and returns their offsets.
func writeValues(t *testing.T, cache *FileCache, table *symbolcode.Table, values [][]byte) (_ *File, fileBytes int, offsets []int) {
	var buffer Buffer
	for index, value := range values {
		if index%97 == 96 {
			buffer.Append(bytes.Repeat([]byte{byte(index)}, index%5000))
		}
		offsets = append(offsets, buffer.Len())
		buffer.Append(value)
	}
	writer := createWriter(t, cache, "values", table)
	writer.WriteBuffer(0, &buffer, func(yield func(int, int) bool) {
		for index := 0; index < len(values) && yield(offsets[index], len(values[index])); index++ {
		}
	})
	file, fileBytes := finishFile(t, cache, "values", writer)
	return file, fileBytes, offsets
}

func TestCodedValuesSurviveCopiesInAnyOrder(t *testing.T) {
	random, cache := rand.New(rand.NewPCG(1, 0)), NewFileCache(vfs.NewMem(), 8, 1<<20)
	values := make([][]byte, 6000)
	for index := range values {
		values[index] = drawValue(random, random.IntN([]int{4, 60, 400, 400, 400, 400, 400, 3000}[random.IntN(8)]))
		for offset := 0; index%50 == 0 && offset < len(values[index]); offset++ {
			values[index][offset] = byte(random.Uint32())
		}
	}
	file, _, offsets := writeValues(t, cache, trainTable(1), values)
	table, err := file.ReadSymbolTable()
	require.NoError(t, err)
	require.NotNil(t, table)
	var reader Reader
	reader.RetainBlocks()
	locations := make([]Location, len(values))
	for index, offset := range offsets {
		locations[index] = reader.Locate(file, uint64(offset))
	}
	for round, table := range []*symbolcode.Table{table, table, trainTable(2), nil} {
		path, format := fmt.Sprint(round), StreamFormat{ID: 1, BlockBytes: []int{32 << 10, 4 << 10}[round%2], HasValues: true}
		writer := createWriter(t, cache, path, table)
		stream, copyCount := writer.AddStream(format), 0
		for _, index := range random.Perm(len(values)) {
			value, skippedBytes := values[index], random.IntN(len(values[index])+1)
			source, actual := locations[index], make([]byte, random.IntN(len(value)-skippedBytes+1))
			source.offset += uint64(skippedBytes)
			require.NoError(t, source.Read(actual))
			require.True(t, bytes.Equal(value[skippedBytes:][:len(actual)], actual), "round %d, value %d", round, index)

			offsets[index] = int(stream.Len())
			copiedBytes := len(stream.coder.copied)
			require.NoError(t, stream.AppendCopy(locations[index], len(value)))
			if len(stream.coder.copied) > copiedBytes {
				copyCount++
			}
		}
		require.Equal(t, round < 2, copyCount > len(values)/3, "round %d copied %d codes", round, copyCount)
		file, _ = finishFile(t, cache, path, writer)
		streamReader := new(StreamReader)
		streamReader.Reset(file, format, new(StreamUsage))
		for index, offset := range offsets {
			locations[index] = streamReader.Locate(uint64(offset))
		}
	}
	for index, expected := range values {
		actual := make([]byte, len(expected))
		require.NoError(t, locations[index].Read(actual))
		require.True(t, bytes.Equal(expected, actual), "value %d", index)
	}
}

func TestValuesThatRepeatEachOtherAreLeftToMinLZ(t *testing.T) {
	values := slices.Repeat([][]byte{drawValue(rand.New(rand.NewPCG(1, 0)), 250)}, 2000)
	_, expectedBytes, _ := writeValues(t, NewFileCache(vfs.NewMem(), 8, 1<<20), nil, values)
	_, actualBytes, _ := writeValues(t, NewFileCache(vfs.NewMem(), 8, 1<<20), trainTable(1), values)
	require.Equal(t, expectedBytes, actualBytes)
}

func TestEveryFlippedByteOfACodedFileIsDetected(t *testing.T) {
	filesystem, value := vfs.NewMem(), drawValue(rand.New(rand.NewPCG(1, 0)), BlockBytes)
	file, _, _ := writeValues(t, NewFileCache(filesystem, 8, 1<<20), trainTable(1), [][]byte{value})
	table, err := file.ReadSymbolTable()
	require.NoError(t, err)
	require.NotNil(t, table)
	data, err := filesystem.UnsafeGetFileDataBuffer("values")
	require.NoError(t, err)
	for offset := range data {
		data[offset] ^= 1 << (offset % 8)
		var reader Reader
		reader.RetainBlocks()
		require.ErrorIs(t, reader.ReadAt(NewFileCache(filesystem, 1, 1<<20).NewFile("values", nil), 0, value), ErrCorrupt, "offset %d", offset)
		data[offset] ^= 1 << (offset % 8)
	}
}

// FuzzReadCodedBlock supplies a valid checksum, so that the input reaches the pieces.
func FuzzReadCodedBlock(f *testing.F) {
	file := new(File)
	file.symbolTable.Store(trainTable(1))
	f.Add([]byte("\x02\x00\x03\x00\x03\x00\x09\x00\x05\x00abc\x01\x02"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var block Block
		err := block.load(file, 7, appendBlockSuffix(bytes.Clone(payload), 0, 7, encodingSymbols))
		for offset := 0; err == nil && offset < block.length; offset += 7 {
			_, err = block.copyPiece(make([]byte, 100), offset)
		}
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
