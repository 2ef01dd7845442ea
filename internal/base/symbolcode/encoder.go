package symbolcode

import (
	"encoding/binary"
	"math/bits"
)

const (
	// A symbol of at least hashedBytes is found by a hash of that many bytes, and a table has one symbol per hash.
	// A shorter one is found by the next 2 bytes.
	hashedBytes = 3
	hashBits    = 12
	// hashFactor ignores the bytes after hashedBytes.
	hashFactor = 0x3779b100
	// laneCount strings are coded in turns, because each step of one string waits for its previous one.
	laneCount = 4
)

// symbol has zeros in word after its length.
type symbol struct {
	word   uint64
	length uint8
}

func hashWord(word uint64) uint32 { return uint32(word) * hashFactor >> (32 - hashBits) }

// match is the number of bytes that a code consumes, above that code.
type match uint16

func makeMatch(code int, length uint8) match { return match(code) | match(length)<<8 }
func (m match) getInputBytes() int           { return int(m >> 8) }
func (m match) getOutputBytes() int          { return 1 + (int(byte(m))+1)>>8 }

// Encoder codes strings with one Table. It takes 140 KiB, and should be reused.
type Encoder struct {
	// By code: the symbol matches an input word that equals words in the bits of masks. escapeCode matches none.
	words, masks [256]uint64
	matches      [256]match
	// longCodes is indexed by hash, and has escapeCode in its free slots.
	longCodes    [1 << hashBits]uint8
	byteMatches  [256]match
	shortMatches [1 << 16]match
	table        *Table
}

// Reset selects table. That takes a few microseconds, unless it is selected already.
func (e *Encoder) Reset(table *Table) {
	if e.table == table {
		return
	}
	e.table, e.words = table, table.words
	e.words[escapeCode], e.masks[escapeCode] = 1, 0
	for index := range e.longCodes {
		e.longCodes[index] = escapeCode
	}
	for index := range e.byteMatches {
		e.byteMatches[index] = makeMatch(escapeCode, 1)
	}
	for code, length := range table.lengths[:table.count] {
		e.masks[code], e.matches[code] = ^uint64(0)>>(64-8*length), makeMatch(code, length)
		if length == 1 {
			e.byteMatches[table.words[code]] = e.matches[code]
		} else if length >= hashedBytes {
			e.longCodes[hashWord(table.words[code])] = uint8(code)
		}
	}
	for index := 0; index < len(e.shortMatches); index += len(e.byteMatches) {
		copy(e.shortMatches[index:], e.byteMatches[:])
	}
	for code, length := range table.lengths[:table.count] {
		if length == 2 {
			e.shortMatches[table.words[code]] = e.matches[code]
		}
	}
}

// findMatch returns the longest symbol at the start of word.
func (e *Encoder) findMatch(word uint64) match {
	code := e.longCodes[hashWord(word)]
	short, long := e.shortMatches[uint16(word)], e.matches[code]
	// The compiler emits a branch for a selection on which an address depends, and this one is unpredictable.
	_, isLong := bits.Sub64(word&e.masks[code]^e.words[code], 1, 0)
	return short ^ (short^long)&-match(isLong)
}

// findMatchWithin is findMatch for a word of which only byteCount bytes belong to the string.
func (e *Encoder) findMatchWithin(word uint64, byteCount int) match {
	found := e.findMatch(word)
	if found.getInputBytes() > byteCount {
		found = e.shortMatches[uint16(word)]
	}
	if found.getInputBytes() > byteCount {
		found = e.byteMatches[byte(word)]
	}
	return found
}

// Span is the string in [Start, End) of an input. Its code starts at twice Start in the output, and ends at CodedEnd.
type Span struct{ Start, End, CodedEnd int }

// GetCode returns the code of s in output.
func (s *Span) GetCode(output []byte) []byte { return output[2*s.Start : s.CodedEnd] }

// lane is a span in progress. Whole words can be read before limit, which is not past the span's end.
type lane struct {
	read, written, limit int
	span                 *Span
}

// Encode codes spans, which must not overlap, and sets their CodedEnd. output must have twice the length of input.
func (e *Encoder) Encode(output, input []byte, spans []Span) {
	e.encodeSpans(output, input, spans, hasAssembly)
}

func (e *Encoder) encodeSpans(output, input []byte, spans []Span, usesAssembly bool) {
	output = output[:2*len(input)]
	var lanes [laneCount]lane
	for activeCount := 0; ; {
		for ; activeCount < laneCount && len(spans) > 0; activeCount, spans = activeCount+1, spans[1:] {
			span := &spans[0]
			_ = input[span.Start:span.End:len(input)] // The assembly checks no bounds.
			lanes[activeCount] = lane{span.Start, 2 * span.Start, min(span.End, len(input)-maxSymbolBytes+1), span}
		}
		if activeCount == 0 {
			return
		}
		// A spare lane repeats the first one, and so writes the same bytes.
		for index := activeCount; index < laneCount; index++ {
			lanes[index] = lanes[0]
		}
		if usesAssembly {
			advanceLanesAssembly(e, output, input, &lanes)
		} else {
			e.advanceLanes(output, input, lanes[:activeCount])
		}
		for index := activeCount - 1; index >= 0; index-- {
			if lanes[index].read >= lanes[index].limit {
				e.finishLane(output, input, &lanes[index])
				activeCount--
				lanes[index] = lanes[activeCount]
			}
		}
	}
}

// advanceLanes returns once a lane has reached its limit. The last symbol may extend past the end of its span.
func (e *Encoder) advanceLanes(output, input []byte, lanes []lane) {
	for {
		for index := range lanes {
			current := &lanes[index]
			read, written := current.read, current.written
			if read >= current.limit {
				return
			}
			word := binary.LittleEndian.Uint64(input[read : read+maxSymbolBytes])
			found := e.findMatch(word)
			binary.LittleEndian.PutUint16(output[written:written+2], uint16(byte(found))|uint16(word)<<8)
			current.read, current.written = read+found.getInputBytes(), written+found.getOutputBytes()
		}
	}
}

func (e *Encoder) finishLane(output, input []byte, current *lane) {
	read, written, end := current.read, current.written, current.span.End
	if read > end {
		written--
		read -= int(e.table.lengths[output[written]])
	}
	for read < end {
		found := e.findMatchWithin(loadWord(input[read:]), end-read)
		output[written], output[written+1] = byte(found), input[read]
		read, written = read+found.getInputBytes(), written+found.getOutputBytes()
	}
	current.span.CodedEnd = written
}
