package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// windowBytes is small because a restore may read every shard file at once.
const windowBytes = 256 << 10

// A shard file is a Zstandard stream, of any number of frames, of records in key order. A record is its key and its value,
// each preceded by its length as a varint.
func getShardPath(directory string, shard uint32) string {
	return filepath.Join(directory, fmt.Sprintf("shard-%04d.zst", shard))
}

// shardWriter writes the file of one shard and recomputes its root.
type shardWriter struct {
	file     *os.File
	checksum hash.Hash
	builder  tree.Builder
}

func createShardFile(directory string, shard uint32) (*shardWriter, error) {
	file, err := os.OpenFile(getShardPath(directory, shard), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	return &shardWriter{file: file, checksum: sha256.New()}, err
}

// newCompressor returns the compressor of encodePage. It is safe for concurrent use.
func newCompressor() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(windowBytes), zstd.WithSingleSegment(false), zstd.WithZeroFrames(true))
}

// encodePage does the part of the work on a page that can run in parallel. It returns each record's key and value
// hash, and then all records as one Zstandard frame.
func encodePage(compressor *zstd.Encoder, changes []client.Change) []byte {
	records := bulkencode.EncodeChanges(changes, func(buffer []byte, change *client.Change) []byte {
		return wire.AppendBytes(wire.AppendBytes(buffer, change.Key), change.Value)
	})
	defer rpc.RecycleBuffer(records)
	var hasher tree.ValueHasher
	valueHashes := make([]tree.Hash, len(changes))
	for index := range changes {
		hasher.Add(changes[index].Value, &valueHashes[index])
	}
	hasher.Finish()
	encoded := rpc.TakeBuffer(cap(records))
	for index := range changes {
		encoded = append(wire.AppendBytes(encoded, changes[index].Key), valueHashes[index][:]...)
	}
	return compressor.EncodeAll(records, encoded)
}

// writePage takes a page that encodePage has encoded.
func (w *shardWriter) writePage(page client.Page) error {
	defer rpc.RecycleBuffer(page.Encoded)
	decoder := wire.NewDecoder(page.Encoded)
	for range page.ChangeCount {
		if err := w.builder.Add(decoder.ReadBytes(), tree.Hash(decoder.ReadFixed(tree.HashSize))); err != nil {
			return err
		}
	}
	_, err := io.MultiWriter(w.file, w.checksum).Write(decoder.ReadFixed(uint64(decoder.Len())))
	return err
}

// finish checks the root in shard, makes the file durable and describes it in shard. The caller closes w.file.
func (w *shardWriter) finish(shard *Shard) (err error) {
	if actual := w.builder.Finish(); actual != shard.Root {
		return fmt.Errorf("shard %d: the records received have root %s, expected %s", shard.Shard, actual, shard.Root)
	}
	shard.FileSHA256 = hex.EncodeToString(w.checksum.Sum(nil))
	shard.FileBytes, err = w.file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	return w.file.Sync()
}

// shardReader iterates over a shard file. key and value are valid until the next call.
type shardReader struct {
	key, value       []byte
	file             *os.File
	checksum         hash.Hash
	expectedChecksum string
	decompressor     *zstd.Decoder
	input            *bufio.Reader
}

func (m *Manifest) openShardFile(directory string, shard uint32) (r *shardReader, err error) {
	r = &shardReader{checksum: sha256.New(), expectedChecksum: m.Shards[shard].FileSHA256}
	r.file, err = os.Open(getShardPath(directory, shard))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	r.decompressor, err = zstd.NewReader(io.TeeReader(r.file, r.checksum), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowBytes))
	if err != nil {
		return nil, errors.Join(err, r.file.Close())
	}
	r.input = bufio.NewReader(r.decompressor)
	return r, nil
}

func (r *shardReader) close() {
	r.decompressor.Close()
	_ = r.file.Close()
}

// readRecord returns false at the end of the file, after it has compared the file's checksum.
func (r *shardReader) readRecord() (found bool, err error) {
	_, err = r.input.Peek(1)
	if errors.Is(err, io.EOF) {
		if actual := hex.EncodeToString(r.checksum.Sum(nil)); actual != r.expectedChecksum {
			return false, r.newDamageError(fmt.Errorf("expected checksum %s, actual %s", r.expectedChecksum, actual))
		}
		return false, nil
	}
	if err == nil {
		r.key, err = r.readField(r.key, wire.MaxKeyBytes)
	}
	if err == nil {
		r.value, err = r.readField(r.value, wire.MaxValueBytes)
	}
	if err != nil {
		return false, r.newDamageError(err)
	}
	return true, nil
}

func (r *shardReader) readField(buffer []byte, maxBytes uint64) ([]byte, error) {
	length, err := binary.ReadUvarint(r.input)
	if err != nil {
		return nil, err
	} else if length > maxBytes {
		return nil, fmt.Errorf("field length is %d, limit is %d", length, maxBytes)
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	_, err = io.ReadFull(r.input, buffer)
	return buffer, err
}

func (r *shardReader) newDamageError(cause error) error {
	return fmt.Errorf("%w: %s: %w", ErrDamaged, r.file.Name(), cause)
}
