package segment

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
)

// A file of version 2 holds streams. Each is a sequence of blocks with its own block size and compression level.
// The writer interleaves the streams in extents, so a scan of one stream reads little of the others.
const (
	// MaxStreamBlockBytes bounds the uncompressed size of a stream's block.
	MaxStreamBlockBytes = 64 << 10
	// streamShift places the stream's ID above the block's index in a block number.
	streamShift = 48

	extentBytes = 512 << 10
	// maxReadAheadBytes bounds one read of consecutive blocks.
	maxReadAheadBytes = 64 << 10
	// maxReadAheadGap is the number of skipped blocks up to which reads count as sequential.
	maxReadAheadGap = 2
	// prefetchedExtentCount is how far a scan prefetches each stream, from the extent that it reads on.
	prefetchedExtentCount = 3
	// prefetchLifetimeSeconds is how long a prefetched extent is assumed to stay in the page cache.
	prefetchLifetimeSeconds = 2
)

// StreamFormat describes one stream. A file does not store it.
type StreamFormat struct {
	ID uint8
	// BlockBytes is the uncompressed size of the blocks that Append fills.
	BlockBytes int
	// IsArchival adds entropy coding. With blocks of 32 KiB that saves 30%, and takes twice the CPU to write.
	IsArchival bool
}

func (f StreamFormat) getBlockNumber(index uint64) uint64 { return uint64(f.ID)<<streamShift | index }

// Stream appends to one stream of a Writer. Use either Append or AppendBlock on it.
type Stream struct {
	writer     *Writer
	format     StreamFormat
	block      []byte        // not yet compressed
	extent     []byte        // stored blocks that are not yet in the file
	buffer     *extentBuffer // backs extent, unless that is small
	lengths    []int         // of the blocks in extent
	blockCount uint64
	byteCount  uint64
}

// extentBuffer holds an extent and the block that completes it.
type extentBuffer [extentBytes + 2*MaxStreamBlockBytes]byte

var extentPool = sync.Pool{New: func() any { return new(extentBuffer) }}

func (s *Stream) releaseBuffer() {
	if s.buffer != nil {
		extentPool.Put(s.buffer)
	}
	s.buffer, s.extent = nil, nil
}

// AddStream adds a stream with a new ID. WriteAt must not be used on the same Writer.
func (w *Writer) AddStream(format StreamFormat) *Stream {
	stream := &Stream{writer: w, format: format}
	w.streams = append(w.streams, stream)
	return stream
}

// Len returns the number of uncompressed bytes appended.
func (s *Stream) Len() uint64 { return s.byteCount }

// Append adds data, which StreamReader.ReadAt finds at the previous Len.
func (s *Stream) Append(data []byte) {
	_ = s.AppendFilled(len(data), func(destination []byte) error { // The copy cannot fail.
		copy(destination, data)
		return nil
	})
}

// AppendFilled is Append for byteCount bytes that fill supplies. It saves a copy.
func (s *Stream) AppendFilled(byteCount int, fill func(destination []byte) error) error {
	start := len(s.block)
	s.block = slices.Grow(s.block, byteCount)[:start+byteCount]
	if err := fill(s.block[start:]); err != nil {
		s.block = s.block[:start]
		return err
	}
	s.byteCount += uint64(byteCount)
	if len(s.block) >= s.format.BlockBytes {
		rest := s.block
		for ; len(rest) >= s.format.BlockBytes; rest = rest[s.format.BlockBytes:] {
			s.storeBlock(rest[:s.format.BlockBytes])
		}
		s.block = append(s.block[:0], rest...)
	}
	return nil
}

// AppendBlock adds one block of 1 to MaxStreamBlockBytes bytes, for StreamReader.ReadBlock.
func (s *Stream) AppendBlock(block []byte) {
	s.byteCount += uint64(len(block))
	s.storeBlock(block)
}

func (s *Stream) storeBlock(block []byte) {
	start := len(s.extent)
	if s.buffer == nil && start >= BlockBytes {
		s.buffer = extentPool.Get().(*extentBuffer)
		s.extent = append(s.buffer[:0], s.extent...)
	}
	s.extent = appendBlock(s.extent, s.format.getBlockNumber(s.blockCount), block, s.format.IsArchival)
	s.lengths = append(s.lengths, len(s.extent)-start)
	s.blockCount++
	if len(s.extent) >= extentBytes {
		s.writeExtent()
	}
}

func (s *Stream) writeExtent() {
	w, number := s.writer, s.format.getBlockNumber(s.blockCount-uint64(len(s.lengths)))
	for _, length := range s.lengths {
		w.table = binary.AppendUvarint(binary.AppendUvarint(w.table, number-w.previousNumber), uint64(length))
		w.previousNumber = number
		number++
	}
	w.writeBytes(s.extent)
	s.extent, s.lengths = s.extent[:0], s.lengths[:0]
}

func (s *Stream) writeRemainder() {
	if len(s.block) > 0 {
		s.storeBlock(s.block)
	}
	if len(s.extent) > 0 {
		s.writeExtent()
	}
}

// StreamUsage is shared by the StreamReaders of one goroutine.
type StreamUsage struct {
	// BytesRead counts stored bytes.
	BytesRead int
	// IsScan makes the readers prefetch whole extents.
	IsScan bool
}

