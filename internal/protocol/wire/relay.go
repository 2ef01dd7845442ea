package wire

import (
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// OrderRelays returns the comparison that sorts relay IDs by key's preference, by rendezvous hashing: keys
// spread evenly, and adding or removing a relay moves only that relay's keys.
func OrderRelays(key uint64) func(a, b uint32) int {
	getRank := func(id uint32) uint64 {
		var input [12]byte
		binary.LittleEndian.PutUint64(input[:], key)
		binary.LittleEndian.PutUint32(input[8:], id)
		return xxhash.Sum64(input[:])
	}
	return func(a, b uint32) int { return cmp.Compare(getRank(a), getRank(b)) }
}
