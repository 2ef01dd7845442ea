package recordfile

import (
	"bytes"
	"fmt"
	"regexp"
	"unicode"
)

// quoteState says how the quoted fields of some CSV text end.
type quoteState uint8

const (
	quotesClosed quoteState = iota
	// quotesOpen: the last one has no closing quote.
	quotesOpen
	// quotesMalformed: text follows a closing quote.
	quotesMalformed
)

// scanRecords returns the length of the well-formed records with a line break at the start of data, and the state of the rest.
//
// A quote opens a quoted field only at the field's start, so 24" monitor is text. encoding/csv reads that
// only with LazyQuotes, which would also let an unclosed quote silently consume the following rows.
// onQuoted, unless nil, receives the offsets of each quoted field.
func (l *csvLayout) scanRecords(data []byte, onQuoted func(start, end int)) (length int, state quoteState) {
	if l.quotes == QuotesNone {
		return bytes.LastIndexByte(data, '\n') + 1, quotesClosed
	}
	for offset := 0; ; {
		unquoted, _, hasQuote := bytes.Cut(data[offset:], []byte(`"`))
		if index := bytes.LastIndexByte(unquoted, '\n'); index >= 0 {
			length = offset + index + 1
		}
		if !hasQuote {
			return length, quotesClosed
		}
		start := offset + len(unquoted)
		before := bytes.TrimPrefix(bytes.TrimLeft(data[length:start], "\r"), []byte(byteOrderMark))
		offset = start + 1
		if l.trimsLeadingSpace() {
			before = bytes.TrimRightFunc(before, unicode.IsSpace)
		}
		if len(before) > 0 && before[len(before)-1] != l.delimiter {
			continue
		}
		for isEscaped := true; isEscaped; {
			index := bytes.IndexByte(data[offset:], '"')
			if index < 0 {
				return length, quotesOpen
			}
			offset += index + 1
			isEscaped = offset < len(data) && data[offset] == '"'
			if isEscaped {
				offset++
			}
		}
		rest := bytes.TrimLeft(data[offset:], "\r")
		if len(rest) > 0 && data[offset] != l.delimiter && rest[0] != '\n' {
			return length, quotesMalformed
		}
		if onQuoted != nil {
			onQuoted(start, offset)
		}
	}
}

// hasAmbiguousQuotes is true under QuotesAuto for the layouts that tools also write without quoting: tabs, vertical bars, and a single column.
func (l *csvLayout) hasAmbiguousQuotes() bool {
	return l.quotes != QuotesCSV && l.quotes != QuotesNone && (len(l.names) == 1 || l.delimiter == '\t' || l.delimiter == '|')
}

// newQuoteReporter returns a function that takes the chunks in order, and reports the first field whose quotes are ambiguous.
func (l *csvLayout) newQuoteReporter(onNotice func(string)) func(chunk []byte, firstLine int64) {
	isDue := onNotice != nil && l.hasAmbiguousQuotes()
	return func(chunk []byte, firstLine int64) {
		if !isDue {
			return
		}
		l.scanRecords(chunk, func(start, end int) {
			if isDue {
				isDue = false
				onNotice(fmt.Sprintf("line %d: reading %.40q without its quotes, and so every later quoted field; "+
					"pass --quotes none if the quotes are text, or else --quotes csv", firstLine+countLines(chunk[:start]), chunk[start:end]))
			}
		})
	}
}

// lineBreakPattern matches a line break with the carriage returns around it, and the byte-order mark of a concatenated file.
var lineBreakPattern = regexp.MustCompile("\r*\n\r*" + byteOrderMark + "?")

// normalizeLineBreaks returns records with only LF or CRLF between them. It leaves quoted fields as they are.
func (l *csvLayout) normalizeLineBreaks(records []byte) []byte {
	records = bytes.TrimPrefix(bytes.Trim(records, "\r"), []byte(byteOrderMark))
	if !bytes.Contains(records, []byte("\r\r")) && !bytes.Contains(records, []byte("\n\r")) && !bytes.Contains(records, []byte(byteOrderMark)) {
		return records
	}
	normalized, offset := make([]byte, 0, len(records)), 0
	appendThroughField := func(start, end int) {
		normalized = append(normalized, lineBreakPattern.ReplaceAllLiteral(records[offset:start], []byte("\n"))...)
		normalized, offset = append(normalized, records[start:end]...), end
	}
	l.scanRecords(records, appendThroughField)
	appendThroughField(len(records), len(records))
	return normalized
}

func (l *csvLayout) trimsLeadingSpace() bool { return l.spaces == SpacesTrim && l.delimiter != '\t' }

// findBoundary returns the length of the next chunk of data. A malformed record is part of it, so that its parse reports it.
func (l *csvLayout) findBoundary(data []byte) int {
	length, state := l.scanRecords(data, nil)
	if state == quotesMalformed {
		return len(data)
	}
	return length
}
