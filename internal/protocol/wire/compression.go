package wire

import (
	"fmt"

	"github.com/minio/minlz"
)

// MaxDecompressedBytes bounds the result of DecompressChanges.
const MaxDecompressedBytes = minlz.MaxBlockSize

// GetMaxCompressedBytes returns the capacity that CompressChanges needs for byteCount bytes.
func GetMaxCompressedBytes(byteCount int) int { return minlz.MaxEncodedLen(byteCount) }

// CompressChanges returns packed changes as one MinLZ block, in the capacity of buffer. The level has the
// ratio of Zstandard's fastest at a quarter of its CPU time, both ways.
func CompressChanges(buffer, changes []byte) ([]byte, error) {
	return minlz.Encode(buffer, changes, minlz.LevelSuperFastSIMD)
}

// DecompressChanges is the inverse of CompressChanges. allocate returns an empty slice with the given capacity,
// which is at most MaxDecompressedBytes.
func DecompressChanges(compressed []byte, allocate func(byteCount int) []byte) ([]byte, error) {
	isMinLZ, byteCount, err := minlz.IsMinLZ(compressed)
	if err != nil {
		return nil, err
	}
	if !isMinLZ {
		return nil, fmt.Errorf("%w: the changes are not a MinLZ block", ErrMalformed)
	}
	return minlz.Decode(allocate(byteCount), compressed)
}
