package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/base/symbolcode"
)

// writeBatchBytes is the size and alignment of the writes, for which the kernel then allocates whole large folios.
const writeBatchBytes = 256 << 10

// Writer writes one file. Its first error is retained and returned by Finish.
type Writer struct {
	file           vfs.File
	block          [BlockBytes]byte
	hasBlock       bool   // block holds bytes that are not yet in output
	blockNumber    uint64 // of block
	previousNumber uint64 // of the last table entry
	nextAddress    uint64
	buffer         *outputBuffer // backs output
	output, table  []byte
	coder          blockCoder
	streams        []*Stream
	fileBytes      int64
	err            error
}

// outputBuffer holds a batch and the block that completes it.
type outputBuffer [writeBatchBytes + 4*maxStoredBlockBytes]byte

var outputPool = sync.Pool{New: func() any { return new(outputBuffer) }}

// NewWriter takes ownership of an empty file, which Finish or Abandon closes.
func NewWriter(file vfs.File) *Writer {
	buffer := outputPool.Get().(*outputBuffer)
	return &Writer{file: file, buffer: buffer, output: buffer[:0]}
}

// SetSymbolTable selects the table with which values are coded. It must precede the first write and AddStream.
// Without one, every block is compressed as a whole.
func (w *Writer) SetSymbolTable(table *symbolcode.Table) { w.coder.table = table }

// WriteAt stores data at address, which must not precede the end of the previous write.
func (w *Writer) WriteAt(address uint64, data []byte) {
	if address < w.nextAddress && w.err == nil {
		w.err = fmt.Errorf("write at address %#x precedes the end %#x of the previous write", address, w.nextAddress)
	}
	for len(data) > 0 && w.err == nil {
		if number := address / BlockBytes; number != w.blockNumber {
			w.finishBlock()
			w.blockNumber = number
		}
		if address%BlockBytes == 0 && len(data) >= BlockBytes {
			w.storeBlock(data[:BlockBytes])
			address, data = address+BlockBytes, data[BlockBytes:]
			continue
		}
		count := copy(w.block[address%BlockBytes:], data)
		w.hasBlock, address, data = true, address+uint64(count), data[count:]
	}
	w.nextAddress = address
}

// WriteBuffer stores the contents of buffer at address. values yields the ascending offsets and the lengths of the values
// among them. It must be nil unless address starts a block.
func (w *Writer) WriteBuffer(address uint64, buffer *Buffer, values iter.Seq2[int, int]) {
	writtenBytes := 0
	writeBlock := func() {
		end := min(writtenBytes+BlockBytes, buffer.length)
		if end+BlockBytes <= buffer.length {
			prefetch.ReadSlice(buffer.chunks[end/chunkBytes][end%chunkBytes:][:BlockBytes])
		}
		w.WriteAt(address+uint64(writtenBytes), buffer.chunks[writtenBytes/chunkBytes][writtenBytes%chunkBytes:][:end-writtenBytes])
		writtenBytes = end
	}
	if values != nil && w.coder.table != nil {
		w.finishBlock()
		for start, length := range values {
			for end := start + length; start < end; start = writtenBytes + BlockBytes {
				for start >= writtenBytes+BlockBytes {
					writeBlock()
				}
				w.coder.addValue(start-writtenBytes, min(end-writtenBytes, BlockBytes))
			}
		}
	}
	for writtenBytes < buffer.length {
		writeBlock()
	}
}

func (w *Writer) finishBlock() {
	if w.hasBlock {
		w.storeBlock(w.block[:])
		w.hasBlock = false
		clear(w.block[:])
	}
}

func (w *Writer) storeBlock(block []byte) {
	if w.err != nil {
		return
	}
	start := len(w.output)
	w.output = w.coder.appendBlock(w.output, w.blockNumber, block, false)
	w.table = binary.AppendUvarint(w.table, w.blockNumber-w.previousNumber)
	w.table = binary.AppendUvarint(w.table, uint64(len(w.output)-start))
	w.previousNumber = w.blockNumber
	w.writeFullBatch()
}

// appendOutput adds stored blocks or the footer to the file.
func (w *Writer) appendOutput(data []byte) {
	for len(data) > 0 {
		count := min(len(data), writeBatchBytes-len(w.output))
		w.output, data = append(w.output, data[:count]...), data[count:]
		w.writeFullBatch()
	}
}

func (w *Writer) writeFullBatch() {
	if len(w.output) >= writeBatchBytes {
		w.writeBytes(w.output[:writeBatchBytes])
		w.output = append(w.output[:0], w.output[writeBatchBytes:]...)
	}
}

func (w *Writer) writeBytes(data []byte) {
	w.fileBytes += int64(len(data))
	if w.err == nil && len(w.streams) == 0 && w.fileBytes > maxFileBytes {
		w.err = fmt.Errorf("file size %d exceeds the limit of %d bytes", w.fileBytes, int64(maxFileBytes))
	}
	if w.err == nil {
		_, w.err = w.file.Write(data)
	}
}

// Err returns the first error so far.
func (w *Writer) Err() error { return w.err }

// Abandon closes the file without completing it.
func (w *Writer) Abandon() error {
	outputPool.Put(w.buffer)
	for _, stream := range w.streams {
		stream.releaseBuffer()
	}
	w.buffer, w.output, w.streams = nil, nil, nil
	return w.file.Close()
}

// Finish appends the block table and metadata, syncs and closes the file, and returns its size.
func (w *Writer) Finish(metadata []byte) (fileBytes int64, err error) {
	w.finishBlock()
	version, hasCodedBlocks := uint32(addressFormatVersion), w.coder.hasCodedBlocks
	for _, stream := range w.streams {
		stream.writeRemainder()
		version, hasCodedBlocks = streamFormatVersion, hasCodedBlocks || stream.coder.hasCodedBlocks
	}
	if hasCodedBlocks {
		w.blockNumber = symbolTableBlockNumber
		w.storeBlock(w.coder.table.AppendEncoded(nil))
	}
	footer := slices.Clone(metadata)
	for _, field := range []uint32{uint32(len(w.table)), crc32.Checksum(w.table, castagnoli), uint32(len(metadata)), version, magic} {
		footer = binary.LittleEndian.AppendUint32(footer, field)
	}
	w.appendOutput(w.table)
	w.appendOutput(binary.LittleEndian.AppendUint32(footer, crc32.Checksum(footer, castagnoli)))
	w.writeBytes(w.output)
	if w.err == nil {
		w.err = w.file.Sync()
	}
	return w.fileBytes, errors.Join(w.err, w.Abandon())
}
