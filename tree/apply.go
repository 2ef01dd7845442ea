package tree

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
)

// maxBatchEdits is the number of edits that descend together. Their nodes fit in the CPU cache.
const maxBatchEdits = 128

// levelEdit is an edit of one level, viewed as a sorted map. Above the leaves it sets a child.
type levelEdit struct {
	key    []byte
	value  *Value // nil for a delete and above the leaves
	child  *Node
	delete bool
}

// step is one element of a path from the anchor: a node and the index of one of its entries.
type step struct {
	node  *Node
	index int
}

// editor holds the temporary state of one Apply. Editors are pooled, so all trees share a few
// buffers that stay in the CPU cache.
type editor struct {
	tree  *Tree
	edits []levelEdit
	paths []step // one row of len(edits) steps per level, from the root down
	rechunker
}

var editorPool = sync.Pool{New: func() any { return new(editor) }}

// Apply applies edits, whose keys must be strictly ascending. It does not retain them. Deleting an
// absent key does nothing. An update of an existing key in a loaded node does not allocate.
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
	for batch := range slices.Chunk(edits, maxBatchEdits) {
		if err := e.applyBatch(batch); err != nil {
			return t.discardContents(err)
		}
	}
	return nil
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

// applyBatch edits the leaves, and then each higher level for as long as nodes were replaced.
func (e *editor) applyBatch(batch []Edit) error {
	e.edits = e.edits[:0]
	for index := range batch {
		e.edits = append(e.edits, levelEdit{key: batch[index].Key, value: &batch[index].Value, delete: batch[index].Delete})
	}
	t := e.tree
	for level := uint8(0); len(e.edits) > 0; level++ {
		root, err := t.loadRoot()
		if err != nil {
			return err
		}
		if err := e.locateEdits(root, level); err != nil {
			return err
		}
		if e.updateInPlace(int(root.level - level)); len(e.edits) == 0 {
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

// locateEdits fills e.paths down to level. All edits descend one level at a time, so that their
// cache misses overlap. A key greater than all others belongs to the last node.
func (e *editor) locateEdits(root *Node, level uint8) error {
	editCount, rowCount := len(e.edits), int(root.level-level)+1
	e.paths = slices.Grow(e.paths[:0], rowCount*editCount)[:rowCount*editCount]
	for index := range editCount {
		e.paths[index].node = root
	}
	for rows := e.paths; len(rows) > 0; rows = rows[editCount:] {
		row := rows[:editCount]
		var previous *Node
		var sum byte
		for _, current := range row {
			sum += current.node.count
		}
		for _, current := range row {
			if current.node != previous && level == 0 {
				sum += current.node.prefetchData()
			}
			previous = current.node
		}
		e.tree.prefetchSum += sum
		for index := range row {
			current := &row[index]
			current.index = current.node.searchKey(e.edits[index].key)
			if len(rows) == editCount {
				continue
			}
			current.index = min(current.index, current.node.getLength()-1)
			child, err := e.tree.loadChild(current.node, current.index)
			if err != nil {
				return err
			}
			rows[editCount+index].node = child
		}
	}
	return nil
}

// updateInPlace applies the edits that keep the set of keys, and leaves only inserts and deletes of
// existing keys in e.edits. depth is the last row of e.paths.
func (e *editor) updateInPlace(depth int) {
	editCount, remaining := len(e.edits), e.edits[:0]
	for editIndex, edit := range e.edits {
		target := e.paths[depth*editCount+editIndex]
		found := target.node.hasKeyAt(target.index, edit.key)
		switch {
		case found == edit.delete:
			remaining = append(remaining, edit)
			continue
		case edit.delete:
			continue
		case edit.child != nil:
			target.node.children[target.index] = edit.child
			target.node.staleMask |= 1 << target.index
		case target.node.getValue(target.index) == *edit.value:
			continue
		default:
			target.node.setValue(target.index, edit.value)
		}
		e.tree.markDirty(target.node)
		for row := depth - 1; row >= 0; row-- {
			ancestor := e.paths[row*editCount+editIndex]
			ancestor.node.staleMask |= 1 << ancestor.index
			e.tree.markDirty(ancestor.node)
		}
		e.tree.anchor.staleMask = 1
	}
	e.edits = remaining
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
			e.edits = append(e.edits, levelEdit{key: removed[0].getLastKey(), delete: true})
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
