package tree

import (
	"math"
	"math/bits"
)

// maxUseCount bounds the passes of Evict that a leaf survives without a lookup.
const maxUseCount = 3

// Evict releases nodes until MemoryBytes is at most targetBytes. It passes over the keys like a clock
// hand, continues where the previous call ended, and keeps the leaves that lookups use often.
//
// A leaf that differs from its last full record shrinks to its delta record, which stays in memory as a
// pending delta, even after a Flush has written it. Loading a leaf therefore takes one read. A leaf with too many
// changes is written in full instead, and the limit falls as the pending deltas approach three quarters of what the
// internal nodes leave. Internal nodes are released once they take three quarters of targetBytes. Written nodes
// must be readable before the next call of any method.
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
	t.compactArena(0)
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
	case parent.hasPendingDelta():
		if e.dropsDeltas() {
			err = e.dropChild(parent)
		}
		return false, err
	case node.level == 0:
		return false, e.visitLeaf(parent, node)
	}
	if node.level == 1 {
		t.prefetchChildren(node, ^*node.getDeltaMask(), cacheLineBytes)
	} else {
		t.prefetchChildren(node, math.MaxUint64, childrenBytes)
	}
	start := 0
	if len(startKey) > 0 {
		start = node.searchKey(startKey)
	}
	for index := start; index < node.getLength(); index++ {
		// Most children of a tree far beyond its budget need no visit.
		if child := (step{node, index}); child.getChildBlock() == 0 || child.hasPendingDelta() && !e.dropsDeltas() {
			startKey = nil
			continue
		}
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

func (e *evictor) getMaxDeltaBytes() int { return (e.targetBytes - e.tree.internalBytes) / 4 * 3 }

func (e *evictor) getSpareDeltaBytes() int { return e.getMaxDeltaBytes() - e.tree.pendingDeltaBytes }

func (e *evictor) dropsDeltas() bool { return e.hasExcessInternalNodes() || e.getSpareDeltaBytes() < 0 }

// keepsDelta reports whether leaf should become a pending delta. Within the last quarter of their memory, the number of changes
// that qualifies falls to none, so it settles where each leaf has room for its delta.
func (e *evictor) keepsDelta(leaf *Node) bool {
	spareBytes := e.getSpareDeltaBytes()
	switch {
	case !leaf.prefersDelta():
		return false
	case !leaf.isDirty:
		return spareBytes > 0
	case e.writer == nil:
		return true
	}
	changedPercent := 100 * int64(bits.OnesCount64(leaf.getBase().changedMask)) / int64(leaf.count)
	return spareBytes > 0 && changedPercent*int64(e.getMaxDeltaBytes()) <= maxDeltaPercent*4*int64(spareBytes)
}

func (e *evictor) visitLeaf(parent step, leaf *Node) error {
	if leaf.useCount > 0 {
		leaf.useCount--
		return nil
	}
	if leaf.isDirty {
		prefetchBytes(leaf.getBytes())
	}
	if !e.keepsDelta(leaf) {
		if leaf.isDirty && e.writer != nil {
			*leaf.getBase() = baseLink{} // Its record must be a full one.
		}
		return e.dropChild(parent)
	}
	e.record = leaf.appendDeltaRecord(e.record[:0])
	pending := e.tree.allocateNode(Node{size: uint32(headerBytes + len(e.record)), isDirty: leaf.isDirty, isPendingDelta: true})
	e.tree.removeChild(parent)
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
