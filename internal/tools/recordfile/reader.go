// Package recordfile reads and writes files of records in JSON Lines and CSV. Input is split into
// chunks at record boundaries, parsed in parallel, and delivered in file order.
package recordfile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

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

// Quotes says whether a quote at the start of a CSV field encloses that field.
type Quotes string

// The choices. QuotesAuto is QuotesCSV, but refuses a quoted field that would be several valid rows with QuotesNone.
const (
	QuotesAuto Quotes = "auto"
	QuotesCSV  Quotes = "csv"
	QuotesNone Quotes = "none"
)

const (
	chunkBytes = 256 << 10
	// maxRecordBytes covers the largest key and two values (new and old) with every byte escaped.
	maxRecordBytes = 16 << 20
)

// Options configures Read.
type Options struct {
	// Format is empty for JSON Lines or one JSON array if the first character is a brace or bracket, and otherwise CSV.
	Format Format
	Spaces Spaces
	Quotes Quotes
	// IgnoreUnknownFields accepts JSON lines with fields that neither a record nor the output of diff and follow has.
	IgnoreUnknownFields bool
	// Encoding is the WHATWG name of the encoding of a file without a byte-order mark. Empty means UTF-8.
	Encoding string
	// KeyTemplate, unless empty, makes each row or object a JSON value. Each ${COLUMN} in it is replaced to give the key.
	KeyTemplate string
	// HeaderLine is the number of the line on which the CSV header starts, or 0 to search for it.
	HeaderLine uint
	// IsStream says that the input's producer may pause or die. Complete records are then delivered during a
	// pause, and a last CSV row without a line break is refused.
	IsStream bool
	// OnNotice, if set, is told which parts of the file are ignored, including quotes that may be text.
	OnNotice func(message string)

	template *keyTemplate
}

// Kind says what an Entry stands for.
type Kind uint8

// The kinds. All but Put come from the JSON output of diff and follow.
const (
	Put Kind = iota
	Delete
	// BatchEnd is a cursor line. SnapshotBatchEnd is one of follow whose batch began a new snapshot of Shard.
	// Its Key is the cursor, and its Value the previous cursor.
	BatchEnd
	SnapshotBatchEnd
)

// Entry is one record or line. Its key and value are within the store's limits.
type Entry struct {
	// Line is the number, from 1, of the line on which the entry starts, or of its element in a JSON array.
	Line       int64
	Key, Value []byte
	Kind       Kind
	// Shard is the "shard" field of follow's output, or nil.
	Shard *uint32
	// Version is the "version" field of follow's output, or 0.
	Version uint64
	// PredatesVersions marks a line with Shard and without "version", which follow printed up to format version 3.
	PredatesVersions bool
	// IsChange marks a Put or Delete with a "kind".
	IsChange bool
	// CursorLine is set for a BatchEnd or SnapshotBatchEnd.
	CursorLine *CursorLine
}

// CursorLine ends a batch of follow or a page of diff.
type CursorLine struct {
	// Cursor is empty for DoneLine.
	Cursor string
	// PreviousCursor is nil if the line has none, as in a diff over HTTP.
	PreviousCursor *string
	// IsDone marks the last page of diff.
	BeginsSnapshot, IsDone bool
	// ShardCount is that of the source, or 0 if the line has none.
	ShardCount uint32
}

