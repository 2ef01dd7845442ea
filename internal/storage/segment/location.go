package segment

import (
	"fmt"

	"github.com/fourwinds-freight/rootdiff/internal/base/symbolcode"
)

// Location is an offset in a file or stream, and the reader through which to read from it.
type Location struct {
	reader *Reader       // or else
	stream *StreamReader // is set
	file   *File
	offset uint64
}

// Locate returns the Location of address in file.
func (r *Reader) Locate(file *File, address uint64) Location {
	return Location{reader: r, file: file, offset: address}
}

// Locate returns the Location of an offset of a stream that was not written with AppendBlock.
func (r *StreamReader) Locate(offset uint64) Location {
	return Location{stream: r, file: r.file, offset: offset}
}

// getBlock returns a block that is valid until the next use of the reader, and the offset within it.
func (l *Location) getBlock() (block *Block, offset int, err error) {
	if l.reader != nil {
		block, err = l.reader.getBlock(l.file, l.offset/BlockBytes)
		return block, int(l.offset % BlockBytes), err
	}
	// Most reads continue in the current block, and a division takes as long as the copy of a value.
	stream, blockBytes := l.stream, uint64(l.stream.format.BlockBytes)
	if !stream.hasBlock || l.offset-stream.blockIndex*blockBytes >= blockBytes {
		err = stream.selectBlock(l.offset / blockBytes)
	}
	offset = int(l.offset - stream.blockIndex*blockBytes)
	if err == nil && offset >= stream.block.length {
		err = fmt.Errorf("%w: offset %d is past the end of stream %d", ErrCorrupt, l.offset, stream.format.ID)
	}
	return &stream.block, offset, err
}

// Read fills destination.
func (l Location) Read(destination []byte) error {
	for len(destination) > 0 {
		count := 0
		block, offset, err := l.getBlock()
		switch {
		case err != nil:
		case block.table != nil:
			count, err = block.copyPiece(destination, offset)
		default:
			count = copy(destination, block.data[offset:])
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", l.file.path, err)
		}
		l.offset, destination = l.offset+uint64(count), destination[count:]
	}
	return nil
}

// ReadCode is Read, except that it does not decode a value that consists of coded pieces. It then returns their table, and
// the length of their codes at the start of destination.
func (l Location) ReadCode(destination []byte) (table *symbolcode.Table, codeLength int, _ error) {
	for next, end := l, l.offset+uint64(len(destination)); next.offset < end; {
		block, offset, err := next.getBlock()
		if err != nil || block.table == nil || table != nil && table != block.table {
			return nil, 0, l.Read(destination)
		}
		found := block.findPiece(offset)
		next.offset += uint64(found.length)
		if found.start != offset || next.offset > end || len(found.code) == found.length {
			return nil, 0, l.Read(destination)
		}
		table, codeLength = block.table, codeLength+copy(destination[codeLength:], found.code)
	}
	return table, codeLength, nil
}
