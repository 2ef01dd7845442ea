package tree

import (
	"math"
	"slices"
)

// splicePriorities are the priorities that spliceLeaf needs beside those of its leaf: of an inserted key, and of
// the result of findPreviousKey.
type splicePriorities struct{ inserted, previous uint32 }

func (e *editor) addSplicePriorities(path []step, edit *Edit, priorities *splicePriorities) {
	if !edit.Delete {
		e.addKey(0, edit.Key, &priorities.inserted)
	}
	if previous, found := findPreviousKey(path); found {
		e.addKey(0, previous.node.getKey(previous.index), &priorities.previous)
	}
}

// spliceLeaf inserts or deletes a key if that moves no boundary, which it decides without reading
// another leaf. Otherwise it returns false and changes no entry. path leads from the root to the
// position of edit.key.
func (e *editor) spliceLeaf(path []step, edit *levelEdit, previousPriority uint32) bool {
	leaf, index, ancestors := path[len(path)-1].node, path[len(path)-1].index, path[:len(path)-1]
	// Only a leaf that ends at a local minimum tells enough about the priorities that follow it.
	if leaf.count == maxFanout || findBranchDepth(ancestors, +1) < 0 || edit.isDelete && index == leaf.getLength()-1 {
		return false
	}
	old := e.computePriorities(leaf)
	e.priorities = append(e.priorities[:0], old[:index]...)
	if edit.isDelete {
		e.priorities = append(e.priorities, old[index+1:]...)
	} else {
		e.priorities = append(append(e.priorities, edit.priority), old[index:]...)
	}
	count := len(e.priorities)
	for range boundaryRadius {
		e.priorities = append(e.priorities, math.MaxUint32)
	}
	if count == maxFanout || findBoundary(e.priorities, true) != count {
		return false
	}
	// The previous leaf keeps its boundary if its last key is below every entry that it can compare with.
	if _, found := findPreviousKey(path); found && previousPriority >= min(slices.Min(old[:boundaryRadius]), slices.Min(e.priorities[:boundaryRadius])) {
		return false
	}

	spliced := e.tree.rewriteLeaf(leaf, index, edit)
	spliced.setPriorities(e.priorities[:count])
	e.tree.freeNode(leaf)
	ancestors[len(ancestors)-1].setChild(spliced)
	path[len(path)-1].node = spliced
	e.tree.markModified(path)
	return true
}

// findPreviousKey returns the entry of an ancestor that has the last key of the previous leaf, if the position
// at the end of path can affect that boundary.
func findPreviousKey(path []step) (previous step, found bool) {
	depth := findBranchDepth(path[:len(path)-1], -1)
	if depth < 0 || path[len(path)-1].index >= boundaryRadius {
		return previous, false
	}
	return step{path[depth].node, path[depth].index - 1}, true
}

// rewriteLeaf returns a copy of leaf with edit applied at index.
func (t *Tree) rewriteLeaf(leaf *Node, index int, edit *levelEdit) *Node {
	// The old entries from oldTail on become the new entries from newTail on.
	oldTail, newTail, keyBytes := index, index+1, len(edit.key)
	if edit.isDelete {
		oldTail, newTail, keyBytes = index+1, index, -keyBytes
	}
	node := startNode(t, 0, leaf.getLength()+newTail-oldTail, leaf.countKeyBytes(0, leaf.getLength())+keyBytes)
	node.copyEntries(0, leaf, 0, index)
	if !edit.isDelete {
		node.addEntry(index, edit)
	}
	node.copyEntries(newTail, leaf, oldTail, leaf.getLength())
	*node.getBase() = leaf.getBase().spliceEntry(leaf.getLength(), index, edit.isDelete)
	t.finishNode(node).useCount = leaf.useCount
	return node
}
