package tree

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
)

// maxBatchEdits is the number of edits that share one pass over the levels.
const maxBatchEdits = 128

// levelEdit is an edit of one level, viewed as a sorted map. Above the leaves it sets a child.
type levelEdit struct {
	key      []byte
	value    *Value // nil for a delete and above the leaves
	child    *Node
	path     Path
	isDelete bool
}

// step is one element of a path from the anchor: a node and the index of one of its entries.
type step struct {
	node  *Node
	index int
}

func (s step) getChild() *Node { return s.node.children[s.index] }

// editor holds the temporary state of one Apply. Editors are pooled, so all trees share a few
// buffers that stay in the CPU cache.
type editor struct {
	tree           *Tree
	edits          []levelEdit
	paths          []step  // for each edit that descends, the steps from the root down
	replacedLeaves []*Node // recycled after the batch, because the edits of level 1 refer to their keys
	oldData        []byte  // a copy of the leaf that is being spliced
	rechunker
}

var editorPool = sync.Pool{New: func() any { return new(editor) }}

// Apply applies edits, whose keys must be strictly ascending. It does not retain them. Deleting an
// absent key does nothing. In loaded nodes, an update does not allocate, and neither do most
// inserts and deletes.
//
// Invalid edits leave the tree unchanged. A read error makes the tree unusable; see Tree.
func (t *Tree) Apply(edits []Edit) error {
	if t.failure != nil {
		return t.failure
	}
	for index := range edits {
		if err := validateKey(edits[index].Key, edits[max(index-1, 0)].Key, index > 0); err != nil {
			return fmt.Errorf("edit %d: %w", index, err)
		}
	}
	e := editorPool.Get().(*editor)
	e.tree = t
	defer e.releaseToPool()
	// Updates with a Path go first, while no insert or delete has invalidated it.
	keysVersion := t.keysVersion
	for _, hasPath := range [...]bool{true, false} {
		for unread := edits; len(unread) > 0; {
			for e.edits = e.edits[:0]; len(unread) > 0 && len(e.edits) < maxBatchEdits; unread = unread[1:] {
				if edit := &unread[0]; hasPath == (edit.Path.keysVersion == keysVersion && !edit.Delete) {
					e.edits = append(e.edits, levelEdit{key: edit.Key, value: &edit.Value, path: edit.Path, isDelete: edit.Delete})
				}
			}
			if err := e.applyBatch(hasPath); err != nil {
				return t.discardContents(err)
			}
			e.recycleReplacedLeaves()
		}
	}
	return nil
}

func (e *editor) recycleReplacedLeaves() {
	for _, leaf := range e.replacedLeaves {
		recycleLeaf(leaf)
	}
	clear(e.replacedLeaves)
	e.replacedLeaves = e.replacedLeaves[:0]
}

func validateKey(key, previousKey []byte, hasPrevious bool) error {
	if len(key) > MaxKeyBytes {
		return fmt.Errorf("key too long: expected at most %d bytes, actual %d", MaxKeyBytes, len(key))
	}
	if hasPrevious && bytes.Compare(previousKey, key) >= 0 {
		return fmt.Errorf("keys out of order: expected a key greater than %.64q, actual %.64q", previousKey, key)
	}
	return nil
}

// releaseToPool clears all references, so that a pooled editor keeps no keys or unloaded nodes alive.
// It drops an editor that a long run of rebuilt nodes has enlarged, because clearing it would be slow.
func (e *editor) releaseToPool() {
	if max(cap(e.edits), cap(e.removed), cap(e.created)) > 4*maxBatchEdits {
		return
	}
	clear(e.edits[:cap(e.edits)])
	clear(e.paths[:cap(e.paths)])
	clear(e.path[:cap(e.path)])
	clear(e.pending[:cap(e.pending)])
	clear(e.removed[:cap(e.removed)])
	clear(e.created[:cap(e.created)])
	clear(e.entries[:])
	e.tree, e.current = nil, nil
	editorPool.Put(e)
}

// applyBatch applies e.edits to the leaves, and then edits each higher level for as long as nodes
// were replaced. hasPath states that all edits are updates with a valid Path.
func (e *editor) applyBatch(hasPath bool) error {
	t := e.tree
	for level := uint8(0); len(e.edits) > 0; level++ {
		root, err := t.loadRoot()
		if err != nil {
			return err
		}
		remaining := e.edits[:0]
		for edits := range slices.Chunk(e.edits, maxPrefetchedNodes) {
			if err := e.locateEdits(edits, root, level, hasPath); err != nil {
				return err
			}
			pathLength := len(e.paths) / len(edits)
			for index := range edits {
				if !e.editInPlace(e.paths[index*pathLength:][:pathLength], &edits[index], hasPath) {
					remaining = append(remaining, edits[index])
				}
			}
		}
		e.edits = remaining
		if len(e.edits) == 0 {
			break
		}
		if err := e.rechunkLevel(root, level); err != nil {
			return err
		}
		if level == root.level {
			switch e.removed = e.removed[:0]; len(e.created) {
			case 0:
				t.setRoot(t.createNode(0, nil))
				return nil
			case 1:
				t.setRoot(e.created[0])
				return t.collapseRoot()
			default:
				t.setRoot(t.createNode(level+1, nil))
			}
		}
		e.collectParentEdits()
	}
	return nil
}

