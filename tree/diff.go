package tree

import (
	"bytes"
	"fmt"
	"slices"
)

// Diff iterates in key order over the keys whose value hashes differ between two stored trees. It
// skips subtrees with equal hashes, so it reads O(height) nodes per change at most, and O(height)
// nodes to reach the start of a range. A Diff has one user at a time.
type Diff struct {
	reader        DiffReader
	from, to      Ref
	keyRange      Range
	before, after diffCursor
	// The memory of each cursor's current leaf.
	beforeLeaf, afterLeaf nodeBuffer
	decoder               nodeDecoder
	change                Change
	keyBuffer             []byte // backs change.Key
	isStarted             bool
	nodesRead             int
	err                   error
}

// diffCursor is a path whose last step is the first unconsumed entry, at any level. It is empty at
// the end of the tree.
type diffCursor []step

// NewDiff returns the changes from one tree to another within keyRange. It retains keyRange, and
// reads nothing before Next.
func NewDiff(reader DiffReader, from, to Ref, keyRange Range) *Diff {
	return &Diff{reader: reader, from: from, to: to, keyRange: keyRange, keyBuffer: []byte{}}
}

// Change returns the current change, which Next overwrites. Its Key is a copy in a buffer that
// Next overwrites too.
func (d *Diff) Change() *Change { return &d.change }

// Err returns the error that ended the iteration. The changes are complete only if it is nil.
func (d *Diff) Err() error { return d.err }

// NodesRead returns the number of nodes read so far.
func (d *Diff) NodesRead() int { return d.nodesRead }

// SetRange continues the iteration in another range, and reuses the nodes already read. The range
// must not start before the end of the previous one.
func (d *Diff) SetRange(keyRange Range) {
	d.keyRange = keyRange
	d.before.skipToKey(keyRange.Start)
	d.after.skipToKey(keyRange.Start)
}

// Next advances to the next change. It returns false at the end of the range or after an error.
func (d *Diff) Next() bool {
	if !d.isStarted {
		d.isStarted = true
		if d.from.Hash != d.to.Hash {
			d.openRoot(&d.before, d.from)
			d.openRoot(&d.after, d.to)
		}
	}
	for d.err == nil && len(d.before)+len(d.after) > 0 {
		d.skipEqualLeafEntries()
		before, beforeLevel := d.before.getTop()
		after, afterLevel := d.after.getTop()
		order := afterLevel - beforeLevel
		if order == 0 {
			order = bytes.Compare(before.node.getKey(before.index), after.node.getKey(after.index))
		}
		equalEntries := order == 0 && *before.node.getEntryHash(before.index) == *after.node.getEntryHash(after.index)
		if !equalEntries && max(beforeLevel, afterLevel) > 0 {
			if beforeLevel >= afterLevel {
				d.descendCursor(&d.before, &d.beforeLeaf)
			}
			if afterLevel >= beforeLevel {
				d.descendCursor(&d.after, &d.afterLeaf)
			}
			continue
		}
		// The entries are two equal subtrees, or one or two leaf entries. Consume the lowest key.
		lowest := before
		if order > 0 {
			lowest = after
		}
		key := lowest.node.getKey(lowest.index)
		if d.keyRange.endsAtOrBefore(key) {
			return false
		}
		if equalEntries {
			d.before.advanceEntry()
			d.after.advanceEntry()
			continue
		}
		d.keyBuffer = append(d.keyBuffer[:0], key...)
		d.change = Change{Key: slices.Clip(d.keyBuffer), HasBefore: order <= 0, HasAfter: order >= 0}
		if d.change.HasBefore {
			d.change.Before = before.node.getValue(before.index)
			d.before.advanceEntry()
		}
		if d.change.HasAfter {
			d.change.After = after.node.getValue(after.index)
			d.after.advanceEntry()
		}
		return true
	}
	return false
}

func (d *Diff) openRoot(cursor *diffCursor, root Ref) {
	if d.err == nil && !root.IsEmpty() {
		node, err := readNode(d.reader, root)
		d.pushNode(cursor, node, err)
	}
}

// skipEqualLeafEntries is a fast path, which stops at the last entry of either leaf.
func (d *Diff) skipEqualLeafEntries() {
	before, beforeLevel := d.before.getTop()
	after, afterLevel := d.after.getTop()
	if beforeLevel != 0 || afterLevel != 0 {
		return
	}
	for before.index+1 < before.node.getLength() && after.index+1 < after.node.getLength() &&
		*before.node.getEntryHash(before.index) == *after.node.getEntryHash(after.index) &&
		bytes.Equal(before.node.getKey(before.index), after.node.getKey(after.index)) {
		before.index++
		after.index++
	}
	d.before[len(d.before)-1].index, d.after[len(d.after)-1].index = before.index, after.index
}

func (d *Diff) descendCursor(cursor *diffCursor, buffer *nodeBuffer) {
	parent, level := cursor.getTop()
	switch {
	case d.err != nil:
	case level > 1:
		node, err := readChild(d.reader, parent.node, parent.index)
		d.pushNode(cursor, node, err)
	default:
		leaf, err := d.decodeLeaf(buffer, parent)
		d.pushNode(cursor, leaf, err)
	}
}

func (d *Diff) decodeLeaf(buffer *nodeBuffer, parent step) (*Node, error) {
	locator := parent.node.getLocator(parent.index)
	leaf, err := d.decoder.decodeNode(buffer, d.reader, locator)
	if err != nil {
		return nil, fmt.Errorf("read tree leaf at locator %d: %w", locator, err)
	}
	return leaf, checkChild(parent.node, parent.index, leaf)
}

func (d *Diff) pushNode(cursor *diffCursor, node *Node, err error) {
	d.nodesRead++
	d.err = err
	if err == nil {
		*cursor = append(*cursor, step{node: node})
		cursor.skipToKey(d.keyRange.Start)
	}
}

// getTop returns the first unconsumed entry and its level, which is -1 at the end of the tree.
func (c diffCursor) getTop() (step, int) {
	if len(c) == 0 {
		return step{}, -1
	}
	return c[len(c)-1], int(c[len(c)-1].node.level)
}

func (c *diffCursor) advanceEntry() {
	for len(*c) > 0 {
		top := &(*c)[len(*c)-1]
		top.index++
		if top.index < top.node.getLength() {
			return
		}
		*c = (*c)[:len(*c)-1]
	}
}

// skipToKey consumes the entries whose keys are less than key, without reading nodes.
func (c *diffCursor) skipToKey(key []byte) {
	for len(*c) > 0 {
		top := &(*c)[len(*c)-1]
		top.index = max(top.index, top.node.searchKey(key))
		if top.index < top.node.getLength() {
			return
		}
		*c = (*c)[:len(*c)-1]
		c.advanceEntry()
	}
}

// endsAtOrBefore reports whether key and all greater keys are outside the range.
func (r Range) endsAtOrBefore(key []byte) bool {
	return len(r.End) > 0 && bytes.Compare(r.End, key) <= 0
}
