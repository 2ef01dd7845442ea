package recordfile

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
)

// csvChunk is the state of one parse.
type csvChunk struct {
	*csvLayout
	// reader is nil with QuotesNone, which encoding/csv lacks. Then data is the unread rest, after readLineCount lines.
	reader        *csv.Reader
	data          []byte
	readLineCount int
	// lines is data split into lines, on first use.
	lines [][]byte
}

var errMalformedQuote = errors.New(`extraneous or missing " in a quoted field; put no text or space after its closing quote, and write each " in it as "", ` +
	"or pass --quotes none if the file's quotes are text")

// openChunk starts a parse of records, whose quoted fields must be well-formed.
func (l *csvLayout) openChunk(records []byte) *csvChunk {
	records = l.normalizeLineBreaks(records)
	if l.quotes == QuotesNone {
		return &csvChunk{csvLayout: l, data: records}
	}
	reader := csv.NewReader(bytes.NewReader(records))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord, reader.LazyQuotes = rune(l.delimiter), -1, true, true
	reader.TrimLeadingSpace = l.trimsLeadingSpace()
	return &csvChunk{csvLayout: l, reader: reader, data: records}
}

// readRow makes the next row the current one, and returns it with the line of the chunk on which it starts.
func (c *csvChunk) readRow() (row []string, line int, err error) {
	if c.reader != nil {
		row, err = c.reader.Read()
		if err == nil {
			line, _ = c.reader.FieldPos(0)
		}
		return row, line, err
	}
	if len(c.data) == 0 {
		return nil, 0, io.EOF
	}
	var text []byte
	text, c.data, _ = bytes.Cut(c.data, []byte("\n"))
	c.readLineCount++
	return strings.Split(strings.TrimSuffix(string(text), "\r"), string(rune(c.delimiter))), c.readLineCount, nil
}

func (l *csvLayout) parseChunk(data []byte, firstLine int64) ([]Entry, error) {
	var restError error
	length, state := l.scanRecords(data, nil)
	if state != quotesClosed {
		restError = errMalformedQuote
	} else if l.isStream && len(bytes.TrimSpace(data[length:])) > 0 {
		restError = errors.New("the pipe ends without a line break, so this row may be truncated; end it with one, or import a file")
	}
	if restError != nil {
		data = data[:length]
		restError = newLineError(firstLine+countLines(data), restError)
	}
	chunk := l.openChunk(data)
	entries := make([]Entry, 0, countLines(data)+1)
	for {
		row, line, err := chunk.readRow()
		if errors.Is(err, io.EOF) {
			return entries, restError
		} else if err != nil {
			return entries, err
		}
		if chunk.isEmptyRow(row) {
			continue
		}
		entry := Entry{Line: firstLine + int64(line) - 1}
		if err := chunk.fillEntry(&entry, row); err != nil {
			return entries, newLineError(entry.Line, err)
		}
		entries = append(entries, entry)
	}
}

func isFilled(field string) bool { return strings.TrimLeft(field, padding) != "" }

// isEmptyRow reports whether the current row has only padding. Between quotes in a column of the key, padding is data.
func (c *csvChunk) isEmptyRow(row []string) bool {
	keyIndexes := c.fieldIndexes
	if c.template == nil {
		keyIndexes = keyIndexes[keyColumn : keyColumn+1]
	}
	for index, field := range row {
		if isFilled(field) || field != "" && slices.Contains(keyIndexes, index) && c.isQuoted(index) {
			return false
		}
	}
	return true
}

func (c *csvChunk) fillEntry(entry *Entry, row []string) (err error) {
	if err := c.checkNotHeader(row, entry.Line); err != nil {
		return err
	}
	if err := cmp.Or(c.checkControlCharacters(row), c.checkNotRuleOrFooter(row, entry.Line), c.checkMergedRows(row), c.checkFieldCount(row)); err != nil {
		return err
	}
	if c.template != nil {
		return c.fillTableEntry(entry, row)
	}
	entry.Key, err = c.decodeColumn(row, keyColumn)
	if err != nil {
		return err
	}
	entry.Value, err = c.decodeColumn(row, valueColumn)
	if err != nil {
		return err
	}
	return validateEntry(entry)
}

