package recordfile

import (
	"bytes"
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
func (l *csvLayout) scanRecords(data []byte) (length int, state quoteState) {
	for offset := 0; ; {
		unquoted, _, hasQuote := bytes.Cut(data[offset:], []byte(`"`))
		if index := bytes.LastIndexByte(unquoted, '\n'); index >= 0 {
			length = offset + index + 1
		}
		if !hasQuote {
			return length, quotesClosed
		}
		before := data[length : offset+len(unquoted)]
		offset += len(unquoted) + 1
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
		rest := data[offset:]
		if len(rest) > 0 && rest[0] != l.delimiter && rest[0] != '\n' && !bytes.HasPrefix(rest, []byte("\r\n")) && string(rest) != "\r" {
			return length, quotesMalformed
		}
	}
}

func (l *csvLayout) trimsLeadingSpace() bool { return l.spaces == SpacesTrim && l.delimiter != '\t' }

// findBoundary returns the length of the next chunk of data. A malformed record is part of it, so that its parse reports it.
func (l *csvLayout) findBoundary(data []byte) int {
	length, state := l.scanRecords(data)
	if state == quotesMalformed {
		return len(data)
	}
	return length
}
