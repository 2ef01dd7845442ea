package tree

import "slices"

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

// GetBatch looks up keys, which may be in any order. It is faster than Get on a tree that is not
// in the CPU cache, because the cache misses of the keys overlap.
func (t *Tree) GetBatch(lookups []Lookup) error {
	root, err := t.loadRoot()
	if err != nil {
		return err
	}
	var nodes [maxPrefetchedNodes]*Node
	for batch := range slices.Chunk(lookups, len(nodes)) {
		for index := range batch {
			nodes[index], batch[index] = root, Lookup{Key: batch[index].Key}
		}
		if err := t.descendBatch(batch, nodes[:len(batch)]); err != nil {
			return err
		}
		for index := range batch {
			lookup, leaf := &batch[index], nodes[index]
			entryIndex := leaf.searchKey(lookup.Key)
			if lookup.Found = leaf.hasKeyAt(entryIndex, lookup.Key); lookup.Found {
				lookup.Value = leaf.getValue(entryIndex)
			}
			if lookup.Found && root.level < maxPathNodes {
				lookup.Path = Path{lookup.Path.indexes<<pathIndexBits | uint64(entryIndex), t.keysVersion}
			} else {
				lookup.Path = Path{}
			}
		}
	}
	return nil
}

// descendBatch replaces nodes, which are on one level, by the leaves of the keys.
func (t *Tree) descendBatch(batch []Lookup, nodes []*Node) (err error) {
	for {
		t.prefetchNodes(nodes, prefetchForSearch)
		if nodes[0].level == 0 {
			return nil
		}
		for index, node := range nodes {
			lookup := &batch[index]
			entryIndex := min(node.searchKey(lookup.Key), node.getLength()-1)
			lookup.Path.indexes = lookup.Path.indexes<<pathIndexBits | uint64(entryIndex)
			if nodes[index], err = t.loadChild(node, entryIndex); err != nil {
				return err
			}
		}
	}
}