// readField returns the field at index of the current row, with the line breaks that the file has.
func (c *csvChunk) readField(row []string, index int) string {
	text := c.restoreLineBreaks(row[index], index)
	if c.hasSwappedLineBreaks {
		return string(swapLineBreaks([]byte(text)))
	}
	return text
}

// fillTableEntry stores a row as a JSON object of strings, in the order of the columns.
func (c *csvChunk) fillTableEntry(entry *Entry, row []string) (err error) {
	separator := byte('{')
	for index, name := range c.names {
		if name == "" {
			continue
		}
		row[index], err = c.readText(row, index)
		if err != nil {
			return err
		}
		entry.Value = jsonform.AppendString(append(jsonform.AppendString(append(entry.Value, separator), name), ':'), row[index])
		separator = ','
	}
	entry.Value = append(entry.Value, '}')
	entry.Key, err = c.template.buildKey(func(column int) (string, error) { return row[c.fieldIndexes[column]], nil })
	if err != nil {
		return err
	}
	return validateEntry(entry)
}

// readText returns the field at index of the current row.
func (c *csvChunk) readText(row []string, index int) (string, error) {
	text := c.readField(row, index)
	if !utf8.ValidString(text) {
		return "", newEncodingError([]byte(text))
	}
	trimmed := strings.Trim(text, padding)
	if trimmed == text || c.spaces == SpacesKeep || c.isQuoted(index) {
		return text, nil
	} else if c.spaces != SpacesTrim {
		return "", fmt.Errorf("%s %.40q has spaces around it; pass --spaces trim or --spaces keep", c.names[index], text)
	}
	return trimmed, nil
}

// decodeColumn returns the content of a text column or of its base64 form.
func (c *csvChunk) decodeColumn(row []string, column int) (_ []byte, err error) {
	var text, encoded string
	if index := c.fieldIndexes[column]; index >= 0 {
		text, err = c.readText(row, index)
		if err != nil {
			return nil, err
		}
	}
	if index := c.fieldIndexes[escapedColumn]; index >= 0 && strings.HasPrefix(text, textMarker) {
		text, err = removeTextMarker(text, row[index], column)
		if err != nil {
			return nil, err
		}
	}
	if index := c.fieldIndexes[column+base64Offset]; index >= 0 {
		encoded = strings.TrimPrefix(strings.Trim(row[index], padding), textMarker)
	}
	switch {
	case encoded == "":
		return []byte(text), nil
	case text != "":
		return nil, fmt.Errorf("both %s and %s are filled, expected one", columnNames[column], columnNames[column+base64Offset])
	}
	decoded, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", columnNames[column+base64Offset], err)
	}
	return decoded, nil
}

// removeTextMarker returns text without its leading textMarker if escapedCell names column.
func removeTextMarker(text, escapedCell string, column int) (string, error) {
	names := strings.Fields(escapedCell)
	if findName(names, columnNames[column]) >= 0 {
		return strings.TrimPrefix(text, textMarker), nil
	}
	for _, name := range names {
		if findName(columnNames[:base64Offset], name) < 0 {
			return "", fmt.Errorf(`escaped has %.40q, expected "key", "value", both or an empty cell`, name)
		}
	}
	return text, nil
}

// locateField returns the lines from the one on which a field of the current row starts, and its offset in that line.
func (c *csvChunk) locateField(index int) (lines [][]byte, offset int) {
	if c.lines == nil {
		c.lines = bytes.Split(c.data, []byte("\n"))
	}
	line, column := c.reader.FieldPos(index)
	return c.lines[line-1:], column - 1
}

// isQuoted reports whether a non-empty field of the current row is enclosed in quotes.
func (c *csvChunk) isQuoted(index int) bool {
	if c.reader == nil {
		return false
	}
	lines, offset := c.locateField(index)
	return lines[0][offset] == '"'
}

// restoreLineBreaks returns a field of the current row with the line breaks that the file has.
// encoding/csv turns each CRLF into LF, also between quotes.
func (c *csvChunk) restoreLineBreaks(field string, index int) string {
	if !strings.Contains(field, "\n") {
		return field
	}
	lines, _ := c.locateField(index)
	parts := strings.Split(field, "\n")
	for partIndex := range len(parts) - 1 {
		if bytes.HasSuffix(lines[partIndex], []byte("\r")) {
			parts[partIndex] += "\r"
		}
	}
	return strings.Join(parts, "\n")
}
