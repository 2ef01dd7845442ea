package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// A shard's file is a Zstandard stream, of any number of frames, of records in key order. A record is its key and its value,
// each preceded by its length as a varint. In an increment the value's length is stored plus 1, and 0 stands for a delete.

// windowBytes is small because a restore may read many files at once.
const windowBytes = 256 << 10

// newCompressor returns the compressor of the pages. It is safe for concurrent use.
func newCompressor() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(windowBytes), zstd.WithSingleSegment(false), zstd.WithZeroFrames(true))
}

// encodeFullPage does the part of the work on a page that can run in parallel. It returns each record's key and value
// hash, and then all records as one Zstandard frame.
func encodeFullPage(compressor *zstd.Encoder, changes []client.Change) []byte {
	records := bulkencode.EncodeChanges(changes, func(buffer []byte, change *client.Change) []byte {
		return wire.AppendBytes(wire.AppendBytes(buffer, change.Key), change.Value)
	})
	defer recycle.RecycleBuffer(records)
	var hasher tree.ValueHasher
	valueHashes := make([]tree.Hash, len(changes))
	for index := range changes {
		hasher.Add(changes[index].Value, &valueHashes[index])
	}
	hasher.Finish()
	encoded := recycle.TakeBuffer(cap(records))
	for index := range changes {
		encoded = append(wire.AppendBytes(encoded, changes[index].Key), valueHashes[index][:]...)
	}
	return compressor.EncodeAll(records, encoded)
}

// encodeIncrementPage returns the numbers of added and of deleted keys, and then all changes as one Zstandard frame.
func encodeIncrementPage(compressor *zstd.Encoder, changes []client.Change) []byte {
	records := bulkencode.EncodeChanges(changes, func(buffer []byte, change *client.Change) []byte {
		if buffer = wire.AppendBytes(buffer, change.Key); change.Kind == client.ChangeDelete {
			return append(buffer, 0)
		}
		return append(binary.AppendUvarint(buffer, uint64(len(change.Value))+1), change.Value...)
	})
	defer recycle.RecycleBuffer(records)
	var addCount, deleteCount uint64
	for index := range changes {
		switch changes[index].Kind {
		case client.ChangeAdd:
			addCount++
		case client.ChangeDelete:
			deleteCount++
		}
	}
	return compressor.EncodeAll(records, wire.AppendUvarints(recycle.TakeBuffer(cap(records)), addCount, deleteCount))
}

// shardWriter writes the file of one shard, and completes its description. It recomputes the root unless the file is an increment.
type shardWriter struct {
	shard    *Shard
	output   io.Writer
	checksum hash.Hash
	builder  tree.Builder
}

// writePage takes a page that the function for the file's kind has encoded.
func (w *shardWriter) writePage(page client.Page) error {
	defer recycle.RecycleBuffer(page.Encoded)
	decoder := wire.NewDecoder(page.Encoded)
	if w.shard.IsIncrement {
		addCount, deleteCount := decoder.ReadUvarint(), decoder.ReadUvarint()
		w.shard.RecordCount += int64(addCount) - int64(deleteCount)
		w.shard.ChangeCount += int64(page.ChangeCount)
	} else {
		w.shard.RecordCount += int64(page.ChangeCount)
		for range page.ChangeCount {
			if err := w.builder.Add(decoder.ReadBytes(), tree.Hash(decoder.ReadFixed(tree.HashSize))); err != nil {
				return err
			}
		}
	}
	w.shard.FileBytes += int64(decoder.Len())
	_, err := io.MultiWriter(w.output, w.checksum).Write(decoder.ReadFixed(uint64(decoder.Len())))
	return err
}

func (w *shardWriter) finish() error {
	if actual := w.builder.Finish(); !w.shard.IsIncrement && actual != w.shard.Root {
		return fmt.Errorf("shard %d: the records received have root %s, expected %s", w.shard.Shard, actual, w.shard.Root)
	}
	w.shard.FileSHA256 = hex.EncodeToString(w.checksum.Sum(nil))
	return nil
}

// shardReader iterates over one file. key and value are valid until the next call.
type shardReader struct {
	key, value []byte
	isDelete   bool
	// depth is the number of later backups in the chain.
	depth        int
	shard        *Shard
	file         *fileReader
	checksum     hash.Hash
	decompressor *zstd.Decoder
	input        *bufio.Reader
}

func (l link) openShardFile(ctx context.Context, shard uint32, depth, bufferBytes int) (r *shardReader, err error) {
	r = &shardReader{depth: depth, shard: l.findShard(shard), checksum: sha256.New()}
	// The spare byte shows the end of a small file in the first read.
	buffer := make([]byte, min(max(r.shard.FileBytes, 0), int64(bufferBytes))+1)
	r.file = &fileReader{ctx: ctx, location: l.location, name: l.getFileName(shard), buffer: buffer}
	r.decompressor, err = zstd.NewReader(io.TeeReader(r.file, r.checksum), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowBytes))
	r.input = bufio.NewReader(r.decompressor)
	return r, err
}

func (r *shardReader) close() { r.decompressor.Close() }

// readRecord returns false at the end of the file, after it has compared the file's checksum.
func (r *shardReader) readRecord() (found bool, err error) {
	_, err = r.input.Peek(1)
	if errors.Is(err, io.EOF) {
		if actual := hex.EncodeToString(r.checksum.Sum(nil)); actual != r.shard.FileSHA256 {
			return false, r.newError(fmt.Errorf("expected checksum %s, actual %s", r.shard.FileSHA256, actual))
		}
		return false, nil
	}
	if err == nil {
		r.key, _, err = r.readField(r.key, wire.MaxKeyBytes, false)
	}
	if err == nil {
		r.value, r.isDelete, err = r.readField(r.value, wire.MaxValueBytes, r.shard.IsIncrement)
	}
	if err != nil {
		return false, r.newError(err)
	}
	return true, nil
}

func (r *shardReader) readField(buffer []byte, maxBytes uint64, isOptional bool) (_ []byte, isAbsent bool, _ error) {
	length, err := binary.ReadUvarint(r.input)
	if err != nil || isOptional && length == 0 {
		return buffer[:0], true, err
	}
	if isOptional {
		length--
	}
	if length > maxBytes {
		return nil, false, fmt.Errorf("field length is %d, limit is %d", length, maxBytes)
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	_, err = io.ReadFull(r.input, buffer)
	return buffer, false, err
}

// newError reports damage, unless the file exists and could not be read.
func (r *shardReader) newError(cause error) error {
	switch err := r.file.err; {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	case err != nil:
		return err
	}
	return fmt.Errorf("%w: %s: %w", ErrDamaged, r.file.location.describe(r.file.name), cause)
}
