package rpc

import "sync"

// minRecycledBytes leaves out the messages of live traffic.
const minRecycledBytes = 256 << 10

// recycledBuffers holds the memory of large messages. A long diff would otherwise move through untouched
// heap, and spend more time in page faults than in encoding. See journal/interfaces.md.
var recycledBuffers sync.Pool

// RecycleBuffer offers buffer to TakeBuffer. Nothing may refer to its memory afterwards. Call it only for
// a buffer that TakeBuffer was asked for, or the pool grows until the next garbage collection.
func RecycleBuffer(buffer []byte) {
	if cap(buffer) >= minRecycledBytes {
		empty := buffer[:0]
		recycledBuffers.Put(&empty)
	}
}

// TakeBuffer returns an empty recycled buffer with a capacity of byteCount to twice that, or nil.
func TakeBuffer(byteCount int) []byte {
	if byteCount < minRecycledBytes {
		return nil
	}
	if buffer, found := recycledBuffers.Get().(*[]byte); found && byteCount <= cap(*buffer) && cap(*buffer) <= 2*byteCount {
		return *buffer
	}
	return nil
}
