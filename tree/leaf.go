package tree

import "unsafe"

// allocateLeaf returns a zero Node with size bytes of data, both in one allocation that the garbage
// collector does not scan. Leaves are half of a busy node's heap objects otherwise.
//
// The collector does not see the pointers of such a Node, so its data must never be replaced by
// another allocation, and its children must stay nil.
func allocateLeaf(size int) *Node {
	buffer := allocateBytes(nodeStructBytes + size)
	leaf := (*Node)(unsafe.Pointer(&buffer[0])) //nolint:gosec // Size classes are aligned for Node.
	leaf.data = buffer[nodeStructBytes:]
	return leaf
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
