package recordfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// The checks of this file refuse the current row of a csvChunk. None of them skips or changes a row.

// controlCharacterErrors names the characters that a tool adds to a file, and that are therefore data only between quotes.
var controlCharacterErrors = map[byte]string{
	'\r':   "a line break outside quotes; use one kind of line ending in the file",
	'\x00': "a NUL byte outside quotes, as in a padded or incompletely written file; remove it, or enclose the field in quotes",
	'\x1a': `the end-of-file mark 0x1A outside quotes, which "copy" appends without /b; remove it, or enclose the field in quotes`,
}

func (c *csvChunk) checkControlCharacters(row []string) error {
	for index, field := range row {
		for _, character := range []byte("\r\x00\x1a") {
			if strings.IndexByte(field, character) >= 0 && !c.isQuoted(index) {
				return fmt.Errorf("field %d contains %s", index+1, controlCharacterErrors[character])
			}
		}
	}
	return nil
}

var (
	rulePattern   = regexp.MustCompile(`^[ \t:+]*[-=─]{2}[-=─ \t:+┼]*$`)
	footerPattern = regexp.MustCompile(`^\(\d+ [\pL() ]+\)$`)
)

// checkNotRuleOrFooter refuses the lines that psql, sqlite3, sqlcmd and Markdown put below a header and below a table.
func (c *csvChunk) checkNotRuleOrFooter(row []string, line int64) error {
	isExport := c.template == nil && c.fieldIndexes[escapedColumn] >= 0
	if line == c.firstRowLine && !isExport && rulePattern.MatchString(strings.Join(row, "")) && !c.isQuoted(slices.IndexFunc(row, isFilled)) {
		return fmt.Errorf("%.40q is a rule below the header; remove the line or export the table as CSV, or enclose its fields in quotes if they are data",
			strings.Join(row, string(rune(c.delimiter))))
	}
	if len(row) == 1 && footerPattern.MatchString(row[0]) && !c.isQuoted(0) {
		return fmt.Errorf("%.40q is a footer with a row count; remove the line or export the table as CSV, or enclose it in quotes if it is data", row[0])
	}
	return nil
}

// checkMergedRows refuses a quoted field whose lines may be rows: a text that starts with a quote encloses all rows up to one that
// ends with a quote. The delimiters of those rows are then in that field, or add fields to the row.
func (c *csvChunk) checkMergedRows(row []string) error {
	if !c.hasAmbiguousQuotes() {
		return nil
	}
	for index, field := range row {
		if strings.Contains(field, "\n") && (len(c.names) == 1 || len(row) > len(c.names) || strings.IndexByte(field, c.delimiter) >= 0) {
			return fmt.Errorf("field %d (%.40q) starts with a quote that ends %d lines later; pass --quotes none if those lines are rows, or else --quotes csv",
				index+1, field, strings.Count(field, "\n"))
		}
	}
	return nil
}

func (c *csvChunk) checkFieldCount(row []string) error {
	if len(row) < len(c.names) && slices.ContainsFunc(c.names[len(row):], isFilled) {
		return fmt.Errorf("the row has %d fields separated by %q, expected %d: %.40q",
			len(row), c.delimiter, len(c.names), strings.Join(row, string(rune(c.delimiter))))
	}
	for index, field := range row {
		switch {
		case index < len(c.names) && c.names[index] != "" || !isFilled(field):
		case index < len(c.names) && slices.ContainsFunc(c.names[index:], isFilled):
			return fmt.Errorf("field %d (%.40q) is in a column without a name; name it in the header, or export without the row index (pandas: index=False)",
				index+1, field)
		default:
			return fmt.Errorf("field %d (%.40q) has no column in the header; add its name, or enclose a field that contains %q in quotes", index+1, field, c.delimiter)
		}
	}
	return nil
}
