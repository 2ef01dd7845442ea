package transfer

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
)

const undoFileVersion = 1

// ShardCursor names one shard's root. The response of /v1/shards and the summary of an export have the same fields.
type ShardCursor struct {
	Shard  uint32        `json:"shard"`
	Root   string        `json:"root"`
	Cursor client.Cursor `json:"cursor"`
}

// NewShardCursors converts the result of Client.ListShards.
func NewShardCursors(roots []client.ShardRoot) []ShardCursor {
	cursors := make([]ShardCursor, len(roots))
	for index, root := range roots {
		cursors[index] = ShardCursor{root.Shard, root.Root.String(), root.Cursor}
	}
	return cursors
}

// fingerprint identifies a key together with its value, or with its absence.
type fingerprint [16]byte

func computeFingerprint(key, value []byte, isDeleted bool) fingerprint {
	prefix := uint64(len(key)) << 1
	if isDeleted {
		prefix, value = prefix|1, nil
	}
	var buffer [512]byte
	digest := sha256.Sum256(append(append(binary.AppendUvarint(buffer[:0], prefix), key...), value...))
	return fingerprint(digest[:])
}

func compareFingerprints(left, right fingerprint) int { return bytes.Compare(left[:], right[:]) }

// UndoFile holds the roots before a bulk write, as one line of JSON, and then the fingerprint of each of its
// writes. The fingerprints tell those writes from the ones that others made meanwhile or later. A plain
// list of roots is an UndoFile of version 0, without fingerprints.
type UndoFile struct {
	Version int           `json:"undo_version"`
	Shards  []ShardCursor `json:"shards"`

	sortedFingerprints []fingerprint
}

// HasFingerprints is false for a plain list of roots.
func (f *UndoFile) HasFingerprints() bool { return f.Version != 0 }

func (f *UndoFile) containsWrite(change *client.Change) bool {
	_, found := slices.BinarySearchFunc(f.sortedFingerprints, computeFingerprint(change.Key, change.Value, change.Kind == client.ChangeDelete), compareFingerprints)
	return found
}

// ReadUndoFile ignores an incomplete last fingerprint, whose write was never sent.
func ReadUndoFile(input io.ReadSeeker) (*UndoFile, error) {
	file, decoder := &UndoFile{}, json.NewDecoder(recordfile.DecodeText(input))
	if err := decoder.Decode(file); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "expected an undo file or a JSON list of roots: %v", err)
	}
	if len(file.Shards) == 0 || slices.ContainsFunc(file.Shards, func(shard ShardCursor) bool { return shard.Cursor == "" }) {
		return nil, apierror.New(apierror.InvalidArgument, `expected a list "shards" with a "cursor" in each entry`)
	}
	if !file.HasFingerprints() {
		return file, nil
	}
	if file.Version != undoFileVersion {
		return nil, apierror.New(apierror.InvalidArgument, "undo file version is %d, expected %d", file.Version, undoFileVersion)
	}
	if _, err := input.Seek(decoder.InputOffset()+int64(len("\n")), io.SeekStart); err != nil {
		return nil, err
	}
	for reader, next := bufio.NewReader(input), new(fingerprint); ; {
		_, err := io.ReadFull(reader, next[:])
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			slices.SortFunc(file.sortedFingerprints, compareFingerprints)
			return file, nil
		} else if err != nil {
			return nil, err
		}
		file.sortedFingerprints = append(file.sortedFingerprints, *next)
	}
}

// UndoWriter writes an UndoFile. A fingerprint reaches the output before its write is sent, so the file is
// complete after a kill. A nil UndoWriter records nothing.
type UndoWriter struct{ output io.Writer }

// NewUndoWriter writes the header. Each Write of output must be atomic, as those of an os.File are.
func NewUndoWriter(output io.Writer, shards []ShardCursor) (*UndoWriter, error) {
	return &UndoWriter{output}, json.NewEncoder(output).Encode(UndoFile{Version: undoFileVersion, Shards: shards})
}

// recordWrites appends the fingerprints with the indexes from 0 to count-1.
func (w *UndoWriter) recordWrites(count int, getFingerprint func(index int) fingerprint) error {
	if w == nil || count == 0 {
		return nil
	}
	buffer := make([]byte, 0, count*len(fingerprint{}))
	for index := range count {
		next := getFingerprint(index)
		buffer = append(buffer, next[:]...)
	}
	_, err := w.output.Write(buffer)
	return err
}
