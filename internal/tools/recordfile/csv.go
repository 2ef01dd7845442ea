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
)

// columnNames lists the two text columns and then their base64 forms.
var columnNames = []string{"key", "value", "key_base64", "value_base64"}

const (
	keyColumn    = 0
	valueColumn  = 1
	base64Offset = 2

	delimiters = ",;\t|"
	// padding is what people and spreadsheets put around a field.
	padding = " \t\u00a0"
)

// csvLayout is what the header says about the rows.
type csvLayout struct {
	delimiter rune
	spaces    Spaces
	// header holds the normalized names. An empty one is a column that must be empty.
	header []string
	// fieldIndexes is parallel to columnNames; -1 is an absent column.
	fieldIndexes [4]int
}

func normalizeName(name string) string {
	return strings.ToLower(strings.Trim(name, padding+"\ufeff"))
}

// newCSVParser finds the header, which follows any empty rows and a spreadsheet's "sep=" line.
func newCSVParser(start []byte, line int64, spaces Spaces) (parse parser, headerBytes int, err error) {
	for text := range bytes.Lines(start) {
		headerBytes += len(text)
		content := string(bytes.Trim(text, delimiters+padding+"\"\r\n"))
		if content != "" && !strings.EqualFold(content, "sep=") {
			layout, err := parseHeader(text, spaces)
			if err != nil {
				return nil, 0, newLineError(line, err)
			}
			return layout.parseChunk, headerBytes, nil
		}
		line++
	}
	return nil, 0, newLineError(line, errors.New("expected a CSV header with the columns key and value"))
}

func parseHeader(text []byte, spaces Spaces) (*csvLayout, error) {
	if err := checkLine(text); err != nil {
		return nil, err
	}
	text = bytes.TrimRight(text, "\r\n")
	// Column names contain no delimiter, so any that occurs is the one. Only a tab can also be padding.
	layout := &csvLayout{delimiter: '\t', spaces: spaces}
	if index := bytes.IndexAny(text, ",;|"); index >= 0 {
		layout.delimiter = rune(text[index])
	}
	for index, field := range strings.Split(string(text), string(layout.delimiter)) {
		name := normalizeName(strings.Trim(field, padding+`"`))
		if name != "" && !slices.Contains(columnNames, name) {
			return nil, fmt.Errorf("column %d of the CSV header is %.40q, expected one of %s; a file starts with such a header or with a JSON object, and has no title or comment",
				index+1, field, strings.Join(columnNames, ", "))
		}
		if name != "" && slices.Contains(layout.header, name) {
			return nil, fmt.Errorf("the CSV header has the column %q twice", name)
		}
		if layout.spaces != SpacesKeep && strings.Trim(field, padding) != field {
			layout.spaces = SpacesTrim
		}
		layout.header = append(layout.header, name)
	}
	for column, name := range columnNames {
		layout.fieldIndexes[column] = slices.Index(layout.header, name)
		if column >= base64Offset && layout.fieldIndexes[column] < 0 && layout.fieldIndexes[column-base64Offset] < 0 {
			return nil, fmt.Errorf("the CSV header has no column %q or %q", columnNames[column-base64Offset], name)
		}
	}
	return layout, nil
}

// csvChunk is the state of one parse.
type csvChunk struct {
	*csvLayout
	reader *csv.Reader
	data   []byte
	// lines is data split into lines, on first use.
	lines [][]byte
}

func (l *csvLayout) parseChunk(data []byte, firstLine int64) ([]Entry, error) {
	reader := csv.NewReader(bytes.NewReader(data))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = l.delimiter, -1, true
	reader.TrimLeadingSpace = l.spaces == SpacesTrim && l.delimiter != '\t'
	chunk := csvChunk{csvLayout: l, reader: reader, data: data}
	entries := make([]Entry, 0, countLines(data)+1)
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return entries, nil
		} else if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return entries, newLineError(firstLine+int64(parseError.StartLine)-1,
				fmt.Errorf(`%w; enclose a field that contains " in quotes, with no space outside them, and write each " in it as ""`, parseError.Err))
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
	if len(row) <= slices.Max(c.fieldIndexes[:]) {
		return fmt.Errorf("the row has %d fields separated by %q, expected %d", len(row), c.delimiter, len(c.header))
	}
	for index, field := range row {
		if (index >= len(c.header) || c.header[index] == "") && isFilled(field) {
			return fmt.Errorf("field %d (%.40q) has no column in the header; enclose a field that contains %q in quotes", index+1, field, c.delimiter)
		}
	}
	if slices.EqualFunc(row, c.header, func(field, name string) bool { return len(field) <= 32 && normalizeName(field) == name }) {
		return errors.New("the row repeats the header; remove it, or import the files one by one")
	}
	if entry.Key, err = c.decodeColumn(row, keyColumn); err != nil {
		return err
	}
	if entry.Value, err = c.decodeColumn(row, valueColumn); err != nil {
		return err
	}
	return validateEntry(entry)
}

// decodeColumn returns the content of a text column or of its base64 form.
func (c *csvChunk) decodeColumn(row []string, column int) ([]byte, error) {
	var text, encoded string
	if index := c.fieldIndexes[column]; index >= 0 {
		text = c.restoreLineBreaks(row[index], index)
		if trimmed := strings.Trim(text, padding); trimmed != text && c.spaces != SpacesKeep && !c.isQuoted(index) {
			if c.spaces != SpacesTrim {
				return nil, fmt.Errorf("%s %.40q has spaces around it; pass --spaces trim or --spaces keep", columnNames[column], text)
			}
			text = trimmed
		}
	}
	if index := c.fieldIndexes[column+base64Offset]; index >= 0 {
		encoded = strings.TrimPrefix(strings.Trim(row[index], padding), textMarker)
	}
	switch {
	case encoded == "" && !utf8.ValidString(text):
		return nil, newEncodingError([]byte(text))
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
