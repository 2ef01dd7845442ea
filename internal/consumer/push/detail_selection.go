package push

import (
	"math"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

const (
	// maxDiffBytes bounds the changes that one read selects for all its subscriptions.
	maxDiffBytes = 4 * wire.MaxPushBytes
	// changeOverheadBytes bounds what a packed change has beside its key and values.
	changeOverheadBytes = 9
)

// detailSelection raises the detail of changes within the limits of a push and of a read.
type detailSelection struct {
	changes        []history.LiveChange
	remainingBytes int
	// wholeBytes has, by detail, the size of all changes once a subscription has needed them all, or else -1.
	wholeBytes [history.DetailOldValue + 1]int
}

func newDetailSelection(changes []history.LiveChange) detailSelection {
	return detailSelection{changes, failpoint.SelectLimit(maxDiffBytes, 4<<10), [...]int{-1, -1, -1, -1}}
}

func getChangeBytes(change *history.LiveChange, detail history.Detail) (byteCount int) {
	switch detail {
	case history.DetailOldValue:
		byteCount += int(change.OldValueBytes)
		fallthrough
	case history.DetailValue:
		byteCount += int(change.ValueBytes)
		fallthrough
	case history.DetailKey:
		byteCount += changeOverheadBytes + len(change.Key)
	case history.DetailNone:
	}
	return byteCount
}

// addRanges reports whether the ranges of one subscription are within the limits. If not, it changes nothing.
func (s *detailSelection) addRanges(ranges []keyRange, detail history.Detail) bool {
	isWhole := ranges[0].end-ranges[0].start == len(s.changes)
	if isWhole && s.wholeBytes[detail] >= 0 {
		return s.wholeBytes[detail] <= wire.MaxPushBytes
	}
	pushBytes, addedBytes := 0, 0
	for _, matched := range ranges {
		for index := matched.start; index < matched.end; index++ {
			change := &s.changes[index]
			byteCount := getChangeBytes(change, detail)
			pushBytes, addedBytes = pushBytes+byteCount, addedBytes+max(byteCount-getChangeBytes(change, change.Detail), 0)
		}
	}
	if addedBytes > s.remainingBytes {
		pushBytes = math.MaxInt
	}
	if isWhole {
		s.wholeBytes[detail] = pushBytes
	}
	if pushBytes > wire.MaxPushBytes {
		return false
	}
	s.remainingBytes -= addedBytes
	for _, matched := range ranges {
		for index := matched.start; index < matched.end; index++ {
			s.changes[index].Detail = max(s.changes[index].Detail, detail)
		}
	}
	return true
}
