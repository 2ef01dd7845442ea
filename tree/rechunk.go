package tree

import (
	"bytes"
	"slices"
)

// rechunker holds the state for applying inserts and deletes to one level. It builds new nodes and
// does not modify the higher levels, which therefore still lead to the old nodes.
type rechunker struct {
	path    []step // from the root to the parent of current
	current *Node

	// pending lists the entries that are not in a new node yet. An element without a node is an index
	// into editor.edits. priorities is parallel to it.
	pending    []step
	priorities []uint32
	entries    [maxFanout]entry

	removed, created []*Node
}

// rechunkLevel applies e.edits to level and reports the result in e.removed and e.created.
func (e *editor) rechunkLevel(root *Node, level uint8) (err error) {
	e.removed, e.created = e.removed[:0], e.created[:0]
	for nextEdit := 0; nextEdit < len(e.edits) && err == nil; {
		nextEdit, err = e.rechunkRun(root, level, nextEdit)
	}
	for _, node := range e.removed {
		e.tree.releaseNode(node)
	}
	if level == 0 && err == nil {
		e.replacedLeaves = append(e.replacedLeaves, e.removed...)
	}
	return err
}

// rechunkRun rebuilds consecutive nodes from the first that e.edits[nextEdit] can affect, until a
// new boundary coincides with the start of an unedited node. It returns the next unapplied edit.
func (e *editor) rechunkRun(root *Node, level uint8, nextEdit int) (int, error) {
	key := e.edits[nextEdit].key
	e.path, e.current = e.path[:0], root
	for e.current.level > level {
		if err := e.descendToChild(min(e.current.searchKey(key), e.current.getLength()-1)); err != nil {
			return 0, err
		}
	}
	// The first entries of a node take part in the boundary decision of the previous node.
	if e.current.searchKey(key) < boundaryRadius {
		if err := e.moveToNeighbor(-1); err != nil {
			return 0, err
		}
	}
	e.pending, e.priorities = e.pending[:0], e.priorities[:0]
	for firstEdit := nextEdit; ; {
		atEnd := findBranchDepth(e.path, +1) < 0
		previousEdit := nextEdit
		nextEdit = e.appendCurrentNode(nextEdit, atEnd)
		canResynchronize := nextEdit == previousEdit && nextEdit > firstEdit
		start := 0
		for !canResynchronize || len(e.pending)-start != e.current.getLength() {
			length := findBoundary(e.priorities[start:], atEnd)
			if length == 0 {
				break
			}
			e.emitNode(level, e.pending[start:start+length], e.priorities[start:start+length])
			start += length
		}
		if canResynchronize && len(e.pending)-start == e.current.getLength() {
			e.removed = e.removed[:len(e.removed)-1]
			return nextEdit, nil
		}
		if atEnd {
			return nextEdit, nil
		}
		e.pending = e.pending[:copy(e.pending, e.pending[start:])]
		e.priorities = e.priorities[:copy(e.priorities, e.priorities[start:])]
		if err := e.moveToNeighbor(+1); err != nil {
			return 0, err
		}
	}
}

// appendCurrentNode merges the entries of e.current with its edits into e.pending, and returns the
// next unapplied edit. The last node of the level takes all remaining edits.
func (e *editor) appendCurrentNode(nextEdit int, atEnd bool) int {
	node := e.current
	e.removed = append(e.removed, node)
	start := 0
	for ; nextEdit < len(e.edits); nextEdit++ {
		edit := &e.edits[nextEdit]
		if !atEnd && bytes.Compare(edit.key, e.getSeparator()) > 0 {
			break
		}
		end := node.searchKey(edit.key)
		e.appendEntries(start, end)
		start = end
		if edit.isDelete {
			start++
		} else {
			e.pending = append(e.pending, step{index: nextEdit})
			e.priorities = append(e.priorities, computePriority(node.level, edit.key))
		}
	}
	e.appendEntries(start, node.getLength())
	return nextEdit
}

// getSeparator returns the last key of e.current from its parent, which is already in the CPU cache.
func (e *editor) getSeparator() []byte {
	parent := e.path[len(e.path)-1]
	return parent.node.getKey(parent.index)
}

func (e *editor) appendEntries(start, end int) {
	for index := start; index < end; index++ {
		e.pending = append(e.pending, step{e.current, index})
	}
	e.priorities = e.current.appendPriorities(e.priorities, start, end)
}

// emitNode creates the node for sources, or keeps the old node if it has exactly those entries.
// The root is never kept, because it has no parent entry to keep.
func (e *editor) emitNode(level uint8, sources []step, priorities []uint32) {
	if old := sources[0].node; old != nil && old.getLength() == len(sources) && len(e.path) > 0 &&
		!slices.ContainsFunc(sources, func(source step) bool { return source.node != old }) {
		index := len(e.removed) - 1
		for e.removed[index] != old {
			index--
		}
		e.removed = slices.Delete(e.removed, index, index+1)
		return
	}
	for index, source := range sources {
		if source.node != nil {
			e.entries[index] = source.node.getEntry(source.index)
		} else if edit := &e.edits[source.index]; edit.child != nil {
			e.entries[index] = entry{key: edit.key, child: edit.child, isStale: true}
		} else {
			e.entries[index] = entry{key: edit.key, value: *edit.value}
		}
	}
	node := e.tree.createNode(level, e.entries[:len(sources)])
	node.setPriorities(priorities)
	node.setBase(inheritBase(sources))
	e.created = append(e.created, node)
}

func (e *editor) descendToChild(index int) (err error) {
	e.path = append(e.path, step{e.current, index})
	e.current, err = e.tree.loadChild(e.current, index)
	return err
}

// findBranchDepth returns the deepest index of path that can move by direction (-1 or +1), or -1.
func findBranchDepth(path []step, direction int) int {
	for depth, ancestor := range slices.Backward(path) {
		if index := ancestor.index + direction; index >= 0 && index < ancestor.node.getLength() {
			return depth
		}
	}
	return -1
}

// moveToNeighbor moves e.current by direction (-1 or +1) within its level, if that node exists.
func (e *editor) moveToNeighbor(direction int) error {
	depth := findBranchDepth(e.path, direction)
	if depth < 0 {
		return nil
	}
	level, ancestor := e.current.level, e.path[depth]
	e.path, e.current = e.path[:depth], ancestor.node
	err := e.descendToChild(ancestor.index + direction)
	for err == nil && e.current.level > level {
		if direction > 0 {
			err = e.descendToChild(0)
		} else {
			err = e.descendToChild(e.current.getLength() - 1)
		}
	}
	return err
}
