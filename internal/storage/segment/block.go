package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/minio/minlz"

	"github.com/fourwinds-freight/rootdiff/internal/base/symbolcode"
)

// A stored block is its payload, an encoding byte and a checksum.
const (
	blockSuffixBytes    = 5
	maxStoredBlockBytes = BlockBytes + blockSuffixBytes
	encodingRaw         = 0
	encodingMinLZ       = 1
	encodingSymbols     = 2
)

// computeBlockChecksum is seeded with the block number, so that a misplaced block fails the check.
func computeBlockChecksum(number uint64, data []byte) uint32 {
	return crc32.Update(uint32(number)^uint32(number>>32), castagnoli, data)
}

// appendBlock appends the stored form of block. It compresses only if that saves an eighth.
func appendBlock(output []byte, number uint64, block []byte, isArchival bool) []byte {
	start, level := len(output), minlz.LevelSuperFast
	if isArchival {
		level = minlz.LevelFastestSIMD
	}
	output = slices.Grow(output, minlz.MaxEncodedLen(len(block))+blockSuffixBytes)
	compressed := minlz.TryEncode(output[start:cap(output)], block, level)
	if compressed != nil && len(compressed) <= len(block)-len(block)/8 {
		return appendBlockSuffix(output[:start+len(compressed)], start, number, encodingMinLZ)
	}
	return appendBlockSuffix(append(output, block...), start, number, encodingRaw)
}

// appendBlockSuffix appends the suffix of the payload that starts at start.
func appendBlockSuffix(output []byte, start int, number uint64, encoding byte) []byte {
	output = append(output, encoding)
	return binary.LittleEndian.AppendUint32(output, computeBlockChecksum(number, output[start:]))
}

func verifyBlock(number uint64, stored []byte) error {
	end := len(stored) - 4
	expected, actual := binary.LittleEndian.Uint32(stored[end:]), computeBlockChecksum(number, stored[:end])
	if expected != actual {
		return fmt.Errorf("%w: block %#x: expected checksum %#x, actual %#x", ErrCorrupt, number, expected, actual)
	}
	return nil
}

// Block is a verified block in memory.
type Block struct {
	// data is the contents, or in a coded block the codes. table and entries are nil in any other.
	data, entries []byte
	table         *symbolcode.Table
	length        int    // of the contents
	decoded       []byte // backs data after a decompression
}

// load verifies stored, to which b then may refer. file is nil for a block that must not be coded.
func (b *Block) load(file *File, number uint64, stored []byte) (err error) {
	if err := verifyBlock(number, stored); err != nil {
		return err
	}
	payload, encoding := stored[:len(stored)-blockSuffixBytes], stored[len(stored)-blockSuffixBytes]
	*b = Block{decoded: b.decoded}
	switch encoding {
	case encodingRaw:
		b.data, b.length = payload, len(payload)
	case encodingMinLZ:
		if length, err := minlz.DecodedLen(payload); err == nil && length <= MaxStreamBlockBytes {
			b.decoded = slices.Grow(b.decoded[:0], length)[:length]
			if b.data, err = minlz.Decode(b.decoded, payload); err == nil {
				b.length = len(b.data)
			}
		}
	case encodingSymbols:
		if file != nil {
			b.table, err = file.ReadSymbolTable()
		}
		if b.table == nil || !b.parsePieces(payload) {
			b.length = 0
		}
	}
	if err == nil && b.length == 0 {
		return fmt.Errorf("%w: block %#x: invalid payload of %d bytes with encoding %d", ErrCorrupt, number, len(payload), encoding)
	}
	return err
}

// loadFull is load for a file without streams.
func (b *Block) loadFull(file *File, number uint64, stored []byte) error {
	err := b.load(file, number, stored)
	if err == nil && b.length != BlockBytes {
		return fmt.Errorf("%w: block %#x: expected %d bytes, actual %d", ErrCorrupt, number, BlockBytes, b.length)
	}
	return err
}

// clone returns a block that shares no memory with b.
func (b *Block) clone() *Block {
	return &Block{data: bytes.Clone(b.data), entries: bytes.Clone(b.entries), table: b.table, length: b.length}
}
