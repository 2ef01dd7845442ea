// Package byteprefix compares the starts of keys.
package byteprefix

import (
	"encoding/binary"
	"math/bits"
)

// CountShared returns the length of the longest common prefix.
func CountShared(first, second []byte) int {
	length, limit := 0, min(len(first), len(second))
	for ; length+8 <= limit; length += 8 {
		if difference := binary.LittleEndian.Uint64(first[length:]) ^ binary.LittleEndian.Uint64(second[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && first[length] == second[length] {
		length++
	}
	return length
}
