package recordfile

import (
	"bytes"
	"cmp"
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
	quotes    Quotes
	isStream  bool
	// headerLine is the line on which the header starts, below titleCount records with text.
	headerLine int64
	// firstRowLine is the line after the header.
	firstRowLine int64
	titleCount   int
	// isHeaderExplicit is true if Options.HeaderLine is set.
	isHeaderExplicit bool
	// hasSwappedLineBreaks is true if the input has passed through swapLineBreaks.
	hasSwappedLineBreaks bool
	// names holds the header's fields without padding. An empty one is a column that must be empty.
	names []string
	// template is nil for a file with the columns key and value.
	template *keyTemplate
	// fieldIndexes is parallel to columnNames, where -1 is an absent column, or else to the template's columns.
	fieldIndexes []int
}

func trimName(name string) string { return strings.Trim(name, padding+byteOrderMark) }

// findCSVHeader returns the layout of the first record that has the required columns, and the length up to its end.
func findCSVHeader(start []byte, hasSwappedLineBreaks bool, options *Options) (_ *csvLayout, headerBytes int, _ error) {
	var titleCount, bestFieldCount, titleEnd int
	var bestError error
	var line int64
	for text := range bytes.Lines(start) {
		offset := headerBytes
		line, headerBytes = line+1, headerBytes+len(text)
		content := string(bytes.Trim(text, delimiters+padding+"\"\r\n"))
		if content == "" || strings.EqualFold(content, "sep=") || offset < titleEnd || line < int64(options.HeaderLine) {
			continue
		}
		if err := checkLine(text); err != nil {
			return nil, 0, cmp.Or(bestError, newLineError(line, err))
		}
		titleFieldCount, titleError := bestFieldCount, bestError
		for _, delimiter := range []byte(delimiters) {
			layout := &csvLayout{delimiter: delimiter, spaces: options.Spaces, quotes: options.Quotes, isStream: options.IsStream, template: options.template,
				headerLine: line, titleCount: titleCount, isHeaderExplicit: options.HeaderLine != 0, hasSwappedLineBreaks: hasSwappedLineBreaks}
			length, err := layout.readNames(start[offset:])
			if err == nil {
				titleEnd, err = max(titleEnd, offset+length), layout.locateColumns()
			}
			fieldCount := max(layout.countNames(), 1)
			switch {
			case err == nil && fieldCount <= titleFieldCount && !layout.hasExactNames():
				return nil, 0, fmt.Errorf("%w; if the header is on line %d, pass --header-line %[2]d", titleError, line)
			case err == nil:
				layout.firstRowLine = 1 + countLines(start[:offset+length])
				return layout, offset + length, cmp.Or(layout.checkUniqueNames(), layout.checkBase64Names())
			case fieldCount > bestFieldCount:
				// The first of the widest lines is most likely the header.
				bestFieldCount, bestError = fieldCount, newLineError(line, err)
			}
		}
		titleCount++
		if titleCount > maxTitleLines || options.HeaderLine != 0 {
			break
		}
	}
	return nil, 0, cmp.Or(bestError, newLineError(line+1, errors.New("expected a CSV header")))
}

// readNames sets names from the first record of data, which it reads like any row, and returns that record's length.
func (l *csvLayout) readNames(data []byte) (length int, err error) {
	state := quotesOpen
	for text := range bytes.Lines(data) {
		length += len(text)
		if length == len(text) || bytes.Contains(text, []byte(`"`)) {
			_, state = l.scanRecords(data[:length], nil)
		}
		if state != quotesOpen {
			break
		}
	}
	if state != quotesClosed {
		return 0, errMalformedQuote
	}
	chunk := l.openChunk(data[:length])
	row, _, err := chunk.readRow()
	if err != nil {
		return 0, err
	}
	l.names = make([]string, len(row))
	for index, field := range row {
		if l.spaces != SpacesKeep && l.spaces != SpacesTrim && strings.Trim(field, padding) != field && !chunk.isQuoted(index) {
			l.spaces = SpacesTrim
			return l.readNames(data)
		}
		l.names[index] = trimName(chunk.readField(row, index))
	}
	return length, cmp.Or(checkLine(data[:length]), chunk.checkControlCharacters(row))
}

func (l *csvLayout) countNames() (nameCount int) {
	for _, name := range l.names {
		if name != "" {
			nameCount++
		}
	}
	return nameCount
}

// hasExactNames is false if a column of the template matches only in another case, as a cell of a row may by chance.
func (l *csvLayout) hasExactNames() bool {
	return l.template == nil || !slices.ContainsFunc(l.template.columns, func(name string) bool { return !slices.Contains(l.names, name) })
}

