package wire

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// LargeClusterNodeCount is the size from which relays collect shards for each other, and clients are slower
// to leave a relay.
const LargeClusterNodeCount = 100

// ChooseRelay assigns key to one of relayIDs, or to 0 if there are none, by rendezvous hashing: keys
// spread evenly, and adding or removing a relay moves only that relay's keys.
func ChooseRelay(key uint64, relayIDs []uint32) uint32 {
	if len(relayIDs) == 0 {
		return 0
	}
	return slices.MinFunc(relayIDs, OrderRelays(key))
}

// OrderRelays returns the comparison that sorts relay IDs by key's preference.
func OrderRelays(key uint64) func(a, b uint32) int {
	getRank := func(id uint32) uint64 {
		var input [12]byte
		binary.LittleEndian.PutUint64(input[:], key)
		binary.LittleEndian.PutUint32(input[8:], id)
		return xxhash.Sum64(input[:])
	}
	return func(a, b uint32) int { return cmp.Compare(getRank(a), getRank(b)) }
}
