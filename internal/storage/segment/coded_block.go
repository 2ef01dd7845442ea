package segment

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/symbolcode"
)

// A coded block is a sequence of pieces, most of them one value each, that are coded with the file's symbol table. A read
// decodes only its pieces, and a merge copies them without decoding. The payload is the number of pieces, the end
// of each in the contents and in the codes, all as uint16, and the codes. A piece whose code has its length is not coded.
const (
	pieceCountBytes, pieceEntryBytes = 2, 4
	// Values below minPieceBytes share pieces, and those above maxPieceBytes have several.
	minPieceBytes, maxPieceBytes = 48, 1024
	// One block in probeInterval is also compressed with MinLZ, and selects the encoding of the following ones.
	probeInterval = 64
)

// pieceKind says where a blockCoder has the code of a piece.
type pieceKind uint8

const (
	literalPiece pieceKind = iota // the contents are not coded
	valuePiece                    // in blockCoder.output, once the block is complete
	copiedPiece                   // in blockCoder.copied, and the contents are missing
)

type pendingPiece struct {
	kind pieceKind
	// copiedEnd is the length of blockCoder.copied after this piece.
	start, end, copiedEnd int
}

// blockCoder collects the pieces of one block after the other. Without a table it stores each block with MinLZ.
type blockCoder struct {
	table          *symbolcode.Table
	pieces         []pendingPiece
	copied         []byte
	valueBytes     int // in valuePieces and copiedPieces
	probeCountdown int
	prefersMinLZ   bool
	hasCodedBlocks bool

	spans  []symbolcode.Span
	output []byte
}

var encoderPool = sync.Pool{New: func() any { return new(symbolcode.Encoder) }}

// acceptsCodes reports whether the current block takes pieces that were coded with table.
func (c *blockCoder) acceptsCodes(table *symbolcode.Table) bool {
	return table != nil && table == c.table && !c.prefersMinLZ && c.probeCountdown > 0
}

func (c *blockCoder) getEnd() int {
	if len(c.pieces) == 0 {
		return 0
	}
	return c.pieces[len(c.pieces)-1].end
}

func (c *blockCoder) addPiece(kind pieceKind, end int) {
	c.pieces = append(c.pieces, pendingPiece{kind, c.getEnd(), end, len(c.copied)})
}

// addValue declares that the bytes in [start, end) of the block, which follow the earlier pieces, are of one value.
func (c *blockCoder) addValue(start, end int) {
	if c.table == nil || start == end {
		return
	}
	if c.getEnd() < start {
		c.addPiece(literalPiece, start)
	}
	c.valueBytes += end - start
	if last := len(c.pieces) - 1; last >= 0 && end-start < minPieceBytes && c.pieces[last].kind == valuePiece && start-c.pieces[last].start < minPieceBytes {
		c.pieces[last].end = end
		return
	}
	for ; start < end; start += maxPieceBytes {
		c.addPiece(valuePiece, min(start+maxPieceBytes, end))
	}
}

// addCode appends a piece of byteCount bytes. It requires acceptsCodes.
func (c *blockCoder) addCode(byteCount int, code []byte) {
	c.copied, c.valueBytes = append(c.copied, code...), c.valueBytes+byteCount
	c.addPiece(copiedPiece, c.getEnd()+byteCount)
}

// appendBlock appends the stored form of block, and starts the next.
func (c *blockCoder) appendBlock(output []byte, number uint64, block []byte, isArchival bool) []byte {
	defer func() { c.pieces, c.copied, c.valueBytes = c.pieces[:0], c.copied[:0], 0 }()
	hasCopies, isProbe, start := len(c.copied) > 0, c.probeCountdown == 0, len(output)
	if !hasCopies && 2*c.valueBytes < len(block) {
		return appendBlock(output, number, block, isArchival)
	}
	c.probeCountdown = (c.probeCountdown + probeInterval - 1) % probeInterval
	if c.prefersMinLZ && !isProbe {
		return appendBlock(output, number, block, isArchival)
	}
	output = appendBlockSuffix(c.appendPayload(output, block), start, number, encodingSymbols)
	codedBytes := len(output) - start
	if isPoor := codedBytes > len(block)/4*3; isProbe || isPoor && !hasCopies {
		// A coded block is cheaper to read and to merge, so MinLZ must save an eighth of it.
		output = appendBlock(output, number, block, isArchival)
		compressed := output[start+codedBytes:]
		isMinLZBetter := isPoor || len(compressed) < codedBytes/8*7
		if isProbe {
			c.prefersMinLZ = isMinLZBetter
		}
		if isMinLZBetter {
			return append(output[:start], compressed...)
		}
	}
	c.hasCodedBlocks = true
	return output[:start+codedBytes]
}

