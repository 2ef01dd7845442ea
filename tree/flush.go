package tree

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
)

// Flush writes the dirty nodes, children before parents, and returns the root. The nodes must be
// readable through the tree's RecordSource before the next call of any method.
func (t *Tree) Flush(writer NodeWriter) (Ref, error) {
	if t.failure != nil {
		return Ref{}, t.failure
	}
	t.rehashNodes()
	f := newFlusher(t, writer)
	defer f.releaseToPool()
	if err := f.flushSubtree(t.getRootEntry()); err != nil {
		return Ref{}, t.discardContents(err)
	}
	return t.anchor.getRef(0), nil
}

// FlushPart does part of the next Flush early. It writes dirty nodes of the two lowest levels, in key
// order from startKey, until DirtyBytes has fallen by byteCount. It returns the key at which to
// continue, or nil at the end of the tree. A node that is modified afterwards is written again.
func (t *Tree) FlushPart(writer NodeWriter, startKey []byte, byteCount int) (nextKey []byte, err error) {
	if t.failure != nil {
		return nil, t.failure
	}
	t.rehashNodes()
	root, f := t.getChild(t.getRootEntry()), newFlusher(t, writer)
	defer f.releaseToPool()
	if root == nil || root.level < 2 {
		return nil, nil
	}
	nextKey, err = f.flushLowLevels(root, startKey, t.dirtyBytes-byteCount)
	if err != nil {
		return nil, t.discardContents(err)
	}
	return slices.Clip(bytes.Clone(nextKey)), nil
}

type flusher struct {
	tree   *Tree
	writer NodeWriter
	record []byte
}

var flusherPool = sync.Pool{New: func() any { return new(flusher) }}

func newFlusher(t *Tree, writer NodeWriter) *flusher {
	f := flusherPool.Get().(*flusher)
	f.tree, f.writer = t, writer
	return f
}

func (f *flusher) releaseToPool() {
	f.tree, f.writer = nil, nil
	flusherPool.Put(f)
}

func (f *flusher) flushLowLevels(parent *Node, startKey []byte, targetDirtyBytes int) (nextKey []byte, err error) {
	for index := parent.searchKey(startKey); index < parent.getLength() && nextKey == nil && err == nil; index++ {
		switch child := f.tree.getChild(step{parent, index}); {
		case child == nil || !child.isDirty:
		case child.level > 1:
			nextKey, err = f.flushLowLevels(child, startKey, targetDirtyBytes)
		case f.tree.dirtyBytes <= targetDirtyBytes:
			nextKey = parent.getKey(index)
		default:
			err = f.flushSubtree(step{parent, index})
		}
	}
	return nextKey, err
}

// flushSubtree writes the child of parent and its descendants, if they are dirty.
func (f *flusher) flushSubtree(parent step) error {
	node := f.tree.getChild(parent)
	if node == nil || !node.isDirty {
		return nil
	}
	if node.level > 0 {
		f.tree.prefetchDirtyChildren(node)
	}
	for index := range node.getChildren() {
		if err := f.flushSubtree(step{node, index}); err != nil {
			return err
		}
	}
	locator, err := f.writeNode(node)
	if err != nil {
		return fmt.Errorf("write tree node %s: %w", parent.node.getEntryHash(parent.index), err)
	}
	parent.node.setLocator(parent.index, locator)
	parent.node.markChanged(parent.index)
	node.isDirty = false
	f.tree.dirtyBytes -= node.estimateEncodedSize()
	return nil
}

func (f *flusher) writeNode(node *Node) (Locator, error) {
	if node.isPendingDelta {
		return f.writer.WriteNode(node.getPendingDelta())
	}
	if node.count == 0 {
		return 0, nil
	}
	if node.prefersDelta() {
		f.record = node.appendDeltaRecord(f.record[:0])
		return f.writer.WriteNode(f.record)
	}
	f.record = node.appendFullRecord(f.record[:0])
	locator, err := f.writer.WriteNode(f.record)
	*node.getBase() = baseLink{locator: locator}
	return locator, err
}
