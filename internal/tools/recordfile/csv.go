package recordfile

import (
	"bytes"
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
	reader *csv.Reader
	data   []byte
	// lines is data split into lines, on first use.
	lines [][]byte
}

func (l *csvLayout) parseChunk(data []byte, firstLine int64) ([]Entry, error) {
	var quoteError error
	if length, state := l.scanRecords(data); state != quotesClosed {
		data = data[:length]
		quoteError = newLineError(firstLine+countLines(data),
			errors.New(`extraneous or missing " in a quoted field; put no text or space after its closing quote, and write each " in it as ""`))
	}
	reader := csv.NewReader(bytes.NewReader(data))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord, reader.LazyQuotes = rune(l.delimiter), -1, true, true
	reader.TrimLeadingSpace = l.trimsLeadingSpace()
	chunk := csvChunk{csvLayout: l, reader: reader, data: data}
	entries := make([]Entry, 0, countLines(data)+1)
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return entries, quoteError
		} else if err != nil {
			return entries, err
		}
		if !slices.ContainsFunc(row, isFilled) {
			continue
		}
		line, _ := reader.FieldPos(0)
		entry := Entry{Line: firstLine + int64(line) - 1}
		if err := chunk.fillEntry(&entry, row); err != nil {
			return entries, newLineError(entry.Line, err)
		}
		entries = append(entries, entry)
	}
}

func isFilled(field string) bool { return strings.TrimLeft(field, padding) != "" }

func (c *csvChunk) fillEntry(entry *Entry, row []string) (err error) {
	if len(row) < len(c.names) && slices.ContainsFunc(c.names[len(row):], isFilled) {
		return fmt.Errorf("the row has %d fields separated by %q, expected %d", len(row), c.delimiter, len(c.names))
	}
	for index, field := range row {
		if (index >= len(c.names) || c.names[index] == "") && isFilled(field) {
			return fmt.Errorf("field %d (%.40q) has no column in the header; enclose a field that contains %q in quotes", index+1, field, c.delimiter)
		}
	}
	if slices.EqualFunc(row, c.names, func(field, name string) bool { return strings.EqualFold(trimName(field), name) }) {
		return errors.New("the row repeats the header; remove it, or import the files one by one")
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
	text := c.restoreLineBreaks(row[index], index)
	if c.hasSwappedLineBreaks {
		text = string(swapLineBreaks([]byte(text)))
	}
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
	if index := c.fieldIndexes[escapedColumn]; index >= 0 && slices.Contains(strings.Fields(row[index]), columnNames[column]) {
		text = strings.TrimPrefix(text, textMarker)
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
