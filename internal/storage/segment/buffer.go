package segment

import "github.com/fourwinds-freight/rootdiff/internal/base/prefetch"

const (
	chunkBytes = 16 << 10
	// Append prefetches the memory that is prefetchDistanceBytes ahead, which the CPU cache has usually lost since the allocation.
	prefetchDistanceBytes = 2 << 10
)

// Buffer is an append-only byte sequence in memory. Appended bytes never move, so a copy of a
// Buffer is a snapshot that other goroutines may read while the original grows.
type Buffer struct {
	chunks []*[chunkBytes]byte
	length int
}

// Len returns the number of bytes appended.
func (b *Buffer) Len() int { return b.length }

// Append copies data to the end of the buffer.
func (b *Buffer) Append(data []byte) {
	for len(data) > 0 {
		if b.length == len(b.chunks)*chunkBytes {
			b.chunks = append(b.chunks, new([chunkBytes]byte))
		}
		unused := b.chunks[b.length/chunkBytes][b.length%chunkBytes:]
		if len(unused) == chunkBytes {
			prefetch.ReadSlice(unused[:prefetchDistanceBytes])
		}
		if ahead := unused[min(prefetchDistanceBytes, len(unused)):]; len(ahead) > 0 {
			prefetch.ReadSlice(ahead[:min(len(data), len(ahead))])
		}
		count := copy(unused, data)
		b.length, data = b.length+count, data[count:]
	}
}

// CopyAt fills destination from offset. The range must lie within Len.
func (b *Buffer) CopyAt(destination []byte, offset int) {
	for len(destination) > 0 {
		count := copy(destination, b.chunks[offset/chunkBytes][offset%chunkBytes:])
		offset, destination = offset+count, destination[count:]
	}
}

// GetPrefix returns a snapshot of the first length bytes that does not retain the later chunks.
func (b *Buffer) GetPrefix(length int) Buffer {
	chunks := make([]*[chunkBytes]byte, (length+chunkBytes-1)/chunkBytes)
	copy(chunks, b.chunks)
	return Buffer{chunks: chunks, length: length}
}
