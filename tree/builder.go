package tree

import (
	"bytes"
	"slices"
)

// Builder computes the root of a tree from its entries in key order, in O(height) memory. The zero
// value is an empty Builder.
type Builder struct {
	levels  []builderLevel
	lastKey []byte
}

// builderLevel holds the entries of one level that are not in a node yet.
type builderLevel struct {
	entries    []entry
	priorities []uint32
}

// Add appends an entry. key must be greater than the previous key, and is not retained. An error
// leaves the Builder unchanged.
func (b *Builder) Add(key []byte, valueHash Hash) error {
	if err := validateKey(key, b.lastKey, len(b.levels) > 0); err != nil {
		return err
	}
	b.lastKey = bytes.Clone(key)
	b.appendEntry(0, b.lastKey, valueHash)
	return nil
}

// Finish returns the root hash and resets the Builder.
func (b *Builder) Finish() Hash {
	defer func() { *b = Builder{} }()
	if len(b.levels) == 0 {
		return emptyRoot
	}
	for level := uint8(0); ; level++ {
		b.emitNodes(level, true)
		if parent := b.levels[level+1].entries; len(parent) == 1 && len(b.levels) == int(level)+2 {
			return parent[0].value.Hash
		}
	}
}

func (b *Builder) appendEntry(level uint8, key []byte, hash Hash) {
	if int(level) == len(b.levels) {
		b.levels = append(b.levels, builderLevel{})
	}
	pending := &b.levels[level]
	pending.entries = append(pending.entries, entry{key: key, value: Value{Hash: hash}})
	pending.priorities = append(pending.priorities, computePriority(level, key))
	b.emitNodes(level, false)
}

func (b *Builder) emitNodes(level uint8, atEnd bool) {
	for {
		pending := &b.levels[level]
		length := findBoundary(pending.priorities, atEnd)
		if length == 0 {
			return
		}
		key, hash := pending.entries[length-1].key, buildNode(level, pending.entries[:length]).Hash()
		pending.entries = slices.Delete(pending.entries, 0, length)
		pending.priorities = slices.Delete(pending.priorities, 0, length)
		b.appendEntry(level+1, key, hash)
	}
}
