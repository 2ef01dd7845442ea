// Package bytesize provides a flag value for sizes such as 512MiB.
package bytesize

import "github.com/dustin/go-humanize"

// Size is a number of bytes. *Size implements pflag.Value.
type Size int64

func (s *Size) String() string { return humanize.IBytes(uint64(*s)) }

// Type names the value in a command's help.
func (s *Size) Type() string { return "size" }

// Set parses text.
func (s *Size) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	*s = Size(size)
	return err
}
