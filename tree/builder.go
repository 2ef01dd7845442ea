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
	buffer  nodeBuffer
	// writer is nil unless the nodes are stored. err is its first error.
	writer NodeWriter
	record []byte
	err    error
}

// NewStoringBuilder returns a Builder that also writes each node, as Tree.Flush does.
func NewStoringBuilder(writer NodeWriter) *Builder { return &Builder{writer: writer} }

// builderLevel holds the entries of one level that are not in a node yet.
type builderLevel struct {
	entries    []entry
	priorities []uint32
}

// Add appends an entry. key must be greater than the previous key, and is not retained. An error
// leaves the Builder unchanged.
func (b *Builder) Add(key []byte, valueHash Hash) error {
	return b.AddValue(key, Value{Hash: valueHash})
}

// AddValue is Add for a Builder that stores its nodes. An error of the NodeWriter is permanent.
func (b *Builder) AddValue(key []byte, value Value) error {
	if err := validateKey(key, b.lastKey, len(b.levels) > 0); err != nil {
		return err
	}
	b.lastKey = bytes.Clone(key)
	b.appendEntry(0, b.lastKey, value)
	return b.err
}

// Finish returns the root hash and resets the Builder.
func (b *Builder) Finish() Hash {
	root, _ := b.FinishStored()
	return root.Hash
}

// FinishStored is Finish for a Builder that stores its nodes.
func (b *Builder) FinishStored() (Ref, error) {
	defer func() { *b = Builder{writer: b.writer} }()
	if len(b.levels) == 0 {
		return Ref{Hash: emptyRoot}, nil
	}
	for level := uint8(0); ; level++ {
		b.emitNodes(level, true)
		if parent := b.levels[level+1].entries; len(parent) == 1 && len(b.levels) == int(level)+2 {
			return Ref{parent[0].value.Hash, parent[0].value.Locator}, b.err
		}
	}
}

func (b *Builder) appendEntry(level uint8, key []byte, value Value) {
	if int(level) == len(b.levels) {
		b.levels = append(b.levels, builderLevel{})
	}
	pending := &b.levels[level]
	pending.entries = append(pending.entries, entry{key: key, value: value})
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
		key, node := pending.entries[length-1].key, buildNode(&b.buffer, level, pending.entries[:length])
		value := Value{Hash: node.Hash()}
		if b.writer != nil && b.err == nil {
			b.record = node.appendFullRecord(b.record[:0])
			value.Locator, b.err = b.writer.WriteNode(b.record)
		}
		pending.entries = slices.Delete(pending.entries, 0, length)
		pending.priorities = slices.Delete(pending.priorities, 0, length)
		b.appendEntry(level+1, key, value)
	}
}
