package segment

import "sync"

const (
	retainedChunkBlocks = 16
	retainedChunkBytes  = retainedChunkBlocks * BlockBytes
	maxRetainedChunks   = 72 << 20 / retainedChunkBytes
)

// retainedChunk holds the decoded blocks of an aligned range of addresses, which one read has loaded.
type retainedChunk struct {
	// Bit i of validMask is set if block i is stored and intact.
	validMask uint16
	data      *[retainedChunkBytes]byte
}

var retainedChunkPool = sync.Pool{New: func() any { return new([retainedChunkBytes]byte) }}

// RetainBlocks makes the Reader keep up to maxRetainedChunks chunks until Reset, for a caller that reads
// most of some files in random order. The files must not share addresses.
func (r *Reader) RetainBlocks() { r.retained = map[uint64]retainedChunk{} }

func (r *Reader) releaseRetainedChunks() {
	for _, chunk := range r.retained {
		retainedChunkPool.Put(chunk.data)
	}
	r.retained = nil
}

// GetRetainedBytes returns the memory from which ReadAt would copy the first of byteCount bytes at address, or nil.
// It is meant for a prefetch, and its contents are undefined.
func (r *Reader) GetRetainedBytes(address uint64, byteCount int) []byte {
	chunk, found := r.retained[address/retainedChunkBytes]
	if !found {
		return nil
	}
	data := chunk.data[address%retainedChunkBytes:]
	return data[:min(byteCount, len(data))]
}

// getRetainedBlock returns nil if the block is unreadable or the limit is reached. The read of the single block then
// reports any error, so damage in a neighbor fails no read.
func (r *Reader) getRetainedBlock(file *File, number uint64) *Block {
	chunk, found := r.retained[number/retainedChunkBlocks]
	if !found && len(r.retained) < maxRetainedChunks {
		chunk = r.loadChunk(file, number-number%retainedChunkBlocks)
		r.retained[number/retainedChunkBlocks] = chunk
	}
	index := number % retainedChunkBlocks
	if chunk.validMask>>index&1 == 0 {
		return nil
	}
	return (*Block)(chunk.data[index*BlockBytes:])
}

func (r *Reader) loadChunk(file *File, firstNumber uint64) retainedChunk {
	chunk := retainedChunk{data: retainedChunkPool.Get().(*[retainedChunkBytes]byte)}
	for index := 0; index < retainedChunkBlocks; {
		var endBuffer [retainedChunkBlocks]int
		stored, ends, err := file.readStoredBlocks(firstNumber+uint64(index), blockLimit{retainedChunkBlocks - index, 2 * retainedChunkBytes}, false, r.storedChunk[:0], endBuffer[:0])
		r.storedChunk = stored
		if err != nil {
			index += max(len(ends), 1)
			continue
		}
		r.BytesRead += len(stored)
		start := 0
		for _, end := range ends {
			if decodeFullBlock((*Block)(chunk.data[index*BlockBytes:]), firstNumber+uint64(index), stored[start:end]) == nil {
				chunk.validMask |= 1 << index
			}
			start, index = end, index+1
		}
	}
	return chunk
}
