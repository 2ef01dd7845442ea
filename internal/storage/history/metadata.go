package history

import (
	"encoding/binary"
	"fmt"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// formatVersion covers a segment's metadata and the sections that it names.
	formatVersion = 1
	// runFormatVersion is that of runs, and of the compacted segments that depend on runs.
	runFormatVersion = 2

	rootRecordBytes = 3*8 + tree.HashSize
	hashPrefixBytes = 4
)

// boundary is the state of a store at the end of a segment. Its fields, and those of extent and
// metadata, are exported for encoding/binary, and their order is part of the format.
type boundary struct {
	Number    uint32
	Root      wire.Root
	ClockMs   uint64 // when the predecessor of Root was superseded
	KeyCount  uint64
	LiveBytes uint64 // keys and values
	// RootLocator is the stored root node, if IsCheckpoint and the tree is not empty.
	IsCheckpoint bool
	RootLocator  tree.Locator
}

// initialBoundary precedes the first segment.
var initialBoundary = boundary{Root: wire.Root{Hash: tree.EmptyRoot()}, IsCheckpoint: true}

func (b *boundary) getTreeRef() tree.Ref { return tree.Ref{Hash: b.Root.Hash, Locator: b.RootLocator} }

// extent is a byte range within a segment.
type extent struct{ Offset, Length uint32 }

// metadata describes a file that holds the segments from FirstNumber to End.Number. A flush writes
// one segment with all sections. A compaction writes the live records of several, and no index.
type metadata struct {
	Version      uint32
	FirstNumber  uint32
	Generation   uint32 // 0 from a flush; a compaction's output has a higher one than its inputs
	BaseNumber   uint32 // the base at the compaction that wrote this file
	End          boundary
	PayloadBytes uint64 // before compression
	ChangeCount  uint64 // versions in the change index

	State, Changes, Fences, Roots, HashPrefixes extent
}

func (m *metadata) encode() []byte { return encodeFixedMetadata(m) }

func encodeFixedMetadata(description any) []byte {
	encoded, err := binary.Append(nil, binary.LittleEndian, description)
	if err != nil {
		panic(err) // description has a fixed size
	}
	return encoded
}

// decodeFixedMetadata fills a struct whose first field is the version.
func decodeFixedMetadata(encoded []byte, description any) error {
	if len(encoded) >= 4 {
		if version := binary.LittleEndian.Uint32(encoded); version != formatVersion && version != runFormatVersion {
			return fmt.Errorf("%w: expected a history version up to %d, actual %d", ErrUnsupportedVersion, runFormatVersion, version)
		}
	}
	if size, err := binary.Decode(encoded, binary.LittleEndian, description); err != nil || size != len(encoded) {
		return fmt.Errorf("%w: metadata: expected %d bytes, actual %d", ErrCorrupt, binary.Size(description), len(encoded))
	}
	return nil
}

func decodeMetadata(encoded []byte) (m metadata, err error) {
	if err := decodeFixedMetadata(encoded, &m); err != nil {
		return m, err
	}
	if m.FirstNumber == 0 || m.FirstNumber > m.End.Number || m.Roots.Length%rootRecordBytes != 0 ||
		int(m.HashPrefixes.Length) != m.getRootCount()*hashPrefixBytes {
		return m, fmt.Errorf("%w: inconsistent metadata %+v", ErrCorrupt, m)
	}
	return m, nil
}

func (m *metadata) getRootCount() int { return int(m.Roots.Length / rootRecordBytes) }

func (m *metadata) getFileName() string {
	return fmt.Sprintf("%010d-%010d-%d%s", m.FirstNumber, m.End.Number, m.Generation, segmentSuffix)
}

// segmentFile is a durable file of a store.
type segmentFile struct {
	*segment.File
	metadata
	fileBytes int64
	// publishedBytes is that of the file's memtable. It is not stored, so it is 0 unless this Store has flushed the file.
	publishedBytes uint64
}

// rootTable is the Roots section: for each change set, the root at which it starts and the clock at
// which that root was superseded.
type rootTable []byte

func (t rootTable) appendRoot(root wire.Root, supersededMs uint64) rootTable {
	for _, field := range [...]uint64{root.Epoch, root.Generation, supersededMs} {
		t = binary.LittleEndian.AppendUint64(t, field)
	}
	return append(t, root.Hash[:]...)
}

func (t rootTable) getRoot(ordinal int) (root wire.Root, supersededMs uint64) {
	record := t[ordinal*rootRecordBytes:][:rootRecordBytes]
	root.Epoch, root.Generation = binary.LittleEndian.Uint64(record), binary.LittleEndian.Uint64(record[8:])
	root.Hash = tree.Hash(record[24:])
	return root, binary.LittleEndian.Uint64(record[16:])
}
