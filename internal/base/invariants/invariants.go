// Package invariants holds assertions that cost too much for production. The build tag "invariants" enables them.
package invariants

import "fmt"

// Assertf panics if the assertions are enabled and condition is false. Guard a call with Enabled
// where the condition or the arguments are expensive, so that the compiler removes them.
func Assertf(condition bool, format string, arguments ...any) {
	if Enabled && !condition {
		panic("invariant violated: " + fmt.Sprintf(format, arguments...))
	}
}

// OverwriteBytes fills memory that was freed if the assertions are enabled, so that a later use shows.
func OverwriteBytes(data []byte) {
	if !Enabled || len(data) == 0 {
		return
	}
	data[0] = 0xdb
	for filledBytes := 1; filledBytes < len(data); filledBytes *= 2 {
		copy(data[filledBytes:], data[:filledBytes])
	}
}
