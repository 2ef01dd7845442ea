// Package recordfile reads and writes files of records in JSON Lines and CSV. Input is split into
// chunks at record boundaries, parsed in parallel, and delivered in file order.
package recordfile

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// Format is a file format.
type Format string

// The formats.
const (
	JSONLines Format = "jsonl"
	CSV       Format = "csv"
)

// Spaces says what to do with spaces around an unquoted CSV field.
type Spaces string

// The choices. SpacesAuto trims if the header has such spaces too, and otherwise refuses the field.
const (
	SpacesAuto Spaces = "auto"
	SpacesKeep Spaces = "keep"
	SpacesTrim Spaces = "trim"
)

const (
	chunkBytes = 256 << 10
	// maxRecordBytes covers the largest key and two values (new and old) with every byte escaped.
	maxRecordBytes = 16 << 20
)

// Options configures Read.
type Options struct {
	// Format is empty for JSON Lines if the first character is a brace or bracket, and otherwise CSV.
	Format Format
	Spaces Spaces
	// AllowChanges also accepts the JSON output of diff and follow.
	AllowChanges bool
}

// Kind says what an Entry stands for.
type Kind uint8

// The kinds. All but Put need Options.AllowChanges.
const (
	Put Kind = iota
	Delete
	// BatchEnd is a cursor line. SnapshotBatchEnd is one whose batch began a new snapshot of Shard.
	BatchEnd
	SnapshotBatchEnd
)

// Entry is one record or line. Its key and value are within the store's limits.
type Entry struct {
	// Line is the number, from 1, of the line on which the entry starts.
	Line       int64
	Key, Value []byte
	Kind       Kind
	// Shard is the "shard" field of follow's output, or nil.
	Shard *uint32
}

// parser returns the entries of a chunk up to its first error. It is safe for concurrent use.
type parser func(chunk []byte, firstLine int64) ([]Entry, error)

type parsedChunk struct {
	entries []Entry
	err     error
}

// Read calls handle with every entry of input before the first error, in order. handle may retain
// them. Malformed input is invalid_argument or too_large, with the line number. After an early
// return, one more read of input may be in progress.
func Read(ctx context.Context, input io.Reader, options Options, handle func([]Entry) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan chan parsedChunk, min(runtime.GOMAXPROCS(0), 16))
	submit := func(parse func() ([]Entry, error)) bool {
		result := make(chan parsedChunk, 1)
		select {
		case results <- result:
		case <-ctx.Done():
			return false
		}
		go func() {
			entries, err := parse()
			result <- parsedChunk{entries, err}
		}()
		return true
	}
	go func() {
		defer close(results)
		if err := splitInput(input, options, submit); err != nil {
			submit(func() ([]Entry, error) { return nil, err })
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case result, isOpen := <-results:
			if !isOpen {
				return context.Cause(ctx)
			}
			parsed := <-result
			if err := handle(parsed.entries); err != nil {
				return err
			}
			if parsed.err != nil {
				return parsed.err
			}
		}
	}
}

// DecodeText returns input without a byte-order mark, and as UTF-8 if that mark says UTF-16.
func DecodeText(input io.Reader) io.Reader {
	return transform.NewReader(bufio.NewReaderSize(input, chunkBytes), unicode.BOMOverride(transform.Nop))
}

// splitInput submits a parse of each chunk, until submit returns false.
func splitInput(input io.Reader, options Options, submit func(func() ([]Entry, error)) bool) error {
	input = DecodeText(input)
	var parse parser
	var pending []byte
	for line, isAtEnd := int64(1), false; !isAtEnd; {
		buffer := bytes.NewBuffer(append(make([]byte, 0, len(pending)+chunkBytes+bytes.MinRead), pending...))
		_, err := io.CopyN(buffer, input, chunkBytes)
		if isAtEnd = errors.Is(err, io.EOF); err != nil && !isAtEnd {
			return err
		}
		pending = buffer.Bytes()
		if parse == nil {
			blankBytes := len(pending) - len(bytes.TrimLeft(pending, " \t\r\n"))
			if blankBytes == len(pending) {
				line, pending = line+countLines(pending), nil
				continue
			}
			var headerBytes int
			if parse, headerBytes, err = newParser(pending, line, pending[blankBytes], &options); err != nil {
				return err
			}
			line, pending = line+countLines(pending[:headerBytes]), pending[headerBytes:]
		}
		length := len(pending)
		if !isAtEnd {
			length = findLastBoundary(pending, options.Format)
		}
		if length == 0 {
			if len(pending) > maxRecordBytes {
				return apierror.New(apierror.TooLarge, "line %d: the record does not end within %d bytes; check for an unbalanced quote or missing line breaks", line, maxRecordBytes)
			}
			continue
		}
		chunk, firstLine := pending[:length], line
		line, pending = line+countLines(chunk), pending[length:]
		if !submit(func() ([]Entry, error) { return parse(chunk, firstLine) }) {
			return nil
		}
	}
	return nil
}

// newParser settles options.Format from the start of the input, and returns the length of its header.
func newParser(start []byte, firstLine int64, firstCharacter byte, options *Options) (parse parser, headerBytes int, err error) {
	if options.Format == "" {
		options.Format = CSV
		if firstCharacter == '{' || firstCharacter == '[' {
			options.Format = JSONLines
		}
	}
	if options.Format == CSV {
		return newCSVParser(start, firstLine, options.Spaces)
	}
	return func(chunk []byte, firstLine int64) ([]Entry, error) {
		return parseJSONLines(chunk, firstLine, options.AllowChanges)
	}, 0, nil
}

func countLines(data []byte) int64 { return int64(bytes.Count(data, []byte("\n"))) }

// findLastBoundary returns the length of the complete records at the start of data. In CSV, a line
// break ends a record if an even number of quotes precedes it.
func findLastBoundary(data []byte, format Format) int {
	length := bytes.LastIndexByte(data, '\n') + 1
	if format == CSV {
		for quoteCount := bytes.Count(data[:length], []byte(`"`)); quoteCount%2 == 1; {
			previous := bytes.LastIndexByte(data[:length-1], '\n') + 1
			quoteCount -= bytes.Count(data[previous:length], []byte(`"`))
			length = previous
		}
	}
	return length
}

func newLineError(line int64, err error) error {
	if coded, ok := errors.AsType[*apierror.Error](err); ok {
		return apierror.New(coded.Code, "line %d: %s", line, coded.Message)
	}
	return apierror.New(apierror.InvalidArgument, "line %d: %v", line, err)
}

func validateEntry(entry *Entry) error {
	if err := wire.ValidateKey(entry.Key); err != nil {
		return err
	}
	return wire.CheckSize("value size in bytes", len(entry.Value), wire.MaxValueBytes)
}

// checkLine names the cause if a line that failed to parse is not text in a supported form.
func checkLine(line []byte) error {
	switch {
	case !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0:
		return newEncodingError(line)
	case bytes.IndexByte(bytes.TrimRight(line, "\r\n"), '\r') >= 0:
		return errors.New("lines end with a carriage return alone; save the file with LF or CRLF line endings")
	}
	return nil
}

func newEncodingError(text []byte) error {
	return fmt.Errorf("%.40q is not UTF-8 text; save the file uncompressed, as UTF-8 or as UTF-16 with a byte-order mark", text)
}
