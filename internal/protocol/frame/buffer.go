package frame

import "sync"

// bufferBytes holds a batch of frames with their headers, also as TLS records.
const bufferBytes = batchBytes + 8<<10

// bufferPool serves all connections, so that an idle one has no buffer, and a busy one gets a buffer that is in the cache.
var bufferPool = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

func takeBuffer() []byte { return bufferPool.Get().(*[bufferBytes]byte)[:0] }

// releaseBuffer ignores a buffer that has grown, or is nil.
func releaseBuffer(buffer []byte) {
	if cap(buffer) == bufferBytes {
		bufferPool.Put((*[bufferBytes]byte)(buffer[:bufferBytes]))
	}
}

// ensureBuffer returns buffer, or a pooled one if buffer is nil.
func ensureBuffer(buffer []byte) []byte {
	if buffer == nil {
		return takeBuffer()
	}
	return buffer
}
