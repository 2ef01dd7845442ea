// Package bulkencode converts long diffs and scans to an output format on several cores, in recycled memory.
package bulkencode

import (
	"iter"
	"slices"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
)

const (
	// A scan is encoded in chunks of about chunkBytes, of which at most pendingChunkCount wait to be written.
	// A larger chunk, which ends with a large value, counts as several.
	chunkBytes        = 256 << 10
	pendingChunkCount = 4
	// A batch is encoded in up to parallelPartCount parts of at least minPartChangeCount changes.
	parallelPartCount  = 4
	minPartChangeCount = 512
	// The usual size of what a format adds to each item, and to a page.
	itemOverheadBytes = 48
	pageOverheadBytes = 512
)

// estimateBytes returns a size that usually holds the encoding of itemCount items with payloadBytes. Escaping
// JSON values adds about a seventh, and base64 a third.
func estimateBytes(payloadBytes, itemCount int) int {
	return payloadBytes + payloadBytes/3 + itemCount*itemOverheadBytes + pageOverheadBytes
}

// EstimateChanges returns a size that usually holds the encoding of changes.
func EstimateChanges(changes []client.Change) int {
	payloadBytes := 0
	for index := range changes {
		payloadBytes += len(changes[index].Key) + len(changes[index].Value) + len(changes[index].OldValue)
	}
	return estimateBytes(payloadBytes, len(changes))
}

// GrowForChanges returns buffer with room for an encoding of changes. It may move the content to a buffer for
// recycle.RecycleBuffer.
func GrowForChanges(buffer []byte, changes []client.Change) []byte {
	byteCount := len(buffer) + EstimateChanges(changes)
	if byteCount <= cap(buffer) {
		return buffer
	}
	return append(recycle.TakeBuffer(max(byteCount, 2*len(buffer))), buffer...)
}

// EncodeChanges returns the concatenation of what appendChange appends for each change, in a buffer for
// recycle.RecycleBuffer. It is the body of a client.DiffOptions.Encode function.
func EncodeChanges(changes []client.Change, appendChange func([]byte, *client.Change) []byte) []byte {
	buffer := GrowForChanges(nil, changes)
	for index := range changes {
		buffer = appendChange(buffer, &changes[index])
	}
	return buffer
}

// AppendInParallel appends what appendChange appends for each change, with several goroutines if there are many. It
// is for a client.Batch, which cannot be encoded ahead of time. It may move buffer as GrowForChanges does.
func AppendInParallel(buffer []byte, changes []client.Change, appendChange func([]byte, *client.Change) []byte) []byte {
	buffer = GrowForChanges(buffer, changes)
	partSize := max(len(changes)/parallelPartCount+1, minPartChangeCount)
	firstCount := min(partSize, len(changes))
	var parts []chan []byte
	for part := range slices.Chunk(changes[firstCount:], partSize) {
		encoded := make(chan []byte, 1)
		go func() { encoded <- EncodeChanges(part, appendChange) }()
		parts = append(parts, encoded)
	}
	for index := range changes[:firstCount] {
		buffer = appendChange(buffer, &changes[index])
	}
	for _, part := range parts {
		encoded := <-part
		buffer = append(buffer, encoded...)
		recycle.RecycleBuffer(encoded)
	}
	return buffer
}

// RecordEncoder encodes a scan.
type RecordEncoder struct {
	// AppendRecord runs on several goroutines.
	AppendRecord func(buffer, key, value []byte) []byte
	// Write gets the chunks in order, on the caller's goroutine. It owns each, and may pass it to recycle.RecycleBuffer.
	Write func(chunk []byte) error
}

type pendingChunk struct {
	encoded    chan []byte
	chunkCount int
}

// WriteRecords encodes and writes records, which must stay valid after their iteration. If they end with an
// error, it writes those before it first.
func (e RecordEncoder) WriteRecords(records iter.Seq2[client.Record, error]) (recordCount uint64, err error) {
	var (
		pending      []pendingChunk
		pendingCount int
		fields       [][]byte // Alternating keys and values.
		payloadBytes int
		readErr      error
	)
	writePending := func(remainingCount int) error {
		for ; pendingCount > remainingCount; pending = pending[1:] {
			pendingCount -= pending[0].chunkCount
			if err := e.Write(<-pending[0].encoded); err != nil {
				return err
			}
		}
		return nil
	}
	for record, err := range records {
		if err != nil {
			readErr = err
			break
		}
		recordCount++
		fields, payloadBytes = append(fields, record.Key, record.Value), payloadBytes+len(record.Key)+len(record.Value)
		if payloadBytes+len(fields)/2*itemOverheadBytes < chunkBytes {
			continue
		}
		encoded := make(chan []byte, 1)
		go func(fields [][]byte, payloadBytes int) { encoded <- e.encodeChunk(fields, payloadBytes) }(fields, payloadBytes)
		chunk := pendingChunk{encoded, max(payloadBytes/chunkBytes, 1)}
		pendingCount += chunk.chunkCount
		pending, fields, payloadBytes = append(pending, chunk), make([][]byte, 0, len(fields)*9/8), 0
		if err := writePending(pendingChunkCount); err != nil {
			return recordCount, err
		}
	}
	err = writePending(0)
	if err == nil && len(fields) > 0 {
		err = e.Write(e.encodeChunk(fields, payloadBytes))
	}
	if err != nil {
		return recordCount, err
	}
	return recordCount, readErr
}

func (e RecordEncoder) encodeChunk(fields [][]byte, payloadBytes int) []byte {
	chunk := recycle.TakeBuffer(estimateBytes(payloadBytes, len(fields)/2))
	for index := 0; index < len(fields); index += 2 {
		chunk = e.AppendRecord(chunk, fields[index], fields[index+1])
	}
	return chunk
}
