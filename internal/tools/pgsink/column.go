package pgsink

import (
	"bytes"
	"fmt"
	"unicode/utf8"
)

// columnTypes lists the types that hold a key or a value without changing its meaning.
var columnTypes = map[string][]string{
	"key":   {"text", "varchar", "bytea"},
	"value": {"text", "varchar", "bytea", "json", "jsonb"},
}

// column is the column key or value. Keys and values always travel as bytea parameters.
type column struct {
	name, typeName string
	// maxRuneCount is 0 if the type has no length limit.
	maxRuneCount int
}

// formatFromBytes returns SQL that converts the bytea expression to the column's type. The result would inherit the collation
// "C" of the encoding's name, and a comparison with it could use no index of another collation. "default" yields to the column's.
func (c column) formatFromBytes(expression string) string {
	if c.typeName == "bytea" {
		return expression
	}
	return `(convert_from(` + expression + `, 'UTF8') COLLATE "default")::` + c.typeName
}

// formatAsBytes returns SQL for the column's content as bytea.
func (c column) formatAsBytes() string {
	if c.typeName == "bytea" {
		return c.name
	}
	return `convert_to(` + c.name + `::text, 'UTF8')`
}

// findProblem returns why the column's type cannot hold data, or "". The database finds the other causes, but
// it would silently cut trailing spaces from a varchar.
func (c column) findProblem(data []byte) string {
	switch {
	case c.typeName == "bytea":
	case !utf8.Valid(data):
		return fmt.Sprintf("the %s is not UTF-8, which the type %s requires", c.name, c.typeName)
	case bytes.IndexByte(data, 0) >= 0:
		return fmt.Sprintf("the %s contains a zero byte, which the type %s cannot hold", c.name, c.typeName)
	case c.maxRuneCount > 0 && utf8.RuneCount(data) > c.maxRuneCount:
		return fmt.Sprintf("the %s has %d characters, expected at most %d", c.name, utf8.RuneCount(data), c.maxRuneCount)
	}
	return ""
}
