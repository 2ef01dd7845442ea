package tree

import "sync"

const (
	pathIndexBits = 6 // holds an entry index, which is less than maxFanout
	maxPathNodes  = 64 / pathIndexBits
)

// Path is the position of an existing key in the Tree that returned it. It saves Apply the search
// for that key, and is ignored once the tree has gained or lost a key. The zero Path is always ignored.
type Path struct {
	indexes     uint64 // the entry index on each level, starting with the leaf in the lowest bits
	keysVersion uint64
}

func (p Path) getIndex(level uint8) int { return int(p.indexes >> (pathIndexBits * level) % maxFanout) }

// Lookup is one key of GetBatch, and its result.
type Lookup struct {
	Key   []byte
	Found bool
	// Value and Path are zero unless Found.
	Value Value
	Path  Path
}

// absentNode stands for a node that is not loaded during a descent. It is never modified.
var absentNode = &Node{isPendingDelta: true}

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
	var nodes [maxPrefetchedNodes]*Node
	var parents [maxPrefetchedNodes]step
	var deferred *deferredLookups
	for start := 0; start < len(lookups); start += len(nodes) {
		batch := lookups[start:min(start+len(nodes), len(lookups))]
		t.descendBatch(root, batch, nodes[:len(batch)], &parents)
		for index, leaf := range nodes[:len(batch)] {
			if !leaf.isPendingDelta {
				leaf.useCount = min(leaf.useCount+useCount, maxUseCount)
				t.finishLookup(&batch[index], leaf, root.level)
				continue
			}
			if deferred == nil {
				deferred = deferredLookupsPool.Get().(*deferredLookups)
			}
			deferred.addLookup(start+index, batch[index].Key, parents[index])
		}
	}
	if deferred == nil {
		return nil
	}
	defer deferred.releaseToPool()
	if err := t.readChildren(deferred.loads); err != nil {
		return err
	}
	for _, load := range deferred.loads {
		t.installChild(load.step, load.child)
	}
	err := t.lookUpKeys(root, deferred.retries, 0)
	for retryIndex, index := range deferred.indexes {
		lookups[index] = deferred.retries[retryIndex]
	}
	return err
}

func (d *deferredLookups) addLookup(index int, key []byte, parent step) {
	// Sorted keys load a node once. Others may load it twice, and the second copy is dropped.
	if len(d.loads) == 0 || d.loads[len(d.loads)-1].step != parent {
		d.loads = append(d.loads, nodeLoad{step: parent})
	}
	d.indexes, d.retries = append(d.indexes, index), append(d.retries, Lookup{Key: key})
}

func (d *deferredLookups) releaseToPool() {
	clear(d.retries)
	clear(d.loads)
	d.indexes, d.retries, d.loads = d.indexes[:0], d.retries[:0], d.loads[:0]
	deferredLookupsPool.Put(d)
}

func (t *Tree) finishLookup(lookup *Lookup, leaf *Node, rootLevel uint8) {
	entryIndex := leaf.searchKey(lookup.Key)
	lookup.Found = leaf.hasKeyAt(entryIndex, lookup.Key)
	if lookup.Found {
		lookup.Value = leaf.getValue(entryIndex)
	}
	if lookup.Found && rootLevel < maxPathNodes {
		lookup.Path = Path{lookup.Path.indexes<<pathIndexBits | uint64(entryIndex), t.keysVersion}
	} else {
		lookup.Path = Path{}
	}
}

// descendBatch sets nodes to the leaves of the keys, and parents to their entries. Where a node on
// the way is not loaded, they are a pending delta or absentNode, and its entry.
func (t *Tree) descendBatch(root *Node, batch []Lookup, nodes []*Node, parents *[maxPrefetchedNodes]step) {
	for index := range batch {
		nodes[index], batch[index] = root, Lookup{Key: batch[index].Key}
	}
	t.prefetchNodes(nodes, prefetchForSearch)
	for range root.level {
		for index, node := range nodes {
			if node == absentNode {
				continue
			}
			lookup := &batch[index]
			entryIndex := min(node.searchKey(lookup.Key), node.getLength()-1)
			lookup.Path.indexes = lookup.Path.indexes<<pathIndexBits | uint64(entryIndex)
			parents[index] = step{node, entryIndex}
			nodes[index] = node.children[entryIndex]
			if nodes[index] == nil {
				nodes[index] = absentNode
			}
		}
		t.prefetchNodes(nodes, prefetchForSearch)
	}
}
