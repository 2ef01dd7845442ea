package history

import (
	"bytes"
	"encoding/binary"

	"github.com/fourwinds-freight/rootdiff/tree"
)

// maxRecordBytes leaves a quarter of a segment's 32-bit offsets for its index.
const maxRecordBytes = 3 << 30

func makeLocator(number uint32, offset int) tree.Locator {
	return tree.Locator(number)<<32 | tree.Locator(offset)
}

func splitLocator(locator tree.Locator) (number uint32, offset int) {
	return uint32(locator >> 32), int(uint32(locator))
}

// valueRef identifies a stored value. The zero valueRef means that the key is absent.
type valueRef struct {
	locator tree.Locator
	size    uint32
	// fingerprint is two bytes of the value's hash. Values with equal sizes and fingerprints at
	// different locators are compared byte by byte.
	fingerprint uint16
	// runNumber is 0 if locator is an address in a segment. Otherwise it is 1 + an index of view.runs.
	runNumber uint16
}

func makeValueRef(value tree.Value) valueRef {
	return valueRef{value.Locator, value.Size, binary.LittleEndian.Uint16(value.Hash[:]), 0}
}

func (r valueRef) isPresent() bool { return r.locator != 0 }

// mayEqual is false if the values differ, and true if only their bytes can tell.
func (r valueRef) mayEqual(other valueRef) bool {
	return r.size == other.size && r.fingerprint == other.fingerprint && r.isPresent() == other.isPresent()
}

// transition is a key's state at both ends of a range of history. The two may hold equal values.
type transition struct {
	before, after valueRef
	depth         uint8 // of the last write
}

type change struct {
	key []byte
	transition
	// isPlaceholder means that the source has no change up to and including key. It lets a source
	// postpone a long search until the merge gets that far. The transition is zero. A source of a
	// whole segment yields none.
	isPlaceholder bool
}

// source yields the changes of one range of history in key order.
type source interface {
	// seek selects a key range, which must not start before the end of the previous one.
	seek(keyRange tree.Range)
	// next overwrites current, whose key is valid until the following call.
	next(current *change) (found bool, err error)
}

func isPastEnd(key, end []byte) bool { return len(end) > 0 && bytes.Compare(key, end) >= 0 }

// treeSource yields the diff of two checkpoints. A tree has no entry for a deleted key, so deletes
// have depth 0.
type treeSource struct {
	reader   tree.DiffReader
	from, to tree.Ref
	diff     *tree.Diff
}

func (t *treeSource) seek(keyRange tree.Range) {
	if t.diff == nil {
		t.diff = tree.NewDiff(t.reader, t.from, t.to, keyRange)
	} else {
		t.diff.SetRange(keyRange)
	}
}

func (t *treeSource) next(current *change) (bool, error) {
	if !t.diff.Next() {
		return false, classifyTreeError(t.diff.Err())
	}
	found := t.diff.Change()
	*current = change{key: found.Key}
	if found.HasBefore {
		current.before = makeValueRef(found.Before)
	}
	if found.HasAfter {
		current.after, current.depth = makeValueRef(found.After), found.After.Depth
	}
	return true, nil
}
