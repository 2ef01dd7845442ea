// Package deadline reads the expiry time of a record from a top-level field of its JSON value.
package deadline

import (
	"bytes"
	"encoding/json"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// MaxAge is the age beyond which a deadline is taken for a placeholder, such as 0.
	MaxAge        = 5 * 365 * 24 * time.Hour
	maxFieldBytes = 256
	// maxUnixSeconds is the end of the year 9999. Unix milliseconds exceed it.
	maxUnixSeconds = 253_402_300_799
)

// Status says what a record's deadline means at some time.
type Status uint8

// The statuses. Only a Due record may be deleted.
const (
	// None means that the value is no JSON object, or that its field is missing or null.
	None Status = iota
	// Invalid means that the field is repeated, holds no time or one over MaxAge ago, or is in malformed JSON.
	Invalid
	Pending
	Due
)

// ValidateRule returns invalid_argument or too_large unless prefix and field can form a rule.
func ValidateRule(prefix []byte, field string) error {
	if len(prefix) == 0 {
		return apierror.New(apierror.InvalidArgument, "the prefix is empty, which would select every key")
	}
	if field == "" || len(field) > maxFieldBytes || !utf8.ValidString(field) {
		return apierror.New(apierror.InvalidArgument, "field is %.64q, expected the name of a top-level JSON field in 1 to %d bytes of UTF-8", field, maxFieldBytes)
	}
	return wire.ValidatePrefixes([][]byte{prefix})
}

// Evaluate returns the status of value at now, and for Pending and Due its deadline.
func Evaluate(value []byte, field string, now time.Time) (Status, time.Time) {
	text, count := findField(value, field)
	if count == 0 || count == 1 && string(text) == "null" {
		return None, time.Time{}
	}
	at, isTime := parseTime(text)
	switch {
	case count > 1 || !isTime || now.Sub(at) > MaxAge:
		return Invalid, time.Time{}
	case at.After(now):
		return Pending, at
	case !json.Valid(value): // findField checks little, because most records are not due.
		return Invalid, time.Time{}
	}
	return Due, at
}

// parseTime also accepts Unix seconds in a string, which is how the import of a table stores them.
func parseTime(text []byte) (_ time.Time, isTime bool) {
	if len(text) > 0 && text[0] == '"' {
		text = unquote(text)
		if at, isValid := wire.ParseRFC3339(text); isValid {
			return at, true
		}
	}
	if len(text) == 0 || text[0] < '1' || text[0] > '9' || bytes.IndexByte(text, '_') >= 0 {
		return time.Time{}, false
	}
	seconds, err := strconv.ParseFloat(string(text), 64)
	if err != nil || seconds > maxUnixSeconds {
		return time.Time{}, false
	}
	return time.Unix(int64(seconds), int64((seconds-float64(int64(seconds)))*1e9)), true
}

// unquote takes a string with both of its quotes, and returns nil if an escape is invalid.
func unquote(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	var text string
	if json.Unmarshal(quoted, &text) != nil {
		return nil
	}
	return []byte(text)
}

// findField returns the number of top-level fields with name, and the text of the last one's value. If object is not
// valid JSON, the result is arbitrary, but a text that starts with a quote ends with another.
func findField(object []byte, name string) (text []byte, count int) {
	rest := skipSpace(object)
	for separator := byte('{'); len(rest) > 0 && rest[0] == separator; separator = ',' {
		rest = skipSpace(rest[1:])
		nameLength := measureString(rest)
		if nameLength == 0 {
			break
		}
		quotedName := rest[:nameLength]
		if rest = skipSpace(rest[nameLength:]); len(rest) == 0 || rest[0] != ':' {
			break
		}
		rest = skipSpace(rest[1:])
		valueLength := measureValue(rest)
		if string(unquote(quotedName)) == name {
			text, count = rest[:valueLength], count+1
		}
		rest = skipSpace(rest[valueLength:])
	}
	return text, count
}

func isSpace(character byte) bool {
	return character == ' ' || character == '\n' || character == '\t' || character == '\r'
}

func skipSpace(text []byte) []byte {
	for len(text) > 0 && isSpace(text[0]) {
		text = text[1:]
	}
	return text
}

// measureString returns the length of the string at the start of text with its quotes, or 0 if there is none.
func measureString(text []byte) int {
	if len(text) == 0 || text[0] != '"' {
		return 0
	}
	for index := 1; index < len(text); index++ {
		switch text[index] {
		case '"':
			return index + 1
		case '\\':
			index++
		}
	}
	return 0
}

// measureValue returns the length of the value at the start of text, or 0 if a string in it does not end.
func measureValue(text []byte) int {
	depth := 0
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '"':
			length := measureString(text[index:])
			if length == 0 {
				return 0
			}
			if index += length - 1; depth == 0 {
				return index + 1
			}
		case character == '{' || character == '[':
			depth++
		case depth == 0 && (character == ',' || character == '}' || character == ']' || isSpace(character)):
			return index
		case character == '}' || character == ']':
			depth--
		}
	}
	return len(text)
}
