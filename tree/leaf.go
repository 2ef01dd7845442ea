package tree

import (
	"sync"
	"unsafe"
)

const (
	// maxPooledLeafBytes bounds the allocations that are reused, including the Node.
	maxPooledLeafBytes = 4096
	leafPoolStepBytes  = 16 // divides every size class of the allocator that holds a Node
)

// leafPools[i] holds the unused leaves of the size class for i*leafPoolStepBytes bytes. A tree beyond
// its memory budget replaces a leaf on most writes, which would otherwise triple its garbage.
var leafPools = func() (pools [maxPooledLeafBytes/leafPoolStepBytes + 1]*sync.Pool) {
	for index := nodeStructBytes / leafPoolStepBytes; index < len(pools); {
		classBytes, pool := cap(allocateBytes(index*leafPoolStepBytes)), new(sync.Pool)
		for ; index < len(pools) && index*leafPoolStepBytes <= classBytes; index++ {
			pools[index] = pool
		}
	}
	return pools
}()

// getLeafPool returns nil for a size that is not pooled.
func getLeafPool(dataBytes int) *sync.Pool {
	if nodeStructBytes+dataBytes > maxPooledLeafBytes {
		return nil
	}
	return leafPools[(nodeStructBytes+dataBytes+leafPoolStepBytes-1)/leafPoolStepBytes]
}

// allocateLeaf returns a zero Node with size bytes of arbitrary data, both in one allocation that the
// garbage collector does not scan. Leaves are half of a busy node's heap objects otherwise.
//
// The collector does not see the pointers of such a Node, so its data must never be replaced by
// another allocation, and its children must stay nil.
func allocateLeaf(size int) *Node {
	if pool := getLeafPool(size); pool != nil {
		if leaf, found := pool.Get().(*Node); found {
			*leaf = Node{data: leaf.data[:size]}
			return leaf
		}
	}
	buffer := allocateBytes(nodeStructBytes + size)
	leaf := (*Node)(unsafe.Pointer(&buffer[0])) //nolint:gosec // Size classes are aligned for Node.
	leaf.data = buffer[nodeStructBytes:]
	return leaf
}

// recycleLeaf frees a result of allocateLeaf. No reference to it or to its keys may be used afterwards.
func recycleLeaf(leaf *Node) {
	if pool := getLeafPool(cap(leaf.data)); pool != nil {
		pool.Put(leaf)
	}
}

// cloneNode returns a copy of a stored node that a Tree may modify.
func cloneNode(stored *Node) *Node {
	var node *Node
	if stored.level == 0 {
		node = allocateLeaf(len(stored.data))
	} else {
		node = &Node{data: allocateBytes(len(stored.data)), children: make([]*Node, stored.count)}
	}
	copy(node.data, stored.data)
	node.prefixLength, node.level, node.count = stored.prefixLength, stored.level, stored.count
	return node
}
