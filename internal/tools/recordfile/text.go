package recordfile

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// DecodeText returns input without a byte-order mark, and as UTF-8 if that mark says UTF-16.
func DecodeText(input io.Reader) io.Reader { return decodeText(input, unicode.UTF8) }

// decodeText returns invalid UTF-8, which the parsers refuse with its line, for bytes that are invalid in the encoding.
func decodeText(input io.Reader, withoutMark encoding.Encoding) io.Reader {
	return transform.NewReader(bufio.NewReaderSize(input, chunkBytes), &strictDecoder{encoding: withoutMark})
}

func findEncoding(encodingName string) (encoding.Encoding, error) {
	found, err := htmlindex.Get(cmp.Or(encodingName, "utf-8"))
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "--encoding is %q, expected a name such as utf-8, windows-1252 or utf-16le", encodingName)
	}
	return found, nil
}

const (
	byteOrderMark        = "\ufeff"
	replacementCharacter = "\ufffd"
)

var encodingsByMark = map[string]encoding.Encoding{
	byteOrderMark: unicode.UTF8,
	"\xff\xfe":    unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM),
	"\xfe\xff":    unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM),
}

// strictDecoder exists because the decoders of x/text cannot fail: they turn invalid bytes into U+FFFD. It tells
// those from a U+FFFD in the source by that character's form in the encoding.
type strictDecoder struct {
	transform.NopResetter
	encoding encoding.Encoding
	// decoder is nil until the byte-order mark is read.
	decoder transform.Transformer
}

func (d *strictDecoder) Transform(destination, source []byte, isAtEnd bool) (writtenBytes, readBytes int, err error) {
	var markBytes int
	if d.decoder == nil {
		if len(source) < len(byteOrderMark) && !isAtEnd {
			return 0, 0, transform.ErrShortSrc
		}
		for mark, markedEncoding := range encodingsByMark {
			if bytes.HasPrefix(source, []byte(mark)) {
				d.encoding, markBytes = markedEncoding, len(mark)
			}
		}
		d.decoder, source = d.encoding.NewDecoder(), source[markBytes:]
	}
	if d.encoding == unicode.UTF8 {
		writtenBytes, readBytes, err = transform.Nop.Transform(destination, source, isAtEnd)
	} else {
		writtenBytes, readBytes, err = d.decoder.Transform(destination, source, isAtEnd)
		d.invalidateReplacements(destination[:writtenBytes], source[:readBytes])
	}
	return writtenBytes, markBytes + readBytes, err
}

// invalidateReplacements overwrites each U+FFFD of decoded with invalid bytes, unless decoded encodes to source.
func (d *strictDecoder) invalidateReplacements(decoded, source []byte) {
	if !bytes.Contains(decoded, []byte(replacementCharacter)) {
		return
	}
	encoded, err := d.encoding.NewEncoder().Bytes(decoded)
	if err != nil || !bytes.Equal(encoded, source) {
		copy(decoded, bytes.ReplaceAll(decoded, []byte(replacementCharacter), []byte("\xff\xff\xff")))
	}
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
	return fmt.Errorf("%.40q is not UTF-8 text, or is invalid in the file's encoding; uncompress the file, or name its encoding, such as --encoding windows-1252 for Excel's CSV", text)
}
