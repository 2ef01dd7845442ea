package symbolcode

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// A bundle is a byte string of which some parts are coded, with the tables that decode them. It lets a node send values
// as it stores them. All numbers are uvarints:
//
//	the length of the string; the number of tables, and the length and the encoding of each
//	the length of the steps; each step: the number of literal bytes, and the length of the code that follows them
//	the length of the literal bytes, and those; the codes
//
// A step with a code of length 0 has no literal bytes: its first number selects the table of the following steps. The
// remaining literal bytes follow the last step. Like bytes are adjacent, so a bundle compresses further.

// maxBundleTableCount bounds the memory that the tables of a bundle take when it is decoded.
const maxBundleTableCount = 64

// Extent is a part of a string that holds, in its first CodeLength bytes, the code of its Length bytes. Without a Table it is not coded.
type Extent struct {
	Offset, Length, CodeLength int
	Table                      *Table
}

// Bundler reuses its memory. The zero value is ready for use.
type Bundler struct {
	tables         []*Table
	steps, encoded []byte
}

// BuildBundle returns the bundle of data, whose extents must ascend, in the result of allocate. It may modify both.
func (b *Bundler) BuildBundle(data []byte, extents []Extent, allocate func(byteCount int) []byte) ([]byte, error) {
	var current *Table
	b.tables, b.steps = b.tables[:0], b.steps[:0]
	end, literalBytes, codeBytes := 0, len(data), 0
	for index := range extents {
		extent := &extents[index]
		if extent.Table == nil {
			continue
		}
		if extent.Table != current && !b.selectTable(extent.Table) {
			if err := extent.decodeInPlace(data); err != nil {
				return nil, err
			}
			continue
		}
		b.steps = binary.AppendUvarint(binary.AppendUvarint(b.steps, uint64(extent.Offset-end)), uint64(extent.CodeLength))
		current, end, literalBytes, codeBytes = extent.Table, extent.Offset+extent.Length, literalBytes-extent.Length, codeBytes+extent.CodeLength
	}
	head := binary.AppendUvarint(binary.AppendUvarint(b.encoded[:0], uint64(len(data))), uint64(len(b.tables)))
	for _, table := range b.tables {
		var buffer [1 + maxSymbolCount*(1+maxSymbolBytes)]byte
		head = appendSection(head, table.AppendEncoded(buffer[:0]))
	}
	b.encoded = binary.AppendUvarint(appendSection(head, b.steps), uint64(literalBytes))
	bundle := slices.Grow(append(allocate(len(b.encoded)+literalBytes+codeBytes), b.encoded...), literalBytes+codeBytes)
	literals, codes := bundle[len(bundle):len(bundle)+literalBytes], bundle[len(bundle)+literalBytes:len(bundle)+literalBytes+codeBytes]
	end = 0
	for index := range extents {
		if extent := &extents[index]; extent.Table != nil {
			literals, codes = literals[copy(literals, data[end:extent.Offset]):], codes[copy(codes, data[extent.Offset:][:extent.CodeLength]):]
			end = extent.Offset + extent.Length
		}
	}
	copy(literals, data[end:])
	return bundle[:len(bundle)+literalBytes+codeBytes], nil
}

// selectTable appends the step that selects table, unless the bundle has no room for it.
func (b *Bundler) selectTable(table *Table) bool {
	index := slices.Index(b.tables, table)
	if index < 0 && len(b.tables) == maxBundleTableCount {
		return false
	}
	if index < 0 {
		index, b.tables = len(b.tables), append(b.tables, table)
	}
	b.steps = append(binary.AppendUvarint(b.steps, uint64(index)), 0)
	return true
}

func (e *Extent) decodeInPlace(data []byte) error {
	table, contents := e.Table, data[e.Offset:][:e.Length]
	e.Table = nil
	return table.Decode(contents, slices.Clone(contents[:e.CodeLength]))
}

func appendSection(buffer, section []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(section))), section...)
}

// cutNumber returns -1 unless data starts with a uvarint up to limit.
func cutNumber(data []byte, limit int) (number int, rest []byte) {
	value, length := binary.Uvarint(data)
	if length <= 0 || value > uint64(limit) {
		return -1, nil
	}
	return int(value), data[length:]
}

// cutSection is the inverse of appendSection. Both results are nil if data is truncated.
func cutSection(data []byte) (section, rest []byte) {
	length, rest := cutNumber(data, len(data))
	if length < 0 || length > len(rest) {
		return nil, nil
	}
	return rest[:length], rest[length:]
}

// DecodeBundle returns the string of bundle, of up to maxBytes, in the result of allocate.
func DecodeBundle(bundle []byte, maxBytes int, allocate func(byteCount int) []byte) ([]byte, error) {
	byteCount, rest := cutNumber(bundle, maxBytes)
	tableCount, rest := cutNumber(rest, maxBundleTableCount)
	tables := make([]*Table, max(tableCount, 0))
	for index := range tables {
		var encoded []byte
		var err error
		encoded, rest = cutSection(rest)
		if tables[index], err = ParseTable(encoded); err != nil {
			return nil, err
		}
	}
	steps, rest := cutSection(rest)
	literals, codes := cutSection(rest)
	if literals == nil {
		return nil, fmt.Errorf("%w: a bundle of %d bytes is truncated, or exceeds %d bytes or %d tables", ErrMalformed, len(bundle), maxBytes, maxBundleTableCount)
	}
	data := slices.Grow(allocate(byteCount), byteCount)[:byteCount]
	if !applySteps(data, steps, literals, codes, tables) {
		return nil, fmt.Errorf("%w: the steps of a bundle do not give its %d bytes", ErrMalformed, byteCount)
	}
	return data, nil
}

// applySteps reports whether it has filled data and used all of its input.
func applySteps(data, steps, literals, codes []byte, tables []*Table) bool {
	var table *Table
	for len(steps) > 0 {
		var first, codeLength int
		first, steps = cutNumber(steps, max(len(literals), len(tables)))
		codeLength, steps = cutNumber(steps, len(codes))
		if codeLength == 0 && first < len(tables) {
			table = tables[first]
			continue
		}
		if codeLength <= 0 || table == nil || first > min(len(literals), len(data)) {
			return false
		}
		data, literals = data[copy(data, literals[:first]):], literals[first:]
		read, written := table.decodeAvailable(data, codes[:codeLength])
		if read < codeLength {
			return false
		}
		data, codes = data[written:], codes[codeLength:]
	}
	return len(codes) == 0 && len(literals) == len(data) && copy(data, literals) == len(data)
}
