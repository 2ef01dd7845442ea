package tree

import (
	"math/bits"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

// Path is the position of a key, present or absent, in the Tree that returned it. It saves Apply the search
// for that key, and is ignored once the tree has gained or lost a key. The zero Path is always ignored.
type Path struct {
	keysVersion uint64
	indexes     [maxLevel + 1]uint8 // the entry index on each level
	rootLevel   uint8
	isFound     bool
}

// Rank returns an integer that never descends as the key ascends, among the Paths of one state of a Tree. Sorting
// by it reads no key. Keys have equal ranks only if they are absent and adjacent, or if the tree has over 10 levels.
func (p *Path) Rank() uint64 {
	const indexBits = 6 // An index is less than maxFanout, except that of an absent key in its leaf.
	var rank uint64
	shift := 64
	for level := p.rootLevel; level > 0; level-- {
		if shift -= indexBits; shift < indexBits+2 {
			return rank
		}
		rank |= uint64(p.indexes[level]) << shift
	}
	position := 2 * uint64(p.indexes[0])
	if p.isFound {
		position++
	}
	return rank | position<<(shift-indexBits-2)
}

// Lookup is one key of GetBatch, and its result.
type Lookup struct {
	Key   []byte
	Found bool
	// Value is zero unless Found.
	Value Value
	Path  Path
}

// cursor is the state of one Lookup during a descent.
type cursor struct {
	// node is nil if it is not loaded. Its entry in parent is in the Lookup's Path.
	node, parent *Node
	low, high    uint8 // the result of node.searchHeads
}

// deferredLookups holds the lookups of one GetBatch that wait for a node.
type deferredLookups struct {
	indexes []int // in the argument of GetBatch
	loads   []nodeLoad
	retries []Lookup
}

var deferredLookupsPool = sync.Pool{New: func() any { return new(deferredLookups) }}

// GetBatch looks up keys, which may be in any order. It is faster than Get on a tree that is not
// in the CPU cache, because the cache misses of the keys overlap. It reads the missing nodes of
// all keys together, with one call of the RecordSource per level.
func (t *Tree) GetBatch(lookups []Lookup) error {
	root, err := t.loadRoot()
	if err != nil {
		return err
	}
	return t.lookUpKeys(root, lookups, 1)
}

// lookUpKeys adds useCount to the leaves that are loaded. A leaf that it reads starts at 0, so one
// that is used only once is evicted first.
func (t *Tree) lookUpKeys(root *Node, lookups []Lookup, useCount uint8) error {
	var buffer [maxStageLength]cursor
	var deferred *deferredLookups
	prefetch.ReadFrom(root, wholeNodeBytes)
	for start := 0; start < len(lookups); start += len(buffer) {
		stage := lookups[start:min(start+len(buffer), len(lookups))]
		cursors := buffer[:len(stage)]
		for index := range cursors {
			cursors[index] = cursor{node: root}
		}
		for level := root.level; level > 0; level-- {
			t.descendLevel(stage, cursors)
			prefetchForSearch(cursors, level-1)
		}
		searchLeaves(stage, cursors, useCount)
		for index := range cursors {
			c, lookup := &cursors[index], &stage[index]
			if c.node != nil {
				t.finishLookup(lookup, c, root.level)
				continue
			}
			if deferred == nil {
				deferred = deferredLookupsPool.Get().(*deferredLookups)
			}
			deferred.addLookup(start+index, lookup.Key, step{c.parent, int(lookup.Path.indexes[c.parent.level])})
		}
	}
	if deferred == nil {
		return nil
	}
	defer deferred.releaseToPool()
	if err := t.loadChildren(deferred.loads); err != nil {
		return err
	}
	err := t.lookUpKeys(root, deferred.retries, 0)
	for retryIndex, index := range deferred.indexes {
		lookups[index] = deferred.retries[retryIndex]
	}
	return err
}

// descendLevel moves cursors from internal nodes to their children.
func (t *Tree) descendLevel(stage []Lookup, cursors []cursor) {
	var undecidedMask uint64
	for index := range cursors {
		c, lookup := &cursors[index], &stage[index]
		if c.node == nil {
			continue
		}
		low, high := c.node.searchHeads(lookup.Key)
		if low == high {
			t.descendCursor(lookup, c, low)
			continue
		}
		if index == 0 || c.node != cursors[index-1].node {
			c.node.prefetchKeys()
		}
		c.low, c.high, undecidedMask = uint8(low), uint8(high), undecidedMask|1<<index
	}
	for ; undecidedMask != 0; undecidedMask &= undecidedMask - 1 {
		index := bits.TrailingZeros64(undecidedMask)
		c, lookup := &cursors[index], &stage[index]
		entryIndex, _ := c.node.searchRange(lookup.Key, int(c.low), int(c.high))
		t.descendCursor(lookup, c, entryIndex)
	}
}

// descendCursor takes the last child for a key that is greater than all others.
func (t *Tree) descendCursor(lookup *Lookup, c *cursor, entryIndex int) {
	parent := step{c.node, min(entryIndex, c.node.getLength()-1)}
	lookup.Path.indexes[parent.node.level] = uint8(parent.index)
	c.parent, c.node = parent.node, t.getChild(parent)
}

func prefetchForSearch(cursors []cursor, level uint8) {
	var nodes nodeList
	for index := range cursors {
		nodes.addNode(cursors[index].node)
	}
	if level == 0 {
		nodes.prefetchNodes(leafSearchBytes)
	} else {
		nodes.prefetchNodes(internalSearchBytes)
	}
}

// searchLeaves prefetches the entries that finishLookup reads.
func searchLeaves(stage []Lookup, cursors []cursor, useCount uint8) {
	for index := range cursors {
		c := &cursors[index]
		if c.node == nil || c.node.isPendingDelta {
			c.node = nil
			continue
		}
		c.node.useCount = min(c.node.useCount+useCount, maxUseCount)
		low, high := c.node.searchHeads(stage[index].Key)
		if c.low, c.high = uint8(low), uint8(high); high-low > 1 {
			c.node.prefetchKeys()
		} else if low < high {
			prefetchBytes(c.node.getKey(low))
			c.node.prefetchValue(low)
		}
	}
}

func (t *Tree) finishLookup(lookup *Lookup, c *cursor, rootLevel uint8) {
	index, found := c.node.searchRange(lookup.Key, int(c.low), int(c.high))
	path := &lookup.Path
	path.keysVersion, path.indexes[0], path.rootLevel, path.isFound = t.keysVersion, uint8(index), rootLevel, found
	if lookup.Found = found; found {
		c.node.readValue(index, &lookup.Value)
	} else {
		lookup.Value = Value{}
	}
}

func (d *deferredLookups) addLookup(index int, key []byte, parent step) {
	// Sorted keys load a node once. Others may load it twice, and the second copy is dropped.
	if len(d.loads) == 0 || d.loads[len(d.loads)-1].step != parent {
		d.loads = appendLoad(d.loads, parent)
	}
	d.indexes, d.retries = append(d.indexes, index), append(d.retries, Lookup{Key: key})
}

func (d *deferredLookups) releaseToPool() {
	clear(d.retries)
	d.indexes, d.retries, d.loads = d.indexes[:0], d.retries[:0], clearLoads(d.loads)
	deferredLookupsPool.Put(d)
}
