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
	// HasValues makes each Append and AppendCopy a value, which is coded with the Writer's symbol table unless IsArchival.
	// BlockBytes must then not exceed 32 KiB.
	HasValues bool
}

// AddressFormat lets a StreamReader scan a file without streams. An offset is then an address.
var AddressFormat = StreamFormat{BlockBytes: BlockBytes}

func (f StreamFormat) getBlockNumber(index uint64) uint64 { return uint64(f.ID)<<streamShift | index }

// Stream appends to one stream of a Writer. Use either Append or AppendBlock on it.
type Stream struct {
	writer     *Writer
	format     StreamFormat
	block      []byte // not yet compressed
	coder      blockCoder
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
	if format.HasValues && !format.IsArchival {
		stream.coder.table = w.coder.table
	}
	w.streams = append(w.streams, stream)
	return stream
}

// Len returns the number of uncompressed bytes appended.
func (s *Stream) Len() uint64 { return s.byteCount }

// Append adds data, which StreamReader.ReadAt finds at the previous Len.
func (s *Stream) Append(data []byte) {
	for len(data) > 0 {
		count := copy(s.extendBlock(len(data)), data)
		s.coder.addValue(len(s.block)-count, len(s.block))
		s.storeFullBlock()
		data = data[count:]
	}
}

// AppendCopy is Append for byteCount bytes at source. If they are one piece with the Writer's symbol table, and fit in the
// current block, it copies their code. After an error the file must be abandoned.
func (s *Stream) AppendCopy(source Location, byteCount int) error {
	if s.coder.table != nil && byteCount >= minPieceBytes && byteCount <= s.format.BlockBytes-len(s.block) {
		block, offset, err := source.getBlock()
		if err == nil && s.coder.acceptsCodes(block.table) {
			if found := block.findPiece(offset); found.start == offset && found.length == byteCount {
				s.coder.addCode(len(s.extendBlock(byteCount)), found.code)
				s.storeFullBlock()
				return nil
			}
		}
	}
	for byteCount > 0 {
		contents := s.extendBlock(byteCount)
		if err := source.Read(contents); err != nil {
			return err
		}
		s.coder.addValue(len(s.block)-len(contents), len(s.block))
		s.storeFullBlock()
		source.offset, byteCount = source.offset+uint64(len(contents)), byteCount-len(contents)
	}
	return nil
}

// extendBlock returns up to byteCount further bytes of the current block.
func (s *Stream) extendBlock(byteCount int) []byte {
	start := len(s.block)
	byteCount = min(byteCount, s.format.BlockBytes-start)
	s.block, s.byteCount = slices.Grow(s.block, byteCount)[:start+byteCount], s.byteCount+uint64(byteCount)
	return s.block[start:]
}

func (s *Stream) storeFullBlock() {
	if len(s.block) == s.format.BlockBytes {
		s.storeBlock(s.block)
		s.block = s.block[:0]
	}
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
	s.extent = s.coder.appendBlock(s.extent, s.format.getBlockNumber(s.blockCount), block, s.format.IsArchival)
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
	w.appendOutput(s.extent)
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

	hasBlock   bool // block is that with blockIndex
	block      Block
	blockIndex uint64

	// window holds stored blocks from index windowStart on, which end at the offsets windowEnds.
	window      []byte
	windowStart uint64
	windowEnds  []int

	plan readPlan
}

// Reset selects a stream and keeps the reader's memory.
func (r *StreamReader) Reset(file *File, format StreamFormat, usage *StreamUsage) {
	r.file, r.format, r.usage, r.hasBlock, r.windowEnds = file, format, usage, false, r.windowEnds[:0]
	r.plan.reset()
}

// Prefetch has the kernel start to read count blocks from index on, unless the reader has the first.
func (r *StreamReader) Prefetch(index uint64, count int) {
	if index-r.windowStart >= uint64(len(r.windowEnds)) {
		r.file.prefetchBlocks(r.format.getBlockNumber(index), count)
	}
}

// ReadBlock returns a block that is valid until the next call, and must not be modified.
func (r *StreamReader) ReadBlock(index uint64) ([]byte, error) {
	var err error
	if !r.hasBlock || r.blockIndex != index {
		err = r.selectBlock(index)
	}
	if err == nil && r.block.table != nil {
		err = fmt.Errorf("%w: block %d of stream %d is coded", ErrCorrupt, index, r.format.ID)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", r.file.path, err)
	}
	return r.block.data, nil
}

func (r *StreamReader) selectBlock(index uint64) (err error) {
	r.hasBlock, r.blockIndex = false, index
	number, blockCount := r.format.getBlockNumber(index), uint64(len(r.windowEnds))
	if index-r.windowStart >= blockCount {
		limit := blockLimit{math.MaxInt, 0}
		if plannedCount := r.plan.countBlocksFrom(index); plannedCount > 0 {
			limit = blockLimit{plannedCount, maxReadAheadBytes}
		} else if blockCount > 0 && index-r.windowStart <= blockCount+maxReadAheadGap {
			limit.storedBytes = min(len(r.window)*5/2, maxReadAheadBytes)
		}
		r.windowStart = index
		r.window, r.windowEnds, err = r.file.readStoredBlocks(number, limit, r.usage.IsScan, r.window[:0], r.windowEnds[:0])
		if err != nil {
			r.windowEnds = r.windowEnds[:0]
			return err
		}
		r.usage.BytesRead += len(r.window)
	}
	start := 0
	if index > r.windowStart {
		start = r.windowEnds[index-r.windowStart-1]
	}
	err = r.block.load(r.file, number, r.window[start:r.windowEnds[index-r.windowStart]])
	r.hasBlock = err == nil
	return err
}

// ReadAt fills destination from an offset of a stream that was written with Append.
func (r *StreamReader) ReadAt(offset uint64, destination []byte) error {
	return r.Locate(offset).Read(destination)
}

// blockLimit bounds one read of consecutive blocks.
type blockLimit struct{ blockCount, storedBytes int }

// readStoredBlocks reads one block and those that follow it in its extent, up to limit. It
// appends them to buffer, and the end offset of each to ends.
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
		ends = append(ends, len(buffer)+byteCount)
	}
	start, end := len(buffer), ends[len(ends)-1]
	buffer = slices.Grow(buffer, end-start)[:end]
	f.cache.bytesRead.Add(uint64(end - start))
	return buffer, ends, readExactly(f.handle, buffer[start:], f.table.getOffset(first))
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
