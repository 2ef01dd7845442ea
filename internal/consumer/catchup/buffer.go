package catchup

import (
	"math/bits"
	"sync"
)

// Live pages are most of what a busy node allocates, and garbage collection is what delays its
// slowest writes, so their buffers are recycled. See journal/runtime-tuning.md.
const (
	minRecycledBytes = 1 << 10
	// A buffer of class c has a capacity of 1<<c bytes.
	maxBufferClass = 18
)

var bufferPools [maxBufferClass + 1]sync.Pool

// pageBuffer holds the changes of one live page. referenceCount counts the cache and the results that
// are not yet released, under Service.mutex. A reference that is never dropped only prevents reuse.
type pageBuffer struct {
	data           []byte
	referenceCount int
}

// allocateChanges returns an empty slice with room for more than byteCount bytes, which e owns.
func (e *cacheEntry) allocateChanges(byteCount int) []byte {
	class := bits.Len(uint(byteCount))
	if byteCount < minRecycledBytes || class > maxBufferClass {
		return make([]byte, 0, byteCount)
	}
	buffer, _ := bufferPools[class].Get().(*pageBuffer)
	if buffer == nil {
		buffer = &pageBuffer{data: make([]byte, 0, 1<<class)}
	}
	e.buffer = buffer
	return buffer.data
}

// addReferences accepts a nil buffer.
func (b *pageBuffer) addReferences(count int) {
	if b == nil {
		return
	}
	b.referenceCount += count
	if b.referenceCount == 0 {
		bufferPools[bits.Len(uint(cap(b.data)-1))].Put(b)
	}
}

// IsBorrowed reports whether the Changes of result are valid only until Consumer.Release. Other
// results stay valid and have no spare capacity.
func IsBorrowed(result Result) bool { return cap(result.Changes) > len(result.Changes) }
