// Package recycle reuses large buffers.
package recycle

import (
	"math/bits"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
)

const (
	// minRecycledBytes leaves out most messages of live traffic.
	minRecycledBytes = 64 << 10
	// classBits is the number of significant bits in the capacity of a size class, which therefore exceeds
	// the requested size by at most a quarter.
	classBits = 3
)

// bufferPools holds the memory of large messages and pages by size class. A long diff would otherwise move
// through untouched heap, and spend more time in page faults than in encoding.
var bufferPools [bits.UintSize << (classBits - 1)]sync.Pool

// getSizeClass returns the smallest class that holds byteCount bytes, which must be at least minRecycledBytes.
func getSizeClass(byteCount int) (pool *sync.Pool, capacity int) {
	shift := bits.Len(uint(byteCount-1)) - classBits
	multiple := (byteCount-1)>>shift + 1
	return &bufferPools[shift<<(classBits-1)+multiple], multiple << shift
}

// TakeBuffer returns an empty buffer with a capacity of at least byteCount. Its memory may hold old data.
func TakeBuffer(byteCount int) []byte {
	if byteCount < minRecycledBytes {
		return make([]byte, 0, byteCount)
	}
	pool, capacity := getSizeClass(byteCount)
	buffer, found := pool.Get().(*[]byte)
	if !found {
		return make([]byte, 0, capacity)
	}
	return *buffer
}

// RecycleBuffer offers buffer to TakeBuffer. Nothing may refer to its memory afterwards. It ignores a buffer
// whose capacity is not that of a size class, as after an append has replaced it.
func RecycleBuffer(buffer []byte) {
	if cap(buffer) < minRecycledBytes {
		return
	}
	pool, capacity := getSizeClass(cap(buffer))
	if capacity == cap(buffer) {
		invariants.OverwriteBytes(buffer[:capacity])
		empty := buffer[:0]
		pool.Put(&empty)
	}
}
