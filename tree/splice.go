package tree

import (
	"encoding/binary"
	"math"
	"slices"
)

// spliceLeaf inserts or deletes a key in place if that moves no boundary, which it decides without
// reading another leaf. Otherwise it returns false and changes no entry. path leads from the root
// to the leaf of edit.key, and index is the position of that key in it.
func (e *editor) spliceLeaf(path []step, index int, edit *levelEdit) bool {
	leaf, ancestors := path[len(path)-1].node, path[:len(path)-1]
	// Only a leaf that ends at a local minimum tells enough about the priorities that follow it.
	if leaf.count == maxFanout || findBranchDepth(ancestors, +1) < 0 || edit.isDelete && index == leaf.getLength()-1 {
		return false
	}
	e.priorities = leaf.appendPriorities(e.priorities[:0], 0, leaf.getLength())
	var priority uint32
	if !edit.isDelete {
		priority = computePriority(0, edit.key)
	}
	// The previous leaf keeps its boundary if its last key is below every entry that it can compare with.
	if depth := findBranchDepth(ancestors, -1); index < boundaryRadius && depth >= 0 {
		limit := computePriority(0, ancestors[depth].node.getKey(ancestors[depth].index-1))
		if edit.isDelete {
			priority = e.priorities[boundaryRadius]
		}
		if limit >= min(priority, slices.Min(e.priorities[:boundaryRadius])) {
			return false
		}
	}
	if edit.isDelete {
		e.priorities = slices.Delete(e.priorities, index, index+1)
	} else {
		e.priorities = slices.Insert(e.priorities, index, priority)
	}
	count := len(e.priorities)
	for range boundaryRadius {
		e.priorities = append(e.priorities, math.MaxUint32)
	}
	if count == maxFanout || findBoundary(e.priorities, true) != count {
		return false
	}

	e.tree.releaseNode(leaf)
	leaf = e.rewriteLeaf(leaf, index, edit, e.priorities[:count])
	parent := ancestors[len(ancestors)-1]
	parent.node.children[parent.index], path[len(path)-1].node = leaf, leaf
	e.tree.countMemory(leaf, +1)
	leaf.isDirty = false
	e.tree.markModified(path)
	return true
}

// rewriteLeaf applies edit at index. It returns leaf if the result fits in it, and otherwise a new one.
func (e *editor) rewriteLeaf(leaf *Node, index int, edit *levelEdit, priorities []uint32) *Node {
	e.oldData = append(e.oldData[:0], leaf.data...)
	old := Node{data: e.oldData, count: leaf.count, useCount: leaf.useCount}
	// The old entries from oldTail on become the new entries from newTail on.
	oldTail, newTail, keyBytes := index, index+1, keyLengthBytes+len(edit.key)
	if edit.isDelete {
		oldTail, newTail, keyBytes = index+1, index, -keyBytes
	}
	leaf.count = uint8(len(priorities))
	keysShift := leaf.getKeysOffset() - old.getKeysOffset()
	if size := len(old.data) + keysShift + keyBytes; size <= cap(leaf.data) && size >= cap(leaf.data)/2 {
		leaf.data = leaf.data[:size]
	} else {
		recycleLeaf(leaf)
		leaf = allocateLeaf(size)
		leaf.count, leaf.useCount = uint8(len(priorities)), old.useCount
	}

	copySection := func(offset, oldOffset, entryBytes int) {
		copy(leaf.data[offset:], old.data[oldOffset:][:index*entryBytes])
		copy(leaf.data[offset+newTail*entryBytes:], old.data[oldOffset:][oldTail*entryBytes:old.getLength()*entryBytes])
	}
	copySection(leaf.getMetadataOffset(), old.getMetadataOffset(), metadataBytes)
	copySection(leaf.getImageOffset()+imageHeaderBytes, old.getImageOffset()+imageHeaderBytes, HashSize)
	copy(leaf.data[leaf.getKeysOffset():], old.data[old.getKeysOffset():old.getKeyOffset(index)])
	copy(leaf.data[old.getKeyOffset(oldTail)+keysShift+keyBytes:], old.data[old.getKeyOffset(oldTail):])
	offsets := leaf.data[4*leaf.getLength():]
	for entryIndex := range leaf.getLength() + 1 {
		if entryIndex <= index {
			binary.LittleEndian.PutUint32(offsets[4*entryIndex:], uint32(old.getKeyOffset(entryIndex)+keysShift))
		} else {
			binary.LittleEndian.PutUint32(offsets[4*entryIndex:], uint32(old.getKeyOffset(entryIndex+oldTail-newTail)+keysShift+keyBytes))
		}
	}
	if !edit.isDelete {
		copy(leaf.allocateKey(index, len(edit.key)), edit.key)
		leaf.setValue(index, edit.value)
	}
	leaf.setPriorities(priorities)
	leaf.setBase(old.getBase().spliceEntry(old.getLength(), index, edit.isDelete))
	leaf.finishKeys()
	return leaf
}
