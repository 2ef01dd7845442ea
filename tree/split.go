package tree

import (
	"bytes"
	"slices"
)

// minSampleEntries is the number of entries in a sample that gives a precise enough measure of it.
const minSampleEntries = 16

// FindSplitKeys returns up to count ascending keys after sample.End. The ranges that they end hold
// about scale times as many keys of the stored tree as sample does. It returns fewer keys if the tree
// ends first, and reads internal nodes only.
func FindSplitKeys(reader NodeReader, root Ref, sample Range, scale float64, count int) (keys [][]byte, err error) {
	if root.IsEmpty() {
		return nil, nil
	}
	rootNode, err := readNode(reader, root)
	if err != nil {
		return nil, err
	}
	for level := rootNode.level; level > 0; level-- {
		sampleCount, laterCount := 0, 0
		_, err := visitLevel(reader, rootNode, level, sample.Start, func(key []byte) bool {
			if bytes.Compare(key, sample.End) <= 0 {
				sampleCount++
				return true
			}
			if sampleCount < minSampleEntries && level > 1 {
				return false
			}
			laterCount++
			if float64(laterCount) >= float64(max(sampleCount, 1)*(len(keys)+1))*scale {
				keys = append(keys, slices.Clip(bytes.Clone(key)))
			}
			return len(keys) < count
		})
		if err != nil || sampleCount >= minSampleEntries {
			return keys, err
		}
	}
	return keys, nil
}

// visitLevel passes the keys from start on of the nodes on level to visit, until visit returns false.
func visitLevel(reader NodeReader, node *Node, level uint8, start []byte, visit func(key []byte) bool) (done bool, err error) {
	for index := node.searchKey(start); index < node.getLength() && !done && err == nil; index++ {
		if node.level == level {
			done = !visit(node.getKey(index))
			continue
		}
		var child *Node
		child, err = readChild(reader, node, index)
		if err == nil {
			done, err = visitLevel(reader, child, level, start, visit)
		}
	}
	return done, err
}
