package recordfile

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
)

const (
	// textMarker precedes a cell that a spreadsheet would take for a formula or a number.
	textMarker = "'"
	// formulaCharacters start a formula in some spreadsheet, also in their full-width forms.
	formulaCharacters = "=+-@＝＋－＠"
)

// numberWords can be part of a number, date or time, such as 1E5, "MAR 1" or "3 pm".
var numberWords = strings.Fields("e a p am pm t z jan feb mar apr may jun jul aug sep sept oct nov dec " +
	"january february march april june july august september october november december")

// AppendHeader appends what precedes the first record.
func (f Format) AppendHeader(buffer []byte) []byte {
	if f == CSV {
		return append(append(buffer, strings.Join(columnNames, ",")...), '\n')
	}
	return buffer
}

// AppendRecord appends one record as one line.
func (f Format) AppendRecord(buffer, key, value []byte) []byte {
	if f != CSV {
		return append(jsonform.AppendRecord(buffer, key, value, false), '\n')
	}
	fields := [2][]byte{key, value}
	escapedNames := make([]string, 0, len(fields))
	for index, field := range fields {
		if isSpreadsheetText(field) {
			buffer, fields[index] = appendCSVField(buffer, field), nil
		} else if isEscapable(field) {
			buffer, fields[index] = appendCSVField(buffer, append([]byte(textMarker), field...)), nil
			escapedNames = append(escapedNames, columnNames[index])
		}
		buffer = append(buffer, ',')
	}
	for _, field := range fields {
		start := len(buffer)
		buffer = base64.StdEncoding.AppendEncode(buffer, field)
		if !isSpreadsheetText(buffer[start:]) {
			buffer = slices.Insert(buffer, start, textMarker[0])
		}
		buffer = append(buffer, ',')
	}
	return append(append(buffer, strings.Join(escapedNames, " ")...), '\n')
}

func appendCSVField(buffer, field []byte) []byte {
	if !bytes.ContainsAny(field, `",;`) {
		return append(buffer, field...)
	}
	buffer = append(buffer, '"')
	for _, character := range field {
		buffer = append(buffer, character)
		if character == '"' {
			buffer = append(buffer, '"')
		}
	}
	return append(buffer, '"')
}

// isSpreadsheetText reports whether a spreadsheet shows field as text and saves it unchanged.
func isSpreadsheetText(field []byte) bool {
	if len(field) == 0 {
		return true
	}
	return field[0] != '#' && !startsFormula(field) && isEscapable(field) && !isNumberLike(field) &&
		!bytes.EqualFold(field, []byte("true")) && !bytes.EqualFold(field, []byte("false"))
}

// isEscapable reports whether textMarker makes field, which is not empty, such text. Some spreadsheets drop
// the marker, so field must not start with one itself.
func isEscapable(field []byte) bool {
	if field[0] == ' ' || field[0] == textMarker[0] || field[len(field)-1] == ' ' || !isPrintable(field) {
		return false
	}
	// Where the list separator is a semicolon, a spreadsheet starts a cell after each one.
	for _, rest, found := bytes.Cut(field, []byte(";")); found; _, rest, found = bytes.Cut(rest, []byte(";")) {
		if startsFormula(rest) {
			return false
		}
	}
	return true
}

func startsFormula(cell []byte) bool {
	first, _ := utf8.DecodeRune(bytes.TrimLeft(cell, ` "`))
	return strings.ContainsRune(formulaCharacters, first)
}

func isPrintable(field []byte) bool {
	for index, character := range field {
		if character < ' ' || character > '~' {
			return utf8.Valid(field) && !bytes.ContainsFunc(field[index:], func(character rune) bool { return !unicode.IsPrint(character) })
		}
	}
	return true
}

// isNumberLike reports whether field has a digit, and besides only punctuation of numbers and numberWords.
func isNumberLike(field []byte) bool {
	isNumberCharacter := func(character rune) bool {
		return unicode.IsDigit(character) || unicode.Is(unicode.Sc, character) || strings.ContainsRune(" .,:/+-%()", character)
	}
	for word := range bytes.FieldsFuncSeq(field, isNumberCharacter) {
		if !slices.ContainsFunc(numberWords, func(numberWord string) bool {
			return len(word) == len(numberWord) && strings.EqualFold(string(word), numberWord)
		}) {
			return false
		}
	}
	return bytes.ContainsFunc(field, unicode.IsDigit)
}
