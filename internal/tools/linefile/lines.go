package linefile

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
)

const (
	// maxLineBytes covers the largest key and two values with every byte escaped.
	maxLineBytes = 16 << 20
	readBytes    = 256 << 10
)

// streamPrefixes start the JSON lines of follow, watch and diff.
var streamPrefixes = []string{`{"shard":`, `{"kind":`, `{"cursor":`, `{"done":`}

type lineKind uint8

const (
	// textLine is any other line, such as one of standard error, which may share the file.
	textLine lineKind = iota
	changeLine
	cursorLine
	// partialLine is the start of a change line or a cursor line. Text may have continued it.
	partialLine
)

type streamLine struct {
	jsonform.Record
	Shard   *uint32       `json:"shard"`
	Kind    string        `json:"kind"`
	Cursor  client.Cursor `json:"cursor"`
	Version uint64        `json:"version"`
}

// parseLine takes text with its line break, if it has one.
func parseLine(text []byte) (line streamLine, kind lineKind) {
	isStreamLine := slices.ContainsFunc(streamPrefixes, func(prefix string) bool {
		return bytes.HasPrefix(text, []byte(prefix[:min(len(text), len(prefix))]))
	})
	switch {
	case !isStreamLine:
		return line, textLine
	case !json.Valid(text):
		return line, partialLine
	case json.Unmarshal(text, &line) != nil:
		return line, textLine
	case line.Kind != "" && text[len(text)-1] != '\n':
		return line, partialLine
	case line.Kind != "":
		return line, changeLine
	case line.Cursor != "":
		return line, cursorLine
	}
	return line, textLine
}

// getShard returns the shard of a change line or a cursor line. The lines of diff do not name it.
func (l *streamLine) getShard(shardCount uint32) (uint32, error) {
	if l.Shard != nil {
		return *l.Shard, nil
	}
	if l.Cursor != "" {
		info, err := client.ParseCursor(l.Cursor)
		return info.Shard, err
	}
	key, err := l.GetKey()
	return keyspace.LocateKey(key, shardCount), err
}

// backwardReader reads the lines of a file from its end.
type backwardReader struct {
	file io.ReaderAt
	// buffer holds the bytes before offset that have been read. offset is the start of the last line that was returned.
	buffer []byte
	offset int64
}

// readLine returns the previous line with its line break, or io.EOF. It splits a line above maxLineBytes.
func (r *backwardReader) readLine() ([]byte, error) {
	for r.offset > 0 {
		start := bytes.LastIndexByte(r.buffer[:max(len(r.buffer)-1, 0)], '\n') + 1
		unreadBytes := r.offset - int64(len(r.buffer))
		if start > 0 || unreadBytes == 0 || len(r.buffer) >= maxLineBytes {
			line := r.buffer[start:]
			r.buffer, r.offset = r.buffer[:start], r.offset-int64(len(line))
			return line, nil
		}
		earlier := make([]byte, min(unreadBytes, int64(max(readBytes, len(r.buffer)))))
		if _, err := r.file.ReadAt(earlier, unreadBytes-int64(len(earlier))); errors.Is(err, io.EOF) {
			return nil, io.ErrUnexpectedEOF
		} else if err != nil {
			return nil, err
		}
		r.buffer = append(earlier, r.buffer...)
	}
	return nil, io.EOF
}