// locateEdits fills e.paths down to level, except for the last index of each path. All edits descend
// one level at a time, so that their cache misses overlap. A key greater than all others belongs to
// the last node.
func (e *editor) locateEdits(edits []levelEdit, root *Node, level uint8, hasPath bool) (err error) {
	pathLength, purpose := int(root.level-level)+1, prefetchForSearch
	if hasPath {
		purpose = prefetchForUpdate
	}
	e.paths = slices.Grow(e.paths[:0], pathLength*len(edits))[:pathLength*len(edits)]
	var nodes [maxPrefetchedNodes]*Node
	for index := range edits {
		nodes[index] = root
	}
	for depth := range pathLength {
		e.tree.prefetchNodes(nodes[:len(edits)], purpose)
		for index, node := range nodes[:len(edits)] {
			current := &e.paths[index*pathLength+depth]
			current.node = node
			if depth > 0 && level == 0 && depth == pathLength-1 {
				// A previous edit may have loaded the same pending delta, which recycles node.
				parent := e.paths[index*pathLength+depth-1]
				current.node, err = e.tree.loadChild(parent.node, parent.index)
				if err != nil {
					return err
				}
			}
			if depth == pathLength-1 {
				continue
			}
			if hasPath {
				current.index = edits[index].path.getIndex(node.level)
			} else {
				current.index = min(node.searchKey(edits[index].key), node.getLength()-1)
			}
			// Testing for a pending delta here would wait for a cache miss.
			nodes[index] = current.getChild()
			if nodes[index] != nil {
				continue
			}
			nodes[index], err = e.tree.loadChild(node, current.index)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// editInPlace applies edit to the last node of path, or returns false if it is an insert or delete
// that may move a boundary.
func (e *editor) editInPlace(path []step, edit *levelEdit, hasPath bool) bool {
	if last := len(path) - 1; last > 0 {
		path[last].node = path[last-1].getChild() // A previous edit may have reallocated it.
	}
	node, index, found := path[len(path)-1].node, edit.path.getIndex(0), true
	if !hasPath {
		index = node.searchKey(edit.key)
		found = node.hasKeyAt(index, edit.key)
	}
	switch {
	case found == edit.isDelete:
		e.tree.keysVersion++
		return node.level == 0 && e.spliceLeaf(path, index, edit)
	case edit.isDelete:
		return true
	case edit.child != nil:
		node.children[index] = edit.child
		node.staleMask |= 1 << index
	case node.getValue(index) == *edit.value:
		return true
	default:
		node.setValue(index, edit.value)
		node.markChanged(index)
	}
	e.tree.markModified(path)
	return true
}

// collectParentEdits merges e.removed and e.created, both ascending, into edits of the next level.
func (e *editor) collectParentEdits() {
	e.edits = e.edits[:0]
	for removed, created := e.removed, e.created; len(removed)+len(created) > 0; {
		order := len(created) - len(removed)
		if len(removed) > 0 && len(created) > 0 {
			order = bytes.Compare(removed[0].getLastKey(), created[0].getLastKey())
		}
		if order < 0 {
			e.edits = append(e.edits, levelEdit{key: removed[0].getLastKey(), isDelete: true})
		} else {
			e.edits = append(e.edits, levelEdit{key: created[0].getLastKey(), child: created[0]})
			created = created[1:]
		}
		if order <= 0 {
			removed = removed[1:]
		}
	}
}

// setRoot installs a dirty root. The caller has released the previous root.
func (t *Tree) setRoot(root *Node) {
	t.anchor.children[0], t.anchor.staleMask = root, 1
}

// collapseRoot removes internal roots with one child: the root is the lowest level with one node.
func (t *Tree) collapseRoot() error {
	for {
		root, err := t.loadRoot()
		if err != nil || root.level == 0 || root.count > 1 {
			return err
		}
		value := root.getValue(0)
		t.anchor.setValue(0, &value)
		t.anchor.children[0], t.anchor.staleMask = root.children[0], root.staleMask
		t.releaseNode(root)
	}
}