func (c *blockCoder) appendPayload(output, block []byte) []byte {
	if c.getEnd() < len(block) {
		c.addPiece(literalPiece, len(block))
	}
	c.spans, c.output = c.spans[:0], slices.Grow(c.output[:0], 2*len(block))[:2*len(block)]
	for _, piece := range c.pieces {
		if piece.kind == valuePiece {
			c.spans = append(c.spans, symbolcode.Span{Start: piece.start, End: piece.end})
		}
	}
	encoder := encoderPool.Get().(*symbolcode.Encoder)
	encoder.Reset(c.table)
	encoder.Encode(c.output, block, c.spans)
	encoderPool.Put(encoder)

	output = binary.LittleEndian.AppendUint16(output, uint16(len(c.pieces)))
	entryOffset, codesOffset := len(output), len(output)+pieceEntryBytes*len(c.pieces)
	output = slices.Grow(output, pieceEntryBytes*len(c.pieces)+len(block))[:codesOffset]
	spans, copiedStart := c.spans, 0
	for _, piece := range c.pieces {
		code := block[piece.start:piece.end]
		switch piece.kind {
		case valuePiece:
			if coded := spans[0].GetCode(c.output); len(coded) < len(code) {
				code = coded
			}
			spans = spans[1:]
		case copiedPiece:
			code, copiedStart = c.copied[copiedStart:piece.copiedEnd], piece.copiedEnd
		case literalPiece:
		}
		output = append(output, code...)
		binary.LittleEndian.PutUint32(output[entryOffset:], uint32(piece.end)|uint32(len(output)-codesOffset)<<16)
		entryOffset += pieceEntryBytes
	}
	return output
}

// piece is a part of a Block's contents, from the offset start on.
type piece struct {
	start, length int
	code          []byte
}

// parsePieces makes b the coded block with payload.
func (b *Block) parsePieces(payload []byte) (isValid bool) {
	if len(payload) < pieceCountBytes {
		return false
	}
	codesOffset := pieceCountBytes + pieceEntryBytes*int(binary.LittleEndian.Uint16(payload))
	if codesOffset > len(payload) {
		return false
	}
	b.entries, b.data = payload[pieceCountBytes:codesOffset], payload[codesOffset:]
	end, codeEnd := 0, 0
	for index := range len(b.entries) / pieceEntryBytes {
		start, codeStart := end, codeEnd
		end, codeEnd = b.getPieceEnds(index)
		if codeEnd <= codeStart || codeEnd-codeStart > end-start ||
			codeEnd-codeStart < end-start && end-start > maxPieceBytes {
			return false
		}
	}
	b.length = end
	return end > 0 && codeEnd == len(b.data)
}

func (b *Block) getPieceEnds(index int) (end, codeEnd int) {
	entry := binary.LittleEndian.Uint32(b.entries[pieceEntryBytes*index:])
	return int(uint16(entry)), int(entry >> 16)
}

// findPiece requires an offset below b.length. It starts where pieces of equal lengths would have that offset.
func (b *Block) findPiece(offset int) piece {
	index := int(uint32(offset) * uint32(len(b.entries)/pieceEntryBytes) / uint32(b.length))
	end, codeEnd := b.getPieceEnds(index)
	for end <= offset {
		index++
		end, codeEnd = b.getPieceEnds(index)
	}
	for ; index > 0; index-- {
		start, codeStart := b.getPieceEnds(index - 1)
		if start <= offset {
			return piece{start, end - start, b.data[codeStart:codeEnd]}
		}
		end, codeEnd = start, codeStart
	}
	return piece{0, end, b.data[:codeEnd]}
}

// copyPiece copies from offset up to the end of its piece.
func (b *Block) copyPiece(destination []byte, offset int) (count int, err error) {
	found := b.findPiece(offset)
	switch {
	case len(found.code) == found.length:
		count = copy(destination, found.code[offset-found.start:])
	case offset == found.start && len(destination) >= found.length:
		count, err = found.length, b.table.Decode(destination[:found.length], found.code)
	default:
		var contents [maxPieceBytes]byte
		err = b.table.Decode(contents[:found.length], found.code)
		count = copy(destination, contents[offset-found.start:found.length])
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return count, nil
}
