package tree

const (
	cacheLineBytes   = 64
	maxPrefetchBytes = 2048
	// maxPrefetchedNodes is the number of nodes that are visited together. They fit in the CPU cache.
	maxPrefetchedNodes = 32
)

// prefetchPurpose selects the sections of Node.data to prefetch.
type prefetchPurpose uint8

const (
	prefetchForSearch prefetchPurpose = iota
	prefetchForUpdate
)

// prefetchNodes reads one byte per cache line of nodes in tight loops, so that the cache misses overlap.
func (t *Tree) prefetchNodes(nodes []*Node, purpose prefetchPurpose) {
	var sum byte
	for _, node := range nodes {
		sum += node.count
	}
	var previous *Node
	for _, node := range nodes {
		switch {
		case node == previous || node.isPendingDelta:
		case purpose == prefetchForUpdate && node.level == 0:
			sum += readCacheLines(node.data[node.getBaseOffset():node.getKeysOffset()])
		case purpose == prefetchForUpdate:
			sum += readCacheLines(node.getImage()) + countLoadedSamples(node.children)
		case node.level == 0:
			sum += readCacheLines(node.data)
		default:
			sum += readCacheLines(node.data[:node.getPrioritiesOffset()]) + readCacheLines(node.data[node.getKeysOffset():]) +
				countLoadedSamples(node.children)
		}
		previous = node
	}
	t.prefetchSum += sum
}

// prefetchHeaders reads the Node of each loaded child.
func (t *Tree) prefetchHeaders(children []*Node) {
	var sum byte
	for _, child := range children {
		if child != nil {
			sum += child.count
		}
	}
	t.prefetchSum += sum
}

func readCacheLines(data []byte) (sum byte) {
	data = data[:min(len(data), maxPrefetchBytes)]
	for offset := 0; offset < len(data); offset += cacheLineBytes {
		sum += data[offset]
	}
	return sum + data[len(data)-1]
}

// countLoadedSamples reads one pointer per cache line of children.
func countLoadedSamples(children []*Node) (count byte) {
	for index := 0; index < len(children); index += cacheLineBytes / pointerBytes {
		if children[index] != nil {
			count++
		}
	}
	return count
}
