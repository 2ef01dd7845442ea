package recordfile

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// DecodeText returns input without a byte-order mark, and as UTF-8 if that mark says UTF-16.
func DecodeText(input io.Reader) io.Reader { return decodeText(input, transform.Nop) }

func decodeText(input io.Reader, withoutMark transform.Transformer) io.Reader {
	return transform.NewReader(bufio.NewReaderSize(input, chunkBytes), unicode.BOMOverride(withoutMark))
}

// newTextDecoder leaves UTF-8 as it is, since its decoder would replace invalid bytes silently.
func newTextDecoder(encodingName string) (transform.Transformer, error) {
	encoding, err := htmlindex.Get(cmp.Or(encodingName, "utf-8"))
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "--encoding is %q, expected a name such as utf-8, windows-1252 or utf-16le", encodingName)
	} else if encoding == unicode.UTF8 {
		return transform.Nop, nil
	}
	return encoding.NewDecoder(), nil
}

// hasCarriageReturnLines reports whether the first line of start ends with a carriage return alone.
func hasCarriageReturnLines(start []byte) bool {
	index := bytes.IndexAny(start, "\r\n")
	return index >= 0 && start[index] == '\r' && !bytes.HasPrefix(bytes.TrimLeft(start[index:], "\r"), []byte("\n"))
}

// lineBreakSwapper exchanges CR and LF, which turns CR line endings into LF and is its own inverse.
type lineBreakSwapper struct{ io.Reader }

func (s lineBreakSwapper) Read(buffer []byte) (int, error) {
	count, err := s.Reader.Read(buffer)
	swapLineBreaks(buffer[:count])
	return count, err
}

func swapLineBreaks(text []byte) []byte {
	for index, character := range text {
		if character == '\r' || character == '\n' {
			text[index] ^= '\r' ^ '\n'
		}
	}
	return text
}

// checkLine names the cause if a line is not text in a supported form.
func checkLine(line []byte) error {
	if !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
		return newEncodingError(line)
	}
	return nil
}

func newEncodingError(text []byte) error {
	return fmt.Errorf("%.40q is not UTF-8 text; uncompress the file, or name its encoding, such as --encoding windows-1252 for Excel's CSV", text)
}
