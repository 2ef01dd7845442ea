package tree

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// computeHead returns the 8 bytes of key from start on, padded with zeros, as an integer with the same order.
func computeHead(key []byte, start int) uint64 {
	switch {
	case start+8 <= len(key):
		return binary.BigEndian.Uint64(key[start:])
	case len(key) >= 8:
		return binary.BigEndian.Uint64(key[len(key)-8:]) << uint(8*(start+8-len(key)))
	}
	var padded [8]byte
	copy(padded[:], key[start:])
	return binary.BigEndian.Uint64(padded[:])
}

// truncateHead keeps the first bytes of head that fit T.
func truncateHead[T uint32 | uint64](head uint64) T {
	return T(head >> bits.LeadingZeros64(uint64(^T(0))))
}

func fillHeads[T uint32 | uint64](heads []T, keys []byte, offsets []uint32, prefixLength int) {
	for index := range heads {
		heads[index] = truncateHead[T](computeHead(keys[offsets[index]+keyLengthBytes:offsets[index+1]], prefixLength))
	}
}

// findEqualHeads returns the range of the heads that equal head, or the empty range where it belongs.
func findEqualHeads[T uint32 | uint64](heads []T, head T) (low, high int) {
	if len(heads) == 0 {
		return 0, 0
	}
	// The steps have no branch on the data, which would be mispredicted half of the time.
	for length := len(heads); length > 1; length -= length / 2 {
		_, isLess := bits.Sub64(uint64(heads[low+length/2]), uint64(head), 0)
		low += length / 2 & -int(isLess)
	}
	_, isLess := bits.Sub64(uint64(heads[low]), uint64(head), 0)
	low += int(isLess)
	for high = low; high < len(heads) && heads[high] == head; high++ {
	}
	return low, high
}

// searchHeads returns the range of the entries that key must be compared with. The earlier ones are less than
// key, and the later ones greater. It reads no key, unless the shared prefix is longer than inlinePrefixBytes.
func (n *Node) searchHeads(key []byte) (low, high int) {
	prefixLength := int(n.prefixLength)
	if !n.hasShortPrefixOf(key) {
		if prefix := n.getPrefix(); !bytes.HasPrefix(key, prefix) {
			if bytes.Compare(key, prefix) < 0 {
				return 0, 0
			}
			return n.getLength(), n.getLength()
		}
	}
	head := computeHead(key, prefixLength)
	if n.level == 0 {
		return findEqualHeads(n.getLeafHeads(), truncateHead[uint32](head))
	}
	return findEqualHeads(n.getInternalHeads(), head)
}

// hasShortPrefixOf decides the common case without a branch on the lengths: it is true only if key starts with a prefix of up to 16 bytes.
func (n *Node) hasShortPrefixOf(key []byte) bool {
	if len(key) < 16 {
		return false
	}
	prefix := n.getInlinePrefix()
	first := bits.TrailingZeros64(binary.LittleEndian.Uint64(key) ^ binary.LittleEndian.Uint64(prefix[:]))
	second := bits.TrailingZeros64(binary.LittleEndian.Uint64(key[8:]) ^ binary.LittleEndian.Uint64(prefix[8:]))
	return first+second&-(first/64) >= 8*int(n.prefixLength)
}

func (n *Node) getPrefix() []byte {
	if n.prefixLength <= inlinePrefixBytes {
		return n.getInlinePrefix()[:n.prefixLength]
	}
	return n.getKey(0)[:n.prefixLength]
}

// searchRange completes searchHeads. It returns the index of the first key that is not less than key, and whether it is equal.
func (n *Node) searchRange(key []byte, low, high int) (index int, found bool) {
	for low < high {
		middle := (low + high) / 2
		switch order := bytes.Compare(n.getKey(middle), key); {
		case order == 0:
			return middle, true
		case order < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return low, false
}

// findKey returns the index of the first key that is not less than key, or the entry count, and whether it is equal.
func (n *Node) findKey(key []byte) (index int, found bool) {
	low, high := n.searchHeads(key)
	return n.searchRange(key, low, high)
}

// searchKey returns the index of findKey.
func (n *Node) searchKey(key []byte) int {
	index, _ := n.findKey(key)
	return index
}
