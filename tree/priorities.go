package tree

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/fourwinds-freight/rootdiff/internal/base/batchhash"
)

// computePriority returns the pseudorandom number that decides whether key ends a node at level.
func computePriority(level uint8, key []byte) uint32 {
	sum := sha256.Sum256(append(append(make([]byte, 0, 128), priorityDomain, level), key...))
	return binary.BigEndian.Uint32(sum[:])
}

// priorityHasher holds the buffers of computePriorities.
type priorityHasher struct {
	inputs   []byte
	messages [maxFanout]batchhash.Message
	sums     [maxFanout][HashSize]byte
}

// computePriorities returns the priorities of node, which keeps them.
func (h *priorityHasher) computePriorities(node *Node) []uint32 {
	priorities := node.getPriorities()
	if node.hasPriorities {
		return priorities
	}
	// The level replaces the second byte of each key's length.
	h.inputs = append(h.inputs[:0], node.getKeys()...)
	offsets := node.getOffsets()
	for index := range priorities {
		input := h.inputs[offsets[index]+keyLengthBytes-1 : offsets[index+1]]
		input[0] = node.level
		h.messages[index] = batchhash.Message{Domain: priorityDomain, Data: input, Sum: &h.sums[index]}
	}
	batchhash.ComputeSums(h.messages[:len(priorities)])
	for index := range priorities {
		priorities[index] = binary.BigEndian.Uint32(h.sums[index][:])
	}
	node.hasPriorities = true
	return priorities
}

func (n *Node) setPriorities(priorities []uint32) {
	copy(n.getPriorities(), priorities)
	n.hasPriorities = true
}
