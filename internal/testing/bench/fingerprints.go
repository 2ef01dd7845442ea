package bench

import (
	"math/bits"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	maxKeyNumber = 1 << 31
	pageEntries  = 1 << 16
)

// computeFingerprint identifies a record with 63 bits. It is never 0, which means an absent key.
func computeFingerprint(keyHash uint64, value []byte) uint64 {
	high, low := bits.Mul64(keyHash|1, xxhash.Sum64(value))
	return (high ^ low) | 1
}

// fingerprintTable is a copy of records, indexed by key number. Consumers whose keys are disjoint
// may share one and use it concurrently.
type fingerprintTable struct {
	// stride is the least difference between the numbers of two keys in the table.
	stride uint32
	pages  [maxKeyNumber / pageEntries]atomic.Pointer[[pageEntries]uint64]
}

// getEntry needs number to be below maxKeyNumber.
func (t *fingerprintTable) getEntry(number uint32) *uint64 {
	index := number
	if t.stride > 1 { // A division takes as long as hashing the key.
		index /= t.stride
	}
	// The explicit test replaces the compiler's, which reads the page and waits for that cache miss.
	for slot := &t.pages[index/pageEntries]; ; slot.CompareAndSwap(nil, new([pageEntries]uint64)) {
		if page := slot.Load(); page != nil {
			return &page[index%pageEntries]
		}
	}
}

// cloneTable must not run concurrently with a change to t.
func (t *fingerprintTable) cloneTable() *fingerprintTable {
	clone := &fingerprintTable{stride: t.stride}
	for index := range t.pages {
		if page := t.pages[index].Load(); page != nil {
			clone.pages[index].Store(new(*page))
		}
	}
	return clone
}
