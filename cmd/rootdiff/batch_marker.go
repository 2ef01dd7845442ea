package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// batchMarkerAttribute is the extended attribute that a lineFile has while a batch is written, and after a kill in that write.
const batchMarkerAttribute = "user.rootdiff.batch"

// batchMarker tells the lines of an unfinished batch from those of finished ones whose cursor lines the user has removed.
type batchMarker struct {
	StartOffset, CursorLineOffset int64
	// FirstLineHash detects a file that was rewritten in place, which keeps its attributes.
	FirstLineHash uint64
}

// setBatchMarker records that data is about to be appended, if it is a batch with changes. Some file systems have no extended attributes.
func (f *lineFile) setBatchMarker(data []byte) (isSet bool) {
	if !changeLinePrefix.Match(data) {
		return false
	}
	firstLine, _, _ := bytes.Cut(data, []byte("\n"))
	changeBytes := bytes.LastIndexByte(data[:len(data)-1], '\n') + 1
	value, err := binary.Append(nil, binary.LittleEndian, batchMarker{f.checkedBytes, f.checkedBytes + int64(changeBytes), xxhash.Sum64(firstLine)})
	return err == nil && unix.Fsetxattr(int(f.file.Fd()), batchMarkerAttribute, value, 0) == nil
}

func (f *lineFile) clearBatchMarker() { _ = unix.Fremovexattr(int(f.file.Fd()), batchMarkerAttribute) }

// findDiagnosticsStart returns the start of the consecutive diagnostic lines that end at endOffset, or endOffset if there are none.
func findDiagnosticsStart(reader io.ReaderAt, endOffset int64) int64 {
	for endOffset > 0 {
		line, err := readPartialLine(reader, endOffset-1)
		if err != nil || !isDiagnostic(line) {
			break
		}
		endOffset -= int64(len(line)) + 1
	}
	return endOffset
}

// findMarkedBatch returns the start of the marked batch, if the bytes from there to endOffset are only an unfinished part of it and then diagnostics.
func (f *lineFile) findMarkedBatch(endOffset int64) (startOffset int64, isFound bool) {
	var marker batchMarker
	value := make([]byte, binary.Size(marker))
	if byteCount, err := unix.Fgetxattr(int(f.file.Fd()), batchMarkerAttribute, value); err != nil || byteCount != len(value) {
		return 0, false
	}
	_, _ = binary.Decode(value, binary.LittleEndian, &marker) // value has the size of marker.
	endOffset = findDiagnosticsStart(f.reader, endOffset)
	partialLine, err := readPartialLine(f.reader, endOffset)
	lineOffset := endOffset - int64(len(partialLine))
	// A kill just after the write also leaves the marker, and the user may then have removed the cursor line.
	if err != nil || !isStreamLine(partialLine) || lineOffset > marker.CursorLineOffset ||
		lineOffset == marker.CursorLineOffset && (len(partialLine) == 0 || json.Valid(partialLine)) {
		return 0, false
	}
	var line, batchPrefix []byte
	for lineOffset > max(marker.StartOffset, 0) {
		line, err = readPartialLine(f.reader, lineOffset-1)
		prefix := changeLinePrefix.Find(line)
		if err != nil || prefix == nil || batchPrefix != nil && !bytes.Equal(prefix, batchPrefix) {
			return 0, false
		}
		batchPrefix, lineOffset = prefix, lineOffset-int64(len(line))-1
	}
	return lineOffset, lineOffset == marker.StartOffset && xxhash.Sum64(line) == marker.FirstLineHash
}
