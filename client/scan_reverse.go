package client

import (
	"bytes"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// Replicas read only forward. A descending scan therefore asks for an outline of the end of its unread keys, which divides
// them into ranges of one page each, and reads those ranges from the last to the first.

const (
	// The keys that an outline is asked to cover double up to maxTailKeyCount.
	firstTailKeyCount, maxTailKeyCount = 32, 8 << 10
)

// reverseReader is the state of one shard in a descending scan. While a page is being read, the goroutine that reads it owns
// this and the scanner's reader.
type reverseReader struct {
	// ranges are the unread keys, in key order.
	ranges       []pendingRange
	tailKeyCount uint32
	// changes and err are the result of the last read, and complete once isRead is closed.
	changes []byte
	err     error
	isRead  chan struct{}
}

type pendingRange struct {
	KeyRange
	// fitsPage is false if the size of the range is unknown.
	fitsPage bool
}

// startReversePage reads the page before the last one.
func (s *shardScanner) startReversePage(shareBytes int, pageChanges uint32) {
	r, next := s.reverse, new(scanPage)
	s.next, r.isRead = next, make(chan struct{})
	go func() {
		defer close(r.isRead)
		for r.changes = nil; len(r.changes) == 0 && len(r.ranges) > 0 && r.err == nil; {
			last := r.ranges[len(r.ranges)-1]
			r.ranges = r.ranges[:len(r.ranges)-1]
			switch {
			case last.IsEmpty():
			case last.fitsPage:
				r.err = s.readReversePage(next, last.KeyRange, shareBytes, pageChanges)
			default:
				r.err = s.splitRange(last.KeyRange, shareBytes, pageChanges)
			}
		}
	}()
}

// splitRange adds the parts of keys to the unread ranges.
func (s *shardScanner) splitRange(keys KeyRange, shareBytes int, pageChanges uint32) error {
	r := s.reverse
	r.tailKeyCount = min(max(2*r.tailKeyCount, firstTailKeyCount), maxTailKeyCount)
	outline, err := s.reader.readOutline(s.ctx, keys, uint32(min(shareBytes, wire.FullPageBytes)), pageChanges, r.tailKeyCount)
	if err != nil {
		return err
	}
	// The first split key may end a skipped range.
	for index, splitKey := range outline.SplitKeys {
		r.addRange(&keys, splitKey, index > 0)
	}
	if !outline.Done {
		r.addRange(&keys, outline.LastKey, true)
	}
	r.ranges = append(r.ranges, pendingRange{keys, outline.Done})
	return nil
}

// addRange moves the keys up to endKey from keys to the unread ranges.
func (r *reverseReader) addRange(keys *KeyRange, endKey []byte, fitsPage bool) {
	endKey = bytes.Clone(endKey) // It is part of a message with the pages of other shards.
	r.ranges, keys.AfterKey = append(r.ranges, pendingRange{KeyRange{AfterKey: keys.AfterKey, EndKey: endKey}, fitsPage}), endKey
}

// readReversePage sets the changes to the records of keys in descending order, or divides keys if they take several pages.
func (s *shardScanner) readReversePage(result *scanPage, keys KeyRange, shareBytes int, pageChanges uint32) error {
	r, pending := s.reverse, s.newScanPage(shareBytes)
	pending.call.start(s.reader.newPageRequest(pending.call, keys, uint32(min(shareBytes, wire.FullPageBytes)), pageChanges))
	page, err := s.reader.waitForRangePage(s.ctx, pending.call, keys)
	if err != nil {
		return err
	}
	defer recycle.RecycleBuffer(pending.call.buffer)
	if !page.Done && keys.HasKeyAfter(page.LastKey) {
		s.releaseExcess(pending.excessBytes)
		r.addRange(&keys, page.LastKey, true)
		r.ranges = append(r.ranges, pendingRange{keys, true})
		return nil
	}
	changes, isValid := decodeChanges(nil, page)
	if !isValid {
		return s.reader.newMalformedPageError("its changes are truncated")
	}
	r.changes, result.excessBytes, result.lacksValue = make([]byte, 0, len(page.Changes)), pending.excessBytes, pending.lacksValue
	for _, change := range slices.Backward(changes) {
		r.changes = wire.AppendChange(r.changes, change)
	}
	return nil
}

// takeReversePage is takePage for a descending scan.
func (s *shardScanner) takeReversePage() error {
	r := s.reverse
	if <-r.isRead; r.err != nil {
		return r.err
	}
	s.root, s.excessBytes, s.lacksValue = s.reader.to, s.next.excessBytes, s.next.lacksValue
	s.next, s.changes, s.uncachedBytes = nil, wire.NewChangeReader(r.changes), r.changes
	if len(r.ranges) > 0 {
		s.startPage()
	}
	return nil
}
