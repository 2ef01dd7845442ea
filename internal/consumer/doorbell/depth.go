package doorbell

// depthMark records the minimum write-back depth of one update.
type depthMark struct {
	version uint64
	depth   uint8
}

// depthHistory answers "what is the minimum depth since version v" for any number of readers without
// state per reader. Versions and depths both increase strictly, so it has at most one mark per depth.
type depthHistory []depthMark

// addMark records an update. It modifies the receiver's array.
func (h depthHistory) addMark(version uint64, depth uint8) depthHistory {
	for len(h) > 0 && h[len(h)-1].depth >= depth {
		h = h[:len(h)-1]
	}
	return append(h, depthMark{version, depth})
}

// getMinimumAfter returns the minimum depth of the updates after version, or 0 if there are none.
func (h depthHistory) getMinimumAfter(version uint64) uint8 {
	for _, mark := range h {
		if mark.version > version {
			return mark.depth
		}
	}
	return 0
}
