// Package segment implements immutable, checksummed, block-compressed files that hold a sparse
// range of a 64-bit address space.
//
// The address space is divided into blocks of BlockBytes. A file stores only the blocks that were
// written, and bytes of a stored block that were not written read as zero. Copying the live records
// of several files into a new one therefore reclaims the rest and changes no address.
//
// docs/storage-format.md specifies the layout.
package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/minio/minlz"
)

// BlockBytes is the uncompressed size of a block, the unit of compression and checksums.
const BlockBytes = 4096

const (
	formatVersion = 1
	magic         = 0x47534452 // "RDSG"

	// The trailer is six uint32 fields: table length, table checksum, metadata length, version,
	// magic, and the checksum of the metadata and the preceding five fields.
	trailerBytes = 24

	// A stored block is its payload, an encoding byte and a checksum.
	blockSuffixBytes    = 5
	maxStoredBlockBytes = BlockBytes + blockSuffixBytes
	encodingRaw         = 0
	encodingMinLZ       = 1

	maxFileBytes = math.MaxUint32
)

var (
	// ErrCorrupt is wrapped by every checksum or decoding failure, and reported for a missing or unreadable file.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrUnsupportedVersion reports intact data in a format that this build does not know.
	ErrUnsupportedVersion = errors.New("unsupported format version")
	// ErrClosed reports a read after Close.
	ErrClosed = errors.New("store is closed")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// computeBlockChecksum is seeded with the block number, so that a misplaced block fails the check.
func computeBlockChecksum(number uint64, data []byte) uint32 {
	return crc32.Update(uint32(number)^uint32(number>>32), castagnoli, data)
}

// appendBlock appends the stored form of block. It compresses only if that saves an eighth.
func appendBlock(output []byte, number uint64, block []byte) []byte {
	start := len(output)
	output = slices.Grow(output, minlz.MaxEncodedLen(BlockBytes)+blockSuffixBytes)
	compressed := minlz.TryEncode(output[start:cap(output)], block, minlz.LevelSuperFast)
	if compressed != nil && len(compressed) <= BlockBytes-BlockBytes/8 {
		output = append(output[:start+len(compressed)], encodingMinLZ)
	} else {
		output = append(append(output, block...), encodingRaw)
	}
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

// decodeBlock verifies stored and expands it into block.
func decodeBlock(block *[BlockBytes]byte, number uint64, stored []byte) error {
	if err := verifyBlock(number, stored); err != nil {
		return err
	}
	payload, encoding := stored[:len(stored)-blockSuffixBytes], stored[len(stored)-blockSuffixBytes]
	if encoding == encodingRaw && len(payload) == BlockBytes {
		copy(block[:], payload)
		return nil
	}
	if length, err := minlz.DecodedLen(payload); encoding == encodingMinLZ && err == nil && length == BlockBytes {
		if decoded, err := minlz.Decode(block[:], payload); err == nil && len(decoded) == BlockBytes {
			return nil
		}
	}
	return fmt.Errorf("%w: block %#x: invalid payload of %d bytes with encoding %d", ErrCorrupt, number, len(payload), encoding)
}

// blockTable maps block numbers to file offsets.
type blockTable struct {
	firstNumber uint64
	numbers     []uint64 // nil if the block numbers are consecutive
	offsets     []uint32 // one per block, and the end of the last block
}

// decodeBlockTable decodes pairs of (number delta, stored length), which must cover blockAreaBytes.
func decodeBlockTable(data []byte, blockAreaBytes int64) (blockTable, error) {
	table := blockTable{offsets: make([]uint32, 1, len(data)/3+2), numbers: make([]uint64, 0, len(data)/3+1)}
	var number uint64
	var offset int64
	for len(data) > 0 {
		delta, deltaBytes := binary.Uvarint(data)
		if deltaBytes <= 0 || number+delta < number || (delta == 0 && offset > 0) {
			return table, fmt.Errorf("%w: invalid block number after %#x", ErrCorrupt, number)
		}
		length, lengthBytes := binary.Uvarint(data[deltaBytes:])
		if lengthBytes <= 0 || length <= blockSuffixBytes || length > maxStoredBlockBytes {
			return table, fmt.Errorf("%w: invalid block length %d", ErrCorrupt, length)
		}
		data, number, offset = data[deltaBytes+lengthBytes:], number+delta, offset+int64(length)
		table.numbers, table.offsets = append(table.numbers, number), append(table.offsets, uint32(offset))
	}
	if offset != blockAreaBytes || offset > maxFileBytes {
		return table, fmt.Errorf("%w: expected %d bytes of blocks, actual %d", ErrCorrupt, offset, blockAreaBytes)
	}
	if count := len(table.numbers); count > 0 && number-table.numbers[0] == uint64(count-1) {
		table.firstNumber, table.numbers = table.numbers[0], nil
	}
	return table, nil
}

func (t *blockTable) getBlockCount() int { return len(t.offsets) - 1 }

func (t *blockTable) getMemoryBytes() int64 { return int64(8*cap(t.numbers) + 4*cap(t.offsets)) }

func (t *blockTable) getNumber(index int) uint64 {
	if t.numbers == nil {
		return t.firstNumber + uint64(index)
	}
	return t.numbers[index]
}

func (t *blockTable) findIndex(number uint64) (index int, found bool) {
	if t.numbers == nil {
		return int(number - t.firstNumber), number-t.firstNumber < uint64(t.getBlockCount())
	}
	return slices.BinarySearch(t.numbers, number)
}