// checkUniqueNames accepts names that differ only in case in a table, unless the template matches none of them exactly.
func (l *csvLayout) checkUniqueNames() error {
	isSeen, isCaseSensitive := map[string]bool{}, l.template != nil && l.hasExactNames()
	for _, name := range l.names {
		if !isCaseSensitive {
			name = strings.ToLower(name)
		}
		if isSeen[name] && name != "" {
			return newLineError(l.headerLine, fmt.Errorf("the CSV header has the column %q twice", name))
		}
		isSeen[name] = true
	}
	return nil
}

// checkBase64Names refuses a base64 column with another separator in its name. Ignoring it would import its values as empty.
func (l *csvLayout) checkBase64Names() error {
	if l.template != nil {
		return nil
	}
	for column := base64Offset; column < escapedColumn; column++ {
		for _, separator := range []string{" ", "-", ".", ""} {
			index := findName(l.names, strings.ReplaceAll(columnNames[column], "_", separator))
			if index >= 0 && l.fieldIndexes[column] < 0 {
				return newLineError(l.headerLine, fmt.Errorf("the CSV header has the column %q; rename it to %q, or remove it", l.names[index], columnNames[column]))
			}
		}
	}
	return nil
}

// findName returns the index of the first of fields that is name apart from case and padding, or -1.
func findName(fields []string, name string) int {
	return slices.IndexFunc(fields, func(field string) bool { return strings.EqualFold(trimName(field), name) })
}

// checkNotHeader refuses a row that has the names of the required columns, if it may be the header of a concatenated
// file, or the real header below a title.
func (l *csvLayout) checkNotHeader(row []string, line int64) error {
	// Blank lines may separate the titles.
	mayFollowTitle := l.template != nil && !l.isHeaderExplicit && line <= l.headerLine+2*maxTitleLines
	if mayFollowTitle && len(row) == 1 {
		// A title with one field does not show the file's delimiter.
		row = strings.FieldsFunc(row[0], func(character rune) bool { return strings.ContainsRune(delimiters+`"`, character) })
	}
	for _, index := range l.fieldIndexes {
		if index >= 0 && findName(row, l.names[index]) < 0 {
			return nil
		}
	}
	matchedIndexes, matchedNameCount := map[int]bool{}, 0
	for _, name := range l.names {
		index := findName(row, name)
		if name != "" && index >= 0 {
			matchedIndexes[index] = true
			matchedNameCount++
		}
	}
	dataCellCount, hasRequiredData := 0, false
	for index, field := range row {
		if isFilled(field) && findName(l.names, trimName(field)) < 0 {
			dataCellCount++
			hasRequiredData = hasRequiredData || slices.Contains(l.fieldIndexes, index)
		}
	}
	hasSameNames := matchedNameCount == l.countNames() && dataCellCount == 0
	switch {
	case len(matchedIndexes) > 1 && hasSameNames || !mayFollowTitle && (l.countNames() == 1 || slices.Equal(row, l.names)):
		return errors.New("the row repeats the header; remove it, or import the files one by one")
	case mayFollowTitle:
		return fmt.Errorf("both this line and line %d could be the CSV header; choose one with --header-line", l.headerLine)
	case len(matchedIndexes) > 1 && !l.isHeaderExplicit && (!hasRequiredData || len(matchedIndexes) > dataCellCount):
		return fmt.Errorf("the row could be the header of another file; import the files one by one, or pass --header-line %d if it is data", l.headerLine)
	}
	return nil
}

// locateColumns sets fieldIndexes. A name in the same case takes precedence.
func (l *csvLayout) locateColumns() error {
	requiredNames := columnNames
	if l.template != nil {
		requiredNames = l.template.columns
	}
	for _, name := range requiredNames {
		index := slices.Index(l.names, name)
		if index < 0 {
			index = findName(l.names, name)
		}
		l.fieldIndexes = append(l.fieldIndexes, index)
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

func (l *csvLayout) reportIgnored(onNotice func(string)) {
	if onNotice == nil {
		return
	}
	if l.titleCount > 0 {
		onNotice(fmt.Sprintf("ignoring %d lines above the CSV header", l.titleCount))
	}
	for index, name := range l.names {
		if l.template == nil && name != "" && !slices.Contains(l.fieldIndexes, index) {
			onNotice(fmt.Sprintf("ignoring the column %q; --key-template stores every column", name))
		}
	}
}
