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

// priorityHasher computes a batch of priorities, which is three times as fast as computePriority.
type priorityHasher struct {
	inputs   []byte
	messages []batchhash.Message
	sums     [2 * max(maxStageLength, maxFanout)][HashSize]byte
	targets  []*uint32
}

// addKey schedules a priority, which the next finishPriorities stores in target.
func (h *priorityHasher) addKey(level uint8, key []byte, target *uint32) {
	start := len(h.inputs)
	h.inputs, h.targets = append(append(h.inputs, level), key...), append(h.targets, target)
	h.messages = append(h.messages, batchhash.Message{Domain: priorityDomain, Data: h.inputs[start:], Sum: &h.sums[len(h.messages)]})
}

func (h *priorityHasher) finishPriorities() {
	batchhash.ComputeSums(h.messages)
	for index, target := range h.targets {
		*target = binary.BigEndian.Uint32(h.sums[index][:])
	}
	clear(h.targets)
	h.inputs, h.messages, h.targets = h.inputs[:0], h.messages[:0], h.targets[:0]
}

// computePriorities returns the priorities of node, which keeps them.
func (h *priorityHasher) computePriorities(node *Node) []uint32 {
	priorities := node.getPriorities()
	if !node.hasPriorities {
		for index := range priorities {
			h.addKey(node.level, node.getKey(index), &priorities[index])
		}
		h.finishPriorities()
		node.hasPriorities = true
	}
	return priorities
}

func (n *Node) setPriorities(priorities []uint32) {
	copy(n.getPriorities(), priorities)
	n.hasPriorities = true
}
