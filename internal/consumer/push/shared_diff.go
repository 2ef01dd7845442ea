package push

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// sharedDiff is a complete diff with an index of its keys. Changes are in key order, so those of a prefix
// are one range of bytes.
type sharedDiff struct {
	buffer, changes []byte
	keys            [][]byte
	// Change i is changes[offsets[i]:offsets[i+1]].
	offsets []int
	parts   [][]byte
}

var diffPool = sync.Pool{New: func() any { return new(sharedDiff) }}

func (d *sharedDiff) allocateChanges(byteCount int) []byte {
	d.buffer = slices.Grow(d.buffer[:0], byteCount)
	return d.buffer
}

// indexChanges adopts packed changes, and reports whether they are well-formed.
func (d *sharedDiff) indexChanges(changes []byte) bool {
	d.changes, d.keys, d.offsets = changes, d.keys[:0], append(d.offsets[:0], 0)
	reader := wire.NewChangeReader(changes)
	var change wire.Change
	for reader.Next(&change) {
		d.keys, d.offsets = append(d.keys, change.Key), append(d.offsets, len(changes)-reader.Len())
	}
	return reader.Err() == nil
}

var allKeysPrefixes = [][]byte{nil}

// selectChanges returns the packed changes that match normalized prefixes. parts is valid until the next call.
func (d *sharedDiff) selectChanges(prefixes [][]byte) (parts [][]byte, changeCount, changeBytes int) {
	if len(prefixes) == 0 {
		prefixes = allKeysPrefixes
	}
	d.parts = d.parts[:0]
	for _, prefix := range prefixes {
		first, _ := slices.BinarySearchFunc(d.keys, prefix, bytes.Compare)
		count := sort.Search(len(d.keys)-first, func(index int) bool { return !bytes.HasPrefix(d.keys[first+index], prefix) })
		part := d.changes[d.offsets[first]:d.offsets[first+count]]
		d.parts, changeCount, changeBytes = append(d.parts, part), changeCount+count, changeBytes+len(part)
	}
	return d.parts, changeCount, changeBytes
}
