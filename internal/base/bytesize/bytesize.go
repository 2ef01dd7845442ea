// Package bytesize provides a flag value for sizes such as 512MiB.
package bytesize

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// Size is a number of bytes. *Size implements pflag.Value.
type Size int64

func (s *Size) String() string { return humanize.IBytes(uint64(*s)) }

// Type names the value in a command's help.
func (s *Size) Type() string { return "size" }

// Set parses text. It refuses a fraction of a byte, since 0 selects a default or removes a limit.
func (s *Size) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("size is %q, expected a number of bytes below 8 EiB, such as 500000 or 2MiB", text)
	}
	if size == 0 && strings.ContainsAny(text, "123456789") {
		return fmt.Errorf("size is %q, expected 0 or at least 1 byte", text)
	}
	*s = Size(size)
	return nil
}
