// Package symbolcode compresses short byte strings with a static table of up to 255 symbols of 1 to 8 bytes, after FSST
// (Boncz, Neumann and Leis, 2020). Each string is coded by itself, so it can be decoded, or copied to another file,
// without its neighbors.
//
// A coded string is a sequence of one-byte codes. escapeCode is followed by one literal byte.
package symbolcode

import (
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	maxSymbolBytes = 8
	maxSymbolCount = 255
	escapeCode     = 255
)

// ErrMalformed is wrapped by every error that reports an invalid table or coded string.
var ErrMalformed = errors.New("malformed symbol code")

// Table is an immutable list of symbols.
type Table struct {
	// words has the bytes of each symbol, little-endian. The length of a code without a symbol is 0.
	words   [256]uint64
	lengths [256]uint8
	count   int
}

func (t *Table) addSymbol(next symbol) {
	t.words[t.count], t.lengths[t.count] = next.word, next.length
	t.count++
}

// AppendEncoded appends the number of symbols, and then the length and the bytes of each.
func (t *Table) AppendEncoded(buffer []byte) []byte {
	buffer = append(buffer, byte(t.count))
	for code, length := range t.lengths[:t.count] {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, length), t.words[code])
		buffer = buffer[:len(buffer)-maxSymbolBytes+int(length)]
	}
	return buffer
}

// ParseTable is the inverse of Table.AppendEncoded.
func ParseTable(encoded []byte) (*Table, error) {
	if len(encoded) == 0 {
		return nil, fmt.Errorf("%w: the table is empty", ErrMalformed)
	}
	table, count, rest := new(Table), int(encoded[0]), encoded[1:]
	for table.count < count {
		if len(rest) == 0 || rest[0] == 0 || rest[0] > maxSymbolBytes || int(rest[0]) >= len(rest) {
			return nil, fmt.Errorf("%w: symbol %d of %d has an invalid length", ErrMalformed, table.count, count)
		}
		table.addSymbol(symbol{loadWord(rest[1 : 1+rest[0]]), rest[0]})
		rest = rest[1+rest[0]:]
	}
	if len(rest) > 0 {
		return nil, fmt.Errorf("%w: %d bytes follow the last symbol", ErrMalformed, len(rest))
	}
	return table, nil
}

// loadWord returns the first 8 bytes of data, padded with zeros.
func loadWord(data []byte) (word uint64) {
	if len(data) >= maxSymbolBytes {
		return binary.LittleEndian.Uint64(data)
	}
	for index, next := range data {
		word |= uint64(next) << (8 * index)
	}
	return word
}

// Decode fills destination, which must have exactly the length of the string. It writes no other memory.
func (t *Table) Decode(destination, coded []byte) error {
	if read, written := t.decodeAvailable(destination, coded); read < len(coded) || written < len(destination) {
		return fmt.Errorf("%w: expected %d bytes from %d codes, actual %d from %d", ErrMalformed, len(destination), len(coded), written, read)
	}
	return nil
}

// decodeAvailable stops at a code that is invalid or does not fit. It may overwrite all of destination.
func (t *Table) decodeAvailable(destination, coded []byte) (read, written int) {
	read, written = decodePrefixAssembly(t, destination, coded)
	for ; read < len(coded); read++ {
		code := coded[read]
		word, length := t.words[code], int(t.lengths[code])
		if code == escapeCode && read+1 < len(coded) {
			read++
			word, length = uint64(coded[read]), 1
		}
		if length == 0 || written+length > len(destination) {
			break
		}
		for end := written + length; written < end; written, word = written+1, word>>8 {
			destination[written] = byte(word)
		}
	}
	return read, written
}

// decodePrefix decodes for as long as destination has room for whole words.
func (t *Table) decodePrefix(destination, coded []byte) (read, written int) {
	for limit := len(destination) - maxSymbolBytes; read < len(coded) && written <= limit; read++ {
		code := coded[read]
		binary.LittleEndian.PutUint64(destination[written:written+maxSymbolBytes], t.words[code])
		written += int(t.lengths[code])
		if code == escapeCode {
			if read+1 == len(coded) {
				break
			}
			read++
			destination[written] = coded[read]
			written++
		}
	}
	return read, written
}
