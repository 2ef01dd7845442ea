package recordfile

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// columnNames lists the two text columns, their base64 forms, and the column that names the escaped text cells.
var columnNames = []string{"key", "value", "key_base64", "value_base64", "escaped"}

const (
	keyColumn     = 0
	valueColumn   = 1
	base64Offset  = 2
	escapedColumn = 4

	delimiters = ",;\t|"
	// padding is what people and spreadsheets put around a field.
	padding = " \t\u00a0"
	// maxTitleLines bounds the lines with text that may precede the header.
	maxTitleLines = 10
)

// csvLayout is what the header says about the rows.
type csvLayout struct {
	delimiter byte
	spaces    Spaces
	// hasSwappedLineBreaks is true if the input has passed through swapLineBreaks.
	hasSwappedLineBreaks bool
	// names holds the header's fields without padding. An empty one is a column that must be empty.
	names []string
	// template is nil for a file with the columns key and value.
	template *keyTemplate
	// fieldIndexes is parallel to columnNames, where -1 is an absent column, or else to the template's columns.
	fieldIndexes []int
}

func trimName(name string) string { return strings.Trim(name, padding+"\ufeff") }

// findCSVHeader returns the layout of the first line that has the required columns, and the length up to its end.
func findCSVHeader(start []byte, options *Options) (_ *csvLayout, headerBytes int, _ error) {
	var titleCount, bestFieldCount int
	var bestError error
	var line int64
	for text := range bytes.Lines(start) {
		line++
		headerBytes += len(text)
		content := string(bytes.Trim(text, delimiters+padding+"\"\r\n"))
		if content == "" || strings.EqualFold(content, "sep=") {
			continue
		}
		if err := checkLine(text); err != nil {
			return nil, 0, cmp.Or(bestError, newLineError(line, err))
		}
		for _, delimiter := range []byte(delimiters) {
			layout := &csvLayout{delimiter: delimiter, spaces: options.Spaces, template: options.template}
			err := layout.parseHeader(text)
			if err == nil {
				layout.reportIgnored(titleCount, options.OnNotice)
				return layout, headerBytes, nil
			}
			// The first of the widest lines is most likely the header.
			if fieldCount := len(layout.names); fieldCount > bestFieldCount {
				bestFieldCount, bestError = fieldCount, newLineError(line, err)
			}
		}
		titleCount++
		if titleCount > maxTitleLines {
			break
		}
	}
	return nil, 0, cmp.Or(bestError, newLineError(line+1, errors.New("expected a CSV header")))
}

func (l *csvLayout) parseHeader(text []byte) error {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comma, reader.LazyQuotes = rune(l.delimiter), true
	fields, _ := reader.Read() // With LazyQuotes, any line that is not empty is a record.
	for _, field := range fields {
		if l.spaces != SpacesKeep && strings.Trim(field, padding) != field {
			l.spaces = SpacesTrim
		}
		l.names = append(l.names, strings.Trim(trimName(field), `"`))
	}
	indexesByName := map[string]int{}
	for index, name := range l.names {
		name = strings.ToLower(name)
		if indexesByName[name] != 0 && name != "" {
			return fmt.Errorf("the CSV header has the column %q twice", name)
		}
		indexesByName[name] = index + 1
	}
	requiredNames := columnNames
	if l.template != nil {
		requiredNames = l.template.columns
	}
	for _, name := range requiredNames {
		l.fieldIndexes = append(l.fieldIndexes, indexesByName[strings.ToLower(name)]-1)
	}
	for column, index := range l.fieldIndexes {
		switch {
		case index >= 0:
		case l.template != nil:
			return fmt.Errorf("the CSV header %.80q has no column %q, which --key-template names", l.names, requiredNames[column])
		case column < base64Offset && l.fieldIndexes[column+base64Offset] < 0:
			return fmt.Errorf("the CSV header has no column %q or %q, but %.40q; to store each row of a table as JSON, pass --key-template 'PREFIX/${COLUMN}'",
				columnNames[column], columnNames[column+base64Offset], l.names[:min(len(l.names), 8)])
		}
	}
	return nil
}

func (l *csvLayout) reportIgnored(titleCount int, onNotice func(string)) {
	if onNotice == nil {
		return
	}
	if titleCount > 0 {
		onNotice(fmt.Sprintf("ignoring %d lines above the CSV header", titleCount))
	}
	for index, name := range l.names {
		if l.template == nil && name != "" && !slices.Contains(l.fieldIndexes, index) {
			onNotice(fmt.Sprintf("ignoring the column %q; --key-template stores every column", name))
		}
	}
}