// StreamReader reads one stream of a File, on one goroutine at a time. It keeps the last block, and
// doubles the size of its file reads while the blocks that it is asked for are nearly consecutive.
type StreamReader struct {
	file   *File
	format StreamFormat
	usage  *StreamUsage

	block      []byte // nil, or the contents of block blockIndex
	blockIndex uint64
	decoded    []byte

	// window holds stored blocks from index windowStart on, which end at the offsets windowEnds.
	window      []byte
	windowStart uint64
	windowEnds  []int
}

// Reset selects a stream and keeps the reader's memory.
func (r *StreamReader) Reset(file *File, format StreamFormat, usage *StreamUsage) {
	r.file, r.format, r.usage, r.block, r.windowEnds = file, format, usage, nil, r.windowEnds[:0]
}

// Prefetch has the kernel start to read count blocks from index on, unless the reader has the first.
func (r *StreamReader) Prefetch(index uint64, count int) {
	if index-r.windowStart >= uint64(len(r.windowEnds)) {
		r.file.prefetchBlocks(r.format.getBlockNumber(index), count)
	}
}

// ReadBlock returns a block that is valid until the next call, and must not be modified.
func (r *StreamReader) ReadBlock(index uint64) ([]byte, error) {
	if r.block != nil && r.blockIndex == index {
		return r.block, nil
	}
	block, err := r.loadBlock(index)
	r.block, r.blockIndex = block, index
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", r.file.path, err)
	}
	return block, nil
}

func (r *StreamReader) loadBlock(index uint64) (block []byte, err error) {
	number, blockCount := r.format.getBlockNumber(index), uint64(len(r.windowEnds))
	if index-r.windowStart >= blockCount {
		maxBytes := 0
		if blockCount > 0 && index-r.windowStart <= blockCount+maxReadAheadGap {
			maxBytes = min(len(r.window)*5/2, maxReadAheadBytes)
		}
		r.windowStart = index
		r.window, r.windowEnds, err = r.file.readStoredBlocks(number, blockLimit{math.MaxInt, maxBytes}, r.usage.IsScan, r.window[:0], r.windowEnds[:0])
		if err != nil {
			r.windowEnds = r.windowEnds[:0]
			return nil, err
		}
		r.usage.BytesRead += len(r.window)
	}
	start := 0
	if index > r.windowStart {
		start = r.windowEnds[index-r.windowStart-1]
	}
	r.decoded, err = decodeBlock(r.decoded, number, r.window[start:r.windowEnds[index-r.windowStart]])
	if err != nil {
		return nil, err
	}
	return r.decoded, nil
}

// ReadAt fills destination from an offset of a stream that was written with Append.
func (r *StreamReader) ReadAt(offset uint64, destination []byte) error {
	for blockBytes := uint64(r.format.BlockBytes); len(destination) > 0; {
		block, err := r.ReadBlock(offset / blockBytes)
		if err != nil {
			return err
		}
		start := offset % blockBytes
		if start >= uint64(len(block)) {
			return fmt.Errorf("read %s: %w: offset %d is past the end of stream %d", r.file.path, ErrCorrupt, offset, r.format.ID)
		}
		count := copy(destination, block[start:])
		offset, destination = offset+uint64(count), destination[count:]
	}
	return nil
}

// blockLimit bounds one read of consecutive blocks.
type blockLimit struct{ blockCount, storedBytes int }

// readStoredBlocks reads one block and those that follow it in its extent, up to limit. It
// appends the end offset of each to ends.
func (f *File) readStoredBlocks(number uint64, limit blockLimit, isScan bool, buffer []byte, ends []int) ([]byte, []int, error) {
	if err := f.acquire(); err != nil {
		return buffer, ends, err
	}
	defer f.mutex.RUnlock()
	first, extentEnd := f.table.findBlocks(number)
	if first == extentEnd {
		return buffer, ends, fmt.Errorf("%w: block %#x is not stored", ErrCorrupt, number)
	}
	if isScan {
		f.prefetchExtents(number)
	}
	for index, byteCount := first, 0; index < extentEnd; index++ {
		byteCount += f.table.getLength(index)
		if index > first && (byteCount > limit.storedBytes || index-first >= limit.blockCount) {
			break
		}
		ends = append(ends, byteCount)
	}
	buffer = slices.Grow(buffer, ends[len(ends)-1])[:ends[len(ends)-1]]
	f.cache.bytesRead.Add(uint64(len(buffer)))
	return buffer, ends, readExactly(f.handle, buffer, f.table.getOffset(first))
}

// prefetchExtents has the kernel read the extent of a stored block, and the next ones of its stream. The caller
// holds mutex for reading.
func (f *File) prefetchExtents(number uint64) {
	table, first, now := &f.table, f.table.findExtent(number), time.Now().Unix()
	for position := first; position < min(first+prefetchedExtentCount, len(table.prefetchedAt)); position++ {
		extent, prefetchedAt := table.byNumber[position], &table.prefetchedAt[position]
		if extent.firstNumber>>streamShift == number>>streamShift && uint64(now-prefetchedAt.Load()) > prefetchLifetimeSeconds {
			prefetchedAt.Store(now)
			start := table.getOffset(int(extent.firstIndex))
			_ = f.handle.Prefetch(start, table.getOffset(int(extent.firstIndex+extent.count))-start) // The read reports any error.
		}
	}
}
