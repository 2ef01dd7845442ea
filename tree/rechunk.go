package tree

import (
	"bytes"
	"slices"
)

// levelEdit is an edit of one level, viewed as a sorted map. Above the leaves it sets a child.
type levelEdit struct {
	key      []byte
	value    *Value // nil above the leaves
	child    *Node
	priority uint32 // of an insert
	isDelete bool
}

// addEntry fills entry index of a result of startNode with an insert.
func (n *Node) addEntry(index int, edit *levelEdit) {
	copy(n.allocateKey(index, len(edit.key)), edit.key)
	if n.level == 0 {
		n.setValue(index, edit.value)
		return
	}
	n.setValue(index, &Value{})
	step{n, index}.replaceChild(edit.child)
}

// replaceChild installs a child whose hash has not been computed.
func (s step) replaceChild(child *Node) {
	s.setChild(child)
	s.node.staleMask |= 1 << s.index
}

// rechunker holds the state for applying inserts and deletes to one level. It builds new nodes and
// does not modify the higher levels, which therefore still lead to the old nodes.
type rechunker struct {
	edits   []levelEdit
	path    []step // from the root to the parent of current
	current *Node

	// pending lists the entries that are not in a new node yet. An element without a node is an index
	// into edits. priorities is parallel to it.
	pending    []step
	priorities []uint32
	priorityHasher

	removed, created []*Node
	// replaced has the removed nodes of all levels. They are freed last, because the edits of higher levels refer to their keys.
	replaced []*Node
}

// resetRechunker clears all references. It returns false instead if a long run of rebuilt nodes has made that slow.
func (r *rechunker) resetRechunker() bool {
	if max(cap(r.edits), cap(r.replaced), cap(r.created)) > 8*maxRechunkedEdits {
		return false
	}
	clear(r.edits[:cap(r.edits)])
	clear(r.path[:cap(r.path)])
	clear(r.pending[:cap(r.pending)])
	clear(r.removed[:cap(r.removed)])
	clear(r.created[:cap(r.created)])
	r.current = nil
	return true
}

// rechunkLevels applies inserts and deletes to the leaves, and then edits each higher level for as long as nodes were replaced.
func (e *editor) rechunkLevels(edits []levelEdit) (err error) {
	e.edits = append(e.edits[:0], edits...)
	for level := uint8(0); len(e.edits) > 0 && err == nil; level++ {
		err = e.rechunkLevel(level)
	}
	for _, node := range e.replaced {
		e.tree.freeNode(node)
	}
	clear(e.replaced)
	e.replaced = e.replaced[:0]
	return err
}

// rechunkLevel applies e.edits to level, and replaces them by the inserts and deletes of the next one.
func (e *editor) rechunkLevel(level uint8) error {
	t := e.tree
	root, err := t.loadRoot()
	e.removed, e.created = e.removed[:0], e.created[:0]
	for nextEdit := 0; nextEdit < len(e.edits) && err == nil; {
		nextEdit, err = e.rechunkRun(root, level, nextEdit)
	}
	if err != nil {
		return err
	}
	e.edits, e.replaced = e.edits[:0], append(e.replaced, e.removed...)
	if level == root.level {
		switch e.removed = e.removed[:0]; len(e.created) {
		case 0:
			t.getRootEntry().replaceChild(t.finishNode(startNode(t, 0, 0, 0)))
			return nil
		case 1:
			t.getRootEntry().replaceChild(e.created[0])
			return t.collapseRoot()
		}
		root = t.finishNode(startNode(t, level+1, 0, 0))
		t.getRootEntry().replaceChild(root)
	}
	return e.editParents(root)
}

// editParents merges e.removed and e.created, both ascending. A node that has the last key of a removed one takes
// its entry. The others become e.edits.
func (e *editor) editParents(root *Node) error {
	for removed, created := e.removed, e.created; len(removed)+len(created) > 0; {
		order := len(created) - len(removed)
		if len(removed) > 0 && len(created) > 0 {
			order = bytes.Compare(removed[0].getLastKey(), created[0].getLastKey())
		}
		switch {
		case order < 0:
			e.edits, removed = append(e.edits, levelEdit{key: removed[0].getLastKey(), isDelete: true}), removed[1:]
		case order > 0:
			key := created[0].getLastKey()
			e.edits, created = append(e.edits, levelEdit{key: key, child: created[0], priority: computePriority(created[0].level+1, key)}), created[1:]
		default:
			key := created[0].getLastKey()
			if err := e.descendToLevel(root, created[0].level+1, key); err != nil {
				return err
			}
			e.path = append(e.path, step{e.current, e.current.searchKey(key)})
			e.path[len(e.path)-1].replaceChild(created[0])
			e.tree.markModified(e.path)
			removed, created = removed[1:], created[1:]
		}
	}
	return nil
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
		t.anchor.getChildren()[0], *t.anchor.getDeltaMask(), t.anchor.staleMask = root.getChildren()[0], *root.getDeltaMask(), root.staleMask
		t.freeNode(root)
	}
}

// descendToLevel sets e.path and e.current. A key greater than all others belongs to the last node.
func (e *editor) descendToLevel(root *Node, level uint8, key []byte) (err error) {
	for e.path, e.current = e.path[:0], root; err == nil && e.current.level > level; {
		err = e.descendToChild(min(e.current.searchKey(key), e.current.getLength()-1))
	}
	return err
}

// rechunkRun rebuilds consecutive nodes from the first that e.edits[nextEdit] can affect, until a
// new boundary coincides with the start of an unedited node. It returns the next unapplied edit.
func (e *editor) rechunkRun(root *Node, level uint8, nextEdit int) (int, error) {
	key := e.edits[nextEdit].key
	if err := e.descendToLevel(root, level, key); err != nil {
		return 0, err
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
			e.priorities = append(e.priorities, edit.priority)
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
	e.priorities = append(e.priorities, e.computePriorities(e.current)[start:end]...)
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
	keyBytes := 0
	for index := 0; index < len(sources); {
		source, count := sources[index], countConsecutive(sources[index:])
		if index += count; source.node != nil {
			keyBytes += source.node.countKeyBytes(source.index, source.index+count)
		} else {
			keyBytes += len(e.edits[source.index].key)
		}
	}
	node := startNode(e.tree, level, len(sources), keyBytes)
	for index := 0; index < len(sources); {
		source, count := sources[index], countConsecutive(sources[index:])
		if source.node != nil {
			node.copyEntries(index, source.node, source.index, source.index+count)
		} else {
			node.addEntry(index, &e.edits[source.index])
		}
		index += count
	}
	node.setPriorities(priorities)
	*node.getBase() = inheritBase(sources)
	e.created = append(e.created, e.tree.finishNode(node))
}

// countConsecutive returns the number of the first sources that are adjacent entries of one node, or 1 for an edit.
func countConsecutive(sources []step) int {
	count := 1
	for first := sources[0]; first.node != nil && count < len(sources) && sources[count] == (step{first.node, first.index + count}); {
		count++
	}
	return count
}

func (e *editor) descendToChild(index int) (err error) {
	e.path = append(e.path, step{e.current, index})
	e.current, err = e.tree.loadChild(step{e.current, index})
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
