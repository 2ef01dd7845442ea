package tree

import (
	"math"
	"math/bits"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

const (
	cacheLineBytes = 64
	// maxPrefetchBytes bounds one prefetch, because a node with long keys has megabytes.
	maxPrefetchBytes = 3072
	// maxStageLength is the number of keys that take each step of a descent together. The first one's cache
	// misses then end before its next step, and the lines of all of them fit in the CPU cache.
	maxStageLength = 64
)

// The sizes of the first sections of a node with a typical entry count. A prefetch of those need not wait for the header.
const (
	childrenBytes = 4 * cacheLineBytes
	// leafSearchBytes and internalSearchBytes cover what searchHeads reads, and the offsets or the children.
	leafSearchBytes, internalSearchBytes = 6 * cacheLineBytes, 8 * cacheLineBytes
	typicalDeltaBytes                    = 3 * cacheLineBytes
	wholeNodeBytes                       = 32 * cacheLineBytes
)

// nodeList collects nodes to prefetch in one short loop.
type nodeList struct {
	nodes [max(maxStageLength, maxFanout)]*Node
	count int
}

// addNode ignores nil.
func (l *nodeList) addNode(node *Node) {
	if node != nil {
		l.nodes[l.count] = node
		l.count++
	}
}

func (l *nodeList) prefetchNodes(byteCount uintptr) { prefetch.ReadEach(l.nodes[:l.count], byteCount) }

func prefetchBytes(data []byte) { prefetch.ReadSlice(data[:min(len(data), maxPrefetchBytes)]) }

// prefetchValue prefetches the hash and the metadata of entry index.
func (n *Node) prefetchValue(index int) {
	prefetch.Read(n.getEntryHash(index))
	prefetch.ReadSlice(n.getMetadata(index, index+1))
}

// prefetchKeys prefetches the offsets and the keys, and does not wait for the offsets.
func (n *Node) prefetchKeys() {
	prefetch.ReadSlice(n.getOffsets())
	prefetchBytes(n.getKeys())
}

// prefetchSplice prefetches what spliceLeaf reads.
func prefetchSplice(path []step) {
	prefetchBytes(path[len(path)-1].node.getBytes())
	if previous, found := findPreviousKey(path); found {
		previous.node.prefetchKeys()
	}
}

// prefetchChildren prefetches the start of each loaded child of parent whose bit is in mask.
func (t *Tree) prefetchChildren(parent *Node, mask uint64, byteCount uintptr) {
	var children nodeList
	for mask &= getLowMask(len(parent.getChildren())); mask != 0; mask &= mask - 1 {
		children.addNode(t.getChild(step{parent, bits.TrailingZeros64(mask)}))
	}
	children.prefetchNodes(byteCount)
}

// prefetchDirtyChildren prefetches what writing the children of parent reads.
func (t *Tree) prefetchDirtyChildren(parent *Node) {
	t.prefetchChildren(parent, math.MaxUint64, cacheLineBytes)
	for index := range parent.getChildren() {
		switch child := t.getChild(step{parent, index}); {
		case child == nil || !child.isDirty:
		case child.isPendingDelta || child.level > 0 || child.getBase().keptMask != 0 || !child.prefersDelta():
			prefetchBytes(child.getBytes())
		default:
			for mask := child.getBase().changedMask; mask != 0; mask &= mask - 1 {
				child.prefetchValue(bits.TrailingZeros64(mask))
			}
		}
	}
}
