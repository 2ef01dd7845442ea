package segment

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/minio/minlz"
)

// A stored block is its payload, an encoding byte and a checksum.
const (
	blockSuffixBytes    = 5
	maxStoredBlockBytes = BlockBytes + blockSuffixBytes
	encodingRaw         = 0
	encodingMinLZ       = 1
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

// decodeBlock verifies stored and expands it, into buffer if that has the capacity.
func decodeBlock(buffer []byte, number uint64, stored []byte) ([]byte, error) {
	if err := verifyBlock(number, stored); err != nil {
		return buffer, err
	}
	payload, encoding := stored[:len(stored)-blockSuffixBytes], stored[len(stored)-blockSuffixBytes]
	var block []byte
	var err error
	switch encoding {
	case encodingRaw:
		block = append(buffer[:0], payload...)
	case encodingMinLZ:
		if length, lengthErr := minlz.DecodedLen(payload); lengthErr == nil && length <= MaxStreamBlockBytes {
			block, err = minlz.Decode(slices.Grow(buffer[:0], length)[:length], payload)
		}
	}
	if err != nil || len(block) == 0 {
		return buffer, fmt.Errorf("%w: block %#x: invalid payload of %d bytes with encoding %d", ErrCorrupt, number, len(payload), encoding)
	}
	return block, nil
}

// decodeFullBlock is decodeBlock for a file without streams.
func decodeFullBlock(destination *Block, number uint64, stored []byte) error {
	block, err := decodeBlock(destination[:], number, stored)
	if err != nil {
		return err
	}
	if len(block) != BlockBytes {
		return fmt.Errorf("%w: block %#x: expected %d bytes, actual %d", ErrCorrupt, number, BlockBytes, len(block))
	}
	if &block[0] != &destination[0] {
		copy(destination[:], block)
	}
	return nil
}
