package tree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

const proofVersion = 1

// Proof shows that a key has a given value hash, or is absent, in the tree with a given root. It is
// the binary encoding that docs/tree-format.md specifies: the nodes on the search path of the key.
// It therefore reveals the keys and hashes of the other entries of those nodes.
type Proof []byte

// Prove returns the inclusion or absence proof for key at the current root.
func (t *Tree) Prove(key []byte) (Proof, error) {
	t.rehashNodes()
	proof := Proof{proofVersion}
	node, err := t.loadRoot()
	for err == nil {
		proof = append(proof, node.level, node.count)
		proof = append(proof, node.getKeys()...)
		proof = append(proof, node.getImage()[imageHeaderBytes:]...)
		index := node.searchKey(key)
		if node.level == 0 || index == node.getLength() {
			return slices.Clip(proof), nil
		}
		node, err = t.loadChild(step{node, index})
	}
	return nil, err
}

// VerifyProof checks proof against root. It returns whether key exists in that tree, and if so its
// value hash, which the caller compares with HashValue. Every error wraps ErrInvalidProof.
func VerifyProof(root Hash, key []byte, proof Proof) (valueHash Hash, found bool, err error) {
	input := decoder{data: proof}
	if version := input.readByte(); version != proofVersion {
		return Hash{}, false, fmt.Errorf("%w: expected version %d, actual %d", ErrInvalidProof, proofVersion, version)
	}
	for expected, depth := root, 0; ; depth++ {
		level, entries := decodeProofNode(&input)
		if input.hasFailed {
			return Hash{}, false, fmt.Errorf("%w: node %d is truncated or malformed", ErrInvalidProof, depth)
		}
		node := buildNode(new(nodeBuffer), level, entries)
		if actual := node.Hash(); actual != expected {
			return Hash{}, false, fmt.Errorf("%w: node %d: expected hash %s, actual %s", ErrInvalidProof, depth, expected, actual)
		}
		index, found := node.findKey(key)
		if level > 0 && index < len(entries) {
			expected = entries[index].value.Hash
			continue
		}
		if input.getUnreadLength() > 0 {
			return Hash{}, false, fmt.Errorf("%w: %d trailing bytes", ErrInvalidProof, input.getUnreadLength())
		}
		if !found {
			return Hash{}, false, nil
		}
		return entries[index].value.Hash, true, nil
	}
}

// decodeProofNode sets input.hasFailed unless the node is complete and has ascending keys.
func decodeProofNode(input *decoder) (level uint8, entries []entry) {
	level = input.readByte()
	entries = make([]entry, input.readByte())
	for index := range entries {
		length := binary.BigEndian.Uint16([]byte{input.readByte(), input.readByte()})
		entries[index].key = input.readBytes(int(length))
	}
	for index := range entries {
		copy(entries[index].value.Hash[:], input.readBytes(HashSize))
	}
	if len(entries) > maxFanout || !slices.IsSortedFunc(entries, func(first, second entry) int { return bytes.Compare(first.key, second.key) }) {
		input.markFailed()
	}
	return level, entries
}
