package history

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// A snapshot of a few keys would decode a group of each segment's change index, and find nothing in most. The snapshots of
// adjacent prefixes need the same groups, so they share one cached composition of those: a shared range.

// maxSharedRangeEntriesPerSegment bounds a shared range. It is a few times the entries of a group.
const maxSharedRangeEntriesPerSegment = 256

// addSharedRange adds one source for the changes in p.snapshotRange of the segments from firstNumber that precede endNumber and
// are not in memory. It returns the number of the first segment that it has not added.
func (p *plan) addSharedRange(r *reader, firstNumber, endNumber uint32) (nextNumber uint32, err error) {
	endNumber = min(endNumber, r.view.active.Number-uint32(len(r.view.sealed)))
	if endNumber <= firstNumber+1 {
		return firstNumber, nil
	}
	files := r.view.files[r.view.findFileIndex(firstNumber):][:endNumber-firstNumber]
	largest := slices.MaxFunc(files, func(a, b *segmentFile) int { return cmp.Compare(a.Changes.Length, b.Changes.Length) })
	fences, err := r.readSection(largest, largest.Fences)
	if err != nil {
		return 0, err
	}
	keyRange, rangeIndex, found := findEnclosingRange(fences, *p.snapshotRange)
	if !found {
		return firstNumber, nil
	}
	entry, err := r.readCached(cacheKey{locator: makeLocator(endNumber, rangeIndex), firstSegmentNumber: firstNumber, isSharedRange: true}, func() (cacheEntry, error) {
		var shared plan
		defer func() { p.entriesRead += shared.entriesRead }()
		if err := shared.addChangeSets(r, point{number: firstNumber}, point{number: endNumber}); err != nil {
			return cacheEntry{}, err
		}
		changes, err := shared.collectChanges(keyRange, maxSharedRangeEntriesPerSegment*len(files))
		return cacheEntry{merged: changes}, err
	})
	if err != nil || entry.merged == nil {
		return firstNumber, err
	}
	p.sources = append(p.sources, &listSource{changeList: *entry.merged})
	return endNumber, nil
}

// findEnclosingRange returns the range between two adjacent fence keys that contains inner, and the number of fence keys up to its start.
// The first and the last range each have one bound. found is false if inner spans a fence key.
func findEnclosingRange(fences []byte, inner tree.Range) (enclosing tree.Range, rangeIndex int, found bool) {
	for decoder := wire.NewDecoder(fences); decoder.Len() > 0; rangeIndex++ {
		key, _ := decoder.ReadBytes(), decoder.ReadUvarint()
		if decoder.Err() != nil {
			return enclosing, 0, false // The segment's indexSource reports the damage.
		}
		if bytes.Compare(key, inner.Start) > 0 {
			enclosing.End = key
			return enclosing, rangeIndex, len(inner.End) > 0 && bytes.Compare(inner.End, key) <= 0
		}
		enclosing.Start = key
	}
	return enclosing, rangeIndex, true
}
