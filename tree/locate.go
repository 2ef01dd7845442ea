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

// absentLeaf stands for a leaf that is not loaded during a descent. It is never modified.
var absentLeaf = &Node{isPendingDelta: true}

// deferredLookups holds the lookups of one GetBatch that wait for their leaves.
type deferredLookups struct {
	lookupIndexes []int
	parents       []step // parallel to lookupIndexes
	loads         []nodeLoad
}

var deferredLookupsPool = sync.Pool{New: func() any { return new(deferredLookups) }}

// GetBatch looks up keys, which may be in any order. It is faster than Get on a tree that is not
// in the CPU cache, because the cache misses of the keys overlap. It reads all missing leaves with
// one call of the RecordSource.
func (t *Tree) GetBatch(lookups []Lookup) error {
	root, err := t.loadRoot()
	if err != nil {
		return err
	}
	var nodes [maxPrefetchedNodes]*Node
	var parents [maxPrefetchedNodes]step
	var deferred *deferredLookups
	for start := 0; start < len(lookups); start += len(nodes) {
		batch := lookups[start:min(start+len(nodes), len(lookups))]
		for index := range batch {
			nodes[index], batch[index] = root, Lookup{Key: batch[index].Key}
		}
		if err := t.descendBatch(batch, nodes[:len(batch)], &parents); err != nil {
			return err
		}
		for index, leaf := range nodes[:len(batch)] {
			if !leaf.isPendingDelta {
				leaf.useCount = min(leaf.useCount+1, maxUseCount)
				t.finishLookup(&batch[index], leaf, root.level)
				continue
			}
			if deferred == nil {
				deferred = deferredLookupsPool.Get().(*deferredLookups)
			}
			deferred.addLookup(start+index, parents[index])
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
	for index, lookupIndex := range deferred.lookupIndexes {
		t.finishLookup(&lookups[lookupIndex], deferred.parents[index].getChild(), root.level)
	}
	return nil
}

func (d *deferredLookups) addLookup(lookupIndex int, parent step) {
	// Sorted keys load a leaf once. Others rarely share one, and then load it twice.
	if len(d.loads) == 0 || d.loads[len(d.loads)-1].step != parent {
		d.loads = append(d.loads, nodeLoad{step: parent})
	}
	d.lookupIndexes, d.parents = append(d.lookupIndexes, lookupIndex), append(d.parents, parent)
}

func (d *deferredLookups) releaseToPool() {
	clear(d.parents)
	clear(d.loads)
	d.lookupIndexes, d.parents, d.loads = d.lookupIndexes[:0], d.parents[:0], d.loads[:0]
	deferredLookupsPool.Put(d)
}

func (t *Tree) finishLookup(lookup *Lookup, leaf *Node, rootLevel uint8) {
	entryIndex := leaf.searchKey(lookup.Key)
	if lookup.Found = leaf.hasKeyAt(entryIndex, lookup.Key); lookup.Found {
		lookup.Value = leaf.getValue(entryIndex)
	}
	if lookup.Found && rootLevel < maxPathNodes {
		lookup.Path = Path{lookup.Path.indexes<<pathIndexBits | uint64(entryIndex), t.keysVersion}
	} else {
		lookup.Path = Path{}
	}
}

// descendBatch replaces nodes, which are on one level, by the leaves of the keys, and sets parents to
// their entries. It loads internal nodes only: a result may be a pending delta or absentLeaf.
func (t *Tree) descendBatch(batch []Lookup, nodes []*Node, parents *[maxPrefetchedNodes]step) (err error) {
	for {
		t.prefetchNodes(nodes, prefetchForSearch)
		if nodes[0].level == 0 {
			return nil
		}
		for index, node := range nodes {
			lookup := &batch[index]
			entryIndex := min(node.searchKey(lookup.Key), node.getLength()-1)
			lookup.Path.indexes = lookup.Path.indexes<<pathIndexBits | uint64(entryIndex)
			parents[index] = step{node, entryIndex}
			switch nodes[index] = node.children[entryIndex]; {
			case nodes[index] != nil:
			case node.level == 1:
				nodes[index] = absentLeaf
			default:
				if nodes[index], err = t.loadChild(node, entryIndex); err != nil {
					return err
				}
			}
		}
	}
}
