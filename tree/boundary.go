package tree

import "slices"

// These constants are part of the permanent format.
const (
	// boundaryRadius is the number of entries on each side of a boundary that must have a higher
	// priority. The mean fanout is 2*boundaryRadius + 1.
	boundaryRadius = 7
	// maxFanout is the maximum entry count of a node. Node.staleMask has one bit per entry.
	maxFanout = 64
	// maxLevel bounds the level of a decoded node. Each level divides the entry count by at least
	// boundaryRadius + 1, so no tree reaches it.
	maxLevel    = 13
	anchorLevel = maxLevel + 1
)

// findBoundary returns the entry count of the node that starts at priorities[0], or 0 if the result
// depends on entries after the slice. atEnd states that the slice extends to the end of the level.
//
// The result depends only on the node's own entries and the next boundaryRadius entries.
func findBoundary(priorities []uint32, atEnd bool) int {
	for index := boundaryRadius; index < maxFanout; {
		if index+boundaryRadius >= len(priorities) {
			if !atEnd {
				return 0
			}
			break
		}
		priority := priorities[index]
		next := index + 1
		for next <= index+boundaryRadius && priorities[next] > priority {
			next++
		}
		if next > index+boundaryRadius && slices.Min(priorities[index-boundaryRadius:index]) > priority {
			return index + 1
		}
		// The entries between index and next have a higher priority than a neighbor, so none is a boundary.
		index = next
	}
	return min(len(priorities), maxFanout)
}