// syntax splits and parses the records of one format.
type syntax interface {
	// findBoundary returns the length of the complete records at the start of data.
	findBoundary(data []byte) int
	// parseChunk returns the entries of a chunk up to its first error. It is safe for concurrent use.
	parseChunk(chunk []byte, firstLine int64) ([]Entry, error)
}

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
		if err := splitInput(ctx, input, options, submit); err != nil {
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

// splitInput submits a parse of each chunk, until submit returns false.
func splitInput(ctx context.Context, source io.Reader, options Options, submit func(func() ([]Entry, error)) bool) error {
	textEncoding, err := findEncoding(options.Encoding)
	if err == nil && options.KeyTemplate != "" {
		options.template, err = parseKeyTemplate(options.KeyTemplate)
	}
	if err != nil {
		return err
	}
	input := decodeText(source, textEncoding)
	if options.IsStream {
		input = newIdleReader(ctx, input)
	}
	start, isAtEnd, err := readChunk(input, nil)
	for err == nil && !isAtEnd && len(start) < chunkBytes && !isLayoutDecided(start, &options) {
		start, isAtEnd, err = readChunk(input, start)
	}
	if err != nil {
		return err
	}
	if !isAtEnd && len(bytes.TrimSpace(start)) == 0 {
		return apierror.New(apierror.InvalidArgument, "the first %d bytes are blank", len(start))
	}
	hasSwappedLineBreaks := hasCarriageReturnLines(start)
	if hasSwappedLineBreaks {
		input, start = lineBreakSwapper{input}, swapLineBreaks(start)
	}
	content := bytes.TrimSpace(start)
	switch {
	case len(content) == 0:
		return nil
	case options.Format != CSV && content[0] == '[':
		return splitJSONArray(io.MultiReader(bytes.NewReader(start), input), &options, submit)
	case options.Format == JSONLines || options.Format == "" && content[0] == '{':
		return splitRecords(input, start, isAtEnd, 1, jsonLinesSyntax{&options}, func([]byte, int64) {}, submit)
	}
	layout, headerBytes, err := findCSVHeader(start, hasSwappedLineBreaks, &options)
	if err != nil {
		return err
	}
	layout.reportIgnored(options.OnNotice)
	return splitRecords(input, start[headerBytes:], isAtEnd, layout.firstRowLine, layout, layout.newQuoteReporter(options.OnNotice), submit)
}

// isLayoutDecided reports whether start shows the format, the line ending and the CSV header, whatever follows it.
func isLayoutDecided(start []byte, options *Options) bool {
	content := bytes.TrimSpace(start)
	switch {
	case len(content) == 0:
		return false
	case options.Format != CSV && content[0] == '[':
		return true
	case !bytes.ContainsAny(bytes.TrimRight(start, "\r"), "\r\n"):
		return false
	case options.Format == JSONLines || options.Format == "" && content[0] == '{':
		return true
	}
	hasSwappedLineBreaks := hasCarriageReturnLines(start)
	if hasSwappedLineBreaks {
		start = swapLineBreaks(bytes.Clone(start))
	}
	_, _, err := findCSVHeader(start[:bytes.LastIndexByte(start, '\n')+1], hasSwappedLineBreaks, options)
	return err == nil
}

// readChunk returns a copy of pending, followed by up to chunkBytes of input, or less if input is idle.
func readChunk(input io.Reader, pending []byte) (_ []byte, isAtEnd bool, _ error) {
	buffer := bytes.NewBuffer(append(make([]byte, 0, len(pending)+chunkBytes+bytes.MinRead), pending...))
	_, err := io.CopyN(buffer, input, chunkBytes)
	if errors.Is(err, io.EOF) {
		return buffer.Bytes(), true, nil
	} else if errors.Is(err, errIdle) {
		err = nil
	}
	return buffer.Bytes(), false, err
}

// splitRecords splits pending, which starts on line, and the rest of input. onChunk receives the chunks in order.
func splitRecords(input io.Reader, pending []byte, isAtEnd bool, line int64, records syntax, onChunk func(chunk []byte, firstLine int64),
	submit func(func() ([]Entry, error)) bool) (err error) {
	for err == nil {
		length := len(pending)
		if !isAtEnd {
			length = records.findBoundary(pending)
		}
		if length == 0 && len(pending) > maxRecordBytes {
			return apierror.New(apierror.TooLarge, "line %d: the record does not end within %d bytes; check for an unbalanced quote or missing line breaks", line, maxRecordBytes)
		}
		chunk, firstLine := pending[:length], line
		line += countLines(chunk)
		onChunk(chunk, firstLine)
		if length > 0 && !submit(func() ([]Entry, error) { return records.parseChunk(chunk, firstLine) }) || isAtEnd {
			return nil
		}
		pending, isAtEnd, err = readChunk(input, pending[length:])
	}
	return err
}

func countLines(data []byte) int64 { return int64(bytes.Count(data, []byte("\n"))) }

func newLineError(line int64, err error) error {
	return newLocatedError(fmt.Sprintf("line %d", line), err)
}

func newLocatedError(location string, err error) error {
	if coded, ok := errors.AsType[*apierror.Error](err); ok {
		return apierror.New(coded.Code, "%s: %s", location, coded.Message)
	}
	return apierror.New(apierror.InvalidArgument, "%s: %v", location, err)
}

func validateEntry(entry *Entry) error {
	if err := wire.ValidateKey(entry.Key); err != nil {
		return err
	}
	return wire.CheckSize("value size in bytes", len(entry.Value), wire.MaxValueBytes)
}
