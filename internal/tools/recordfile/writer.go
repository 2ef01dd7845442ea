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
	// textMarker precedes base64 that a spreadsheet would take for a formula or a number.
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
	for index, field := range fields {
		if isSpreadsheetText(field) {
			buffer, fields[index] = appendCSVField(buffer, field), nil
		}
		buffer = append(buffer, ',')
	}
	for _, field := range fields {
		start := len(buffer)
		if buffer = base64.StdEncoding.AppendEncode(buffer, field); !isSpreadsheetText(buffer[start:]) {
			buffer = slices.Insert(buffer, start, textMarker[0])
		}
		buffer = append(buffer, ',')
	}
	buffer[len(buffer)-1] = '\n'
	return buffer
}

func appendCSVField(buffer, field []byte) []byte {
	if !bytes.ContainsAny(field, `",;`) {
		return append(buffer, field...)
	}
	buffer = append(buffer, '"')
	for _, character := range field {
		if buffer = append(buffer, character); character == '"' {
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
	if strings.IndexByte(" '#", field[0]) >= 0 || field[len(field)-1] == ' ' || !isPrintable(field) || isNumberLike(field) ||
		bytes.EqualFold(field, []byte("true")) || bytes.EqualFold(field, []byte("false")) {
		return false
	}
	// Where the list separator is a semicolon, a spreadsheet starts a cell after each one.
	for cell := range bytes.SplitSeq(field, []byte(";")) {
		if first, _ := utf8.DecodeRune(bytes.TrimLeft(cell, ` "`)); strings.ContainsRune(formulaCharacters, first) {
			return false
		}
	}
	return true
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
