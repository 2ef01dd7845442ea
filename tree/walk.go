package tree

import (
	"bytes"
	"slices"
)

// Visitor holds the callbacks of Walk. Each may be nil. An error ends the walk.
type Visitor struct {
	// Node is called before a node is read. Returning false skips the node and its subtree.
	Node func(ref Ref) (descend bool, err error)
	// Leaf, unless nil, is called for each leaf below the root that Node accepts, and the leaf is not read.
	Leaf func(ref Ref)
	// Value is called for each leaf entry in key order. It receives its own copy of the key.
	Value func(key []byte, value Value) error
}

// Walk visits the nodes and values of the tree stored at root, parents before children.
func Walk(reader NodeReader, root Ref, visitor Visitor) error {
	if root.IsEmpty() {
		return nil
	}
	return walkSubtree(reader, root, step{}, visitor)
}

// walkSubtree visits the node ref. parent is its entry in the parent node, or zero for the root.
func walkSubtree(reader NodeReader, ref Ref, parent step, visitor Visitor) (err error) {
	if visitor.Node != nil {
		if descend, err := visitor.Node(ref); err != nil || !descend {
			return err
		}
	}
	var node *Node
	switch {
	case parent.node == nil:
		node, err = readNode(reader, ref)
	case parent.node.level == 1 && visitor.Leaf != nil:
		visitor.Leaf(ref)
		return nil
	default:
		node, err = readChild(reader, parent.node, parent.index)
	}
	for index := 0; err == nil && index < node.getLength(); index++ {
		if node.level > 0 {
			err = walkSubtree(reader, node.getRef(index), step{node, index}, visitor)
		} else if visitor.Value != nil {
			err = visitor.Value(slices.Clip(bytes.Clone(node.getKey(index))), node.getValue(index))
		}
	}
	return err
}

// Scan calls visit for each key of keyRange in ascending order, until visit returns false. visit
// receives its own copy of the key, and must not modify the tree. Scan does not keep the nodes that it reads, except the root.
func (t *Tree) Scan(keyRange Range, visit func(key []byte, value Value) bool) error {
	root, err := t.loadRoot()
	if err == nil {
		_, err = t.scanSubtree(root, keyRange, visit)
	}
	return err
}

func (t *Tree) scanSubtree(node *Node, keyRange Range, visit func([]byte, Value) bool) (done bool, err error) {
	var loads [1]nodeLoad
	for index := node.searchKey(keyRange.Start); index < node.getLength(); index++ {
		if node.level == 0 {
			if key := node.getKey(index); keyRange.endsAtOrBefore(key) || !visit(slices.Clip(bytes.Clone(key)), node.getValue(index)) {
				return true, nil
			}
			continue
		}
		child := t.getChild(step{node, index})
		if child == nil || child.isPendingDelta {
			loads[0].step = step{node, index}
			if err := t.readChildren(loads[:]); err != nil {
				return true, err
			}
			child = loads[0].child
		}
		done, err = t.scanSubtree(child, keyRange, visit)
		if done {
			return true, err
		}
	}
	return false, nil
}
