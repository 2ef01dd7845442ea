package push

import (
	"math"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

const (
	// maxDiffBytes bounds the changes that one read selects for all its subscriptions.
	maxDiffBytes = 4 * wire.MaxPushBytes
	// changeOverheadBytes bounds what a packed change has beside its key and values.
	changeOverheadBytes = 9
	// A read holds each selected byte readCopyCount times: as read, and packed. It reserves them in steps of at least
	// readReservationBytes, of which the first is free.
	readCopyCount, readReservationBytes = 2, wire.FirstPageBytes
)

// detailSelection raises the detail of changes within the limits of a push, of a read and of the budget.
type detailSelection struct {
	changes        []history.LiveChange
	remainingBytes int
	// reservedBytes is what the selection has taken from the readAccount of service, and spareBytes what it may use without taking more.
	service                   *Service
	reservedBytes, spareBytes int
	// wholeBytes has, by detail, the size of all changes once a subscription has needed them all, or else -1.
	wholeBytes [history.DetailOldValue + 1]int
}

func newDetailSelection(changes []history.LiveChange, service *Service) detailSelection {
	return detailSelection{changes: changes, remainingBytes: failpoint.SelectLimit(maxDiffBytes, 4<<10), service: service, spareBytes: readReservationBytes,
		wholeBytes: [...]int{-1, -1, -1, -1}}
}

// reserveMemory reports whether the budget has room for byteCount further bytes of changes.
func (s *detailSelection) reserveMemory(byteCount int) bool {
	if missingBytes := readCopyCount*byteCount - s.spareBytes; missingBytes > 0 {
		addedBytes := max(missingBytes, readReservationBytes)
		if !s.service.memory.tryReserve(s.service.readAccount, admission.GetPriority(addedBytes), addedBytes) {
			return false
		}
		s.reservedBytes, s.spareBytes = s.reservedBytes+addedBytes, s.spareBytes+addedBytes
	}
	s.spareBytes -= readCopyCount * byteCount
	return true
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
	if addedBytes > s.remainingBytes || pushBytes <= wire.MaxPushBytes && !s.reserveMemory(addedBytes) {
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
