package tree

// maxUseCount bounds the passes of Evict that a leaf survives without a lookup.
const maxUseCount = 3

// Evict releases nodes until MemoryBytes is at most targetBytes. It passes over the keys like a clock
// hand, continues where the previous call ended, and keeps the leaves that lookups use often.
//
// A modified leaf shrinks to its delta record, which stays in memory as a pending delta; a leaf with
// too many changes for a delta is written instead. Pending deltas are written once they take two
// thirds of what the internal nodes leave, and internal nodes are released once they take three
// quarters of targetBytes. Written nodes must be readable before the next call of any method.
//
// If writer is nil, Evict writes nothing and may miss the target. A write error makes the tree unusable.
func (t *Tree) Evict(targetBytes int, writer NodeWriter) error {
	if t.failure != nil || t.source == nil {
		return t.failure
	}
	t.rehashNodes()
	e := evictor{flusher: newFlusher(t, writer), targetBytes: targetBytes}
	defer e.releaseToPool()
	// The first pass is partial, and one more follows the last leaf's eviction.
	for range maxUseCount + 3 {
		if t.MemoryBytes() <= targetBytes {
			break
		}
		isStopped, err := e.visitChild(t.getRootEntry(), t.evictionKey)
		if err != nil {
			return t.discardContents(err)
		}
		if !isStopped {
			t.evictionKey = t.evictionKey[:0]
		}
	}
	t.compactArena()
	return nil
}

type evictor struct {
	*flusher
	targetBytes int
}

// visitChild evicts from the subtree of parent's entry, from startKey on. It reports whether it has
// reached the target and set evictionKey.
func (e *evictor) visitChild(parent step, startKey []byte) (isStopped bool, err error) {
	t, node := e.tree, e.tree.getChild(parent)
	switch {
	case node == nil:
		return false, nil
	case node.isPendingDelta:
		if e.writer != nil && (e.hasExcessInternalNodes() || 3*t.pendingDeltaBytes > 2*(e.targetBytes-t.internalBytes)) {
			err = e.flushSubtree(parent)
		}
		return false, err
	case node.level == 0:
		return false, e.visitLeaf(parent, node)
	}
	t.prefetchHeaders(node)
	for index := node.searchKey(startKey); index < node.getLength(); index++ {
		if node.level == 1 && t.MemoryBytes() <= e.targetBytes {
			t.evictionKey = append(t.evictionKey[:0], node.getKey(index)...)
			return true, nil
		}
		isStopped, err = e.visitChild(step{node, index}, startKey)
		if isStopped || err != nil {
			return isStopped, err
		}
		startKey = nil
	}
	if e.hasExcessInternalNodes() && !node.hasLoadedChild() {
		err = e.dropChild(parent)
	}
	return false, err
}

func (e *evictor) hasExcessInternalNodes() bool { return 4*e.tree.internalBytes > 3*e.targetBytes }

func (e *evictor) visitLeaf(parent step, leaf *Node) error {
	if leaf.useCount > 0 {
		leaf.useCount--
		return nil
	}
	if leaf.isDirty {
		prefetchBytes(leaf.getBytes())
	}
	if !leaf.isDirty || !leaf.prefersDelta() {
		return e.dropChild(parent)
	}
	e.record = leaf.appendDeltaRecord(e.record[:0])
	e.tree.removeChild(parent)
	pending := e.tree.allocateNode(Node{size: uint32(headerBytes + len(e.record)), isDirty: true, isPendingDelta: true})
	copy(pending.getPendingDelta(), e.record)
	parent.setChild(pending)
	e.tree.countNode(pending, +1)
	return nil
}

// dropChild releases a node without loaded children. It keeps a dirty one if there is no writer.
func (e *evictor) dropChild(parent step) error {
	if e.tree.getChild(parent).isDirty && e.writer == nil {
		return nil
	}
	err := e.flushSubtree(parent)
	if err == nil {
		e.tree.removeChild(parent)
	}
	return err
}
