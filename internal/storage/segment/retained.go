package segment

import (
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

const (
	retainedChunkBlocks = 16
	retainedChunkBytes  = retainedChunkBlocks * BlockBytes
	maxRetainedBytes    = 72 << 20
)

// retainedChunk holds the blocks of an aligned range of addresses, which one read has loaded. A block
// that is not stored or not intact has length 0.
type retainedChunk struct {
	blocks [retainedChunkBlocks]Block
	stored []byte
}

var retainedChunkPool = sync.Pool{New: func() any { return new(retainedChunk) }}

// RetainBlocks makes the Reader keep up to maxRetainedBytes of blocks until Reset, for a caller that reads
// most of some files in random order. The files must not share addresses.
func (r *Reader) RetainBlocks() { r.retained = map[uint64]*retainedChunk{} }

func (r *Reader) releaseRetainedChunks() {
	for _, chunk := range r.retained {
		retainedChunkPool.Put(chunk)
	}
	r.retained, r.retainedBytes = nil, 0
}

// PrefetchRetained starts to load byteCount bytes at address into the processor's cache, if their block is retained.
func (r *Reader) PrefetchRetained(address uint64, byteCount int) {
	const marginBytes = 48
	chunk := r.retained[address/retainedChunkBytes]
	if chunk == nil {
		return
	}
	// The position of a code is estimated, because reading its entry would be a cache miss.
	block, offset := &chunk.blocks[address/BlockBytes%retainedChunkBlocks], int(address%BlockBytes)
	start, end := offset*len(block.data)/BlockBytes, (offset+min(byteCount, maxPieceBytes))*len(block.data)/BlockBytes
	prefetch.ReadSlice(block.entries)
	prefetch.ReadSlice(block.data[max(start-marginBytes, 0):min(end+marginBytes, len(block.data))])
}

// getRetainedBlock returns nil if the block is unreadable or the limit is reached. The read of the single block then
// reports any error, so damage in a neighbor fails no read.
func (r *Reader) getRetainedBlock(file *File, number uint64) *Block {
	chunk := r.retained[number/retainedChunkBlocks]
	if chunk == nil {
		if r.retainedBytes >= maxRetainedBytes {
			return nil
		}
		chunk = r.loadChunk(file, number-number%retainedChunkBlocks)
		r.retained[number/retainedChunkBlocks] = chunk
	}
	if block := &chunk.blocks[number%retainedChunkBlocks]; block.length > 0 {
		return block
	}
	return nil
}

func (r *Reader) loadChunk(file *File, firstNumber uint64) *retainedChunk {
	chunk := retainedChunkPool.Get().(*retainedChunk)
	chunk.stored = chunk.stored[:0]
	for index := range chunk.blocks {
		chunk.blocks[index].length = 0
	}
	for index := 0; index < retainedChunkBlocks; {
		var endBuffer [retainedChunkBlocks]int
		start, limit := len(chunk.stored), blockLimit{retainedChunkBlocks - index, 2 * retainedChunkBytes}
		stored, ends, err := file.readStoredBlocks(firstNumber+uint64(index), limit, false, chunk.stored, endBuffer[:0])
		if err != nil {
			index += max(len(ends), 1)
			continue
		}
		chunk.stored, r.BytesRead = stored, r.BytesRead+len(stored)-start
		for _, end := range ends {
			block := &chunk.blocks[index]
			if block.loadFull(file, firstNumber+uint64(index), stored[start:end]) != nil {
				block.length = 0
			}
			start, index, r.retainedBytes = end, index+1, r.retainedBytes+cap(block.decoded)
		}
	}
	r.retainedBytes += cap(chunk.stored)
	return chunk
}
