package tree

import "bytes"

// FindTailStart returns a key of the stored tree in keyRange that about leafCount leaves of that range follow, or nil
// if the range has no more leaves. It reads internal nodes only.
func FindTailStart(reader NodeReader, root Ref, keyRange Range, leafCount int) (start []byte, err error) {
	if root.IsEmpty() {
		return nil, nil
	}
	rootNode, err := readNode(reader, root)
	if err != nil || rootNode.level == 0 {
		return nil, err
	}
	_, err = visitLeavesBackward(reader, rootNode, keyRange.End, func(lastKey []byte) bool {
		if bytes.Compare(lastKey, keyRange.Start) < 0 {
			return false
		}
		if leafCount--; leafCount < 0 {
			start = bytes.Clone(lastKey)
		}
		return start == nil
	})
	return start, err
}

// visitLeavesBackward passes the last keys of leaves to visit in descending order, until visit returns false. It omits
// those from end on, unless end is empty.
func visitLeavesBackward(reader NodeReader, node *Node, end []byte, visit func(lastKey []byte) bool) (done bool, err error) {
	index := node.getLength() - 1
	if len(end) > 0 {
		index = min(index, node.searchKey(end))
	}
	for ; index >= 0 && !done && err == nil; index-- {
		if node.level == 1 {
			key := node.getKey(index)
			done = (len(end) == 0 || bytes.Compare(key, end) < 0) && !visit(key)
			continue
		}
		var child *Node
		child, err = readChild(reader, node, index)
		if err == nil {
			done, err = visitLeavesBackward(reader, child, end, visit)
		}
	}
	return done, err
}
