package history

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// A run holds the history of consecutive segments in key order. For each key it has the state at its
// start and every version, and it stores each value that no other run stores:
//
//	undo runs                     base run               forward runs          segments
//	state before and versions     every key's state      all versions;
//	except the last               at its end             not the state before
//
// So the value that a run lacks is the primary value of the nearest run toward the base that has the key.
//
// A base merge turns the base and the oldest forward runs into a new base and one undo run. Superseded
// values therefore end up in files that expiry deletes whole, and a snapshot reads little besides the
// live values. Rejected: tiers of forward runs alone, where a snapshot decompresses most of a day; and
// retained checkpoints, which cost more than the values.
type runKind uint8

const (
	undoRun runKind = iota
	baseRun
	forwardRun
)

var runKindNames = [...]string{undoRun: "undo", baseRun: "base", forwardRun: "forward"}

// The streams of a run. Their IDs are part of the format.
const (
	keyStream        = iota + 1 // one block per group of entries
	fenceStream                 // the last key and the latest generation of each group
	primaryStream               // per key: the last value, or in an undo run the value before
	versionStream               // per key: the versions before the last
	earlierStream               // the values of those versions
	rootStream                  // root records, as in a segment
	hashPrefixStream            // as in a segment
	streamCount
)

// getStreamFormat selects small blocks for the streams that point reads use, and the best compression for
// those that are written once and kept for the retention period.
func (k runKind) getStreamFormat(id uint8) segment.StreamFormat {
	format := segment.StreamFormat{ID: id, BlockBytes: 4 << 10, HasValues: id == primaryStream || id == earlierStream}
	switch {
	case id == rootStream:
	case id == earlierStream || id == versionStream || k == undoRun && id == primaryStream:
		format.BlockBytes, format.IsArchival = 32<<10, k == undoRun
	case k == undoRun:
		format.BlockBytes = 16 << 10
	case id == keyStream:
		format.BlockBytes = 1 << 10
	}
	return format
}

// runMetadata describes a run. Its fields are exported for encoding/binary, and their order is part of the format.
type runMetadata struct {
	Version     uint32
	FirstNumber uint32
	Generation  uint32 // of the file: higher than that of its inputs
	Kind        runKind
	Level       uint8 // the number of merges of runs of the same kind behind it, or omittedLevel
	// IsExpired marks an undo run that starts at segment 1 and has only the roots of HoldCount holds. After an erasure,
	// one of those may stand for the roots that had not expired.
	IsExpired bool
	HoldCount uint32
	// StartGeneration is that of the root at the start. Versions store their distance from it.
	StartGeneration uint64
	End             boundary

	RootCount, GroupCount, FenceBytes uint64
	PayloadBytes                      uint64 // before compression
}

// omittedLevel marks a first undo run that stands for history that a transfer has omitted, and that may not have
// expired. No merge compares the level of that run.
const omittedLevel = math.MaxUint8

// runMetadataBytes differs from metadataBytes, which tells the two kinds of file apart.
var runMetadataBytes = binary.Size(runMetadata{})

func (m *runMetadata) getFileName() string {
	return fmt.Sprintf("%010d-%010d-%d.%s%s", m.FirstNumber, m.End.Number, m.Generation, runKindNames[m.Kind], runSuffix)
}

func decodeRunMetadata(encoded []byte) (m runMetadata, err error) {
	if err := decodeFixedMetadata(encoded, &m); err != nil {
		return m, err
	}
	if m.Version != runFormatVersion || m.Kind > forwardRun || m.FirstNumber == 0 || m.FirstNumber > m.End.Number ||
		m.FenceBytes > m.PayloadBytes || m.GroupCount > m.FenceBytes {
		return m, fmt.Errorf("%w: inconsistent run metadata %+v", ErrCorrupt, m)
	}
	return m, nil
}

// runFile is a durable run of a store.
type runFile struct {
	*segment.File
	runMetadata
	fileBytes int64
}

// keyState is a key's state without the address of its value.
type keyState struct {
	size        uint32
	fingerprint uint16
	depth       uint8
	isPresent   bool
}

const (
	statePresentFlag = 1 << iota
	stateDepthFlag
	stateFlagBits = iota
)

func appendKeyState(buffer []byte, state *keyVersion) []byte {
	header := uint64(0)
	if state.value.isPresent() {
		header = uint64(state.value.size)<<stateFlagBits | statePresentFlag
	}
	if state.depth != 0 {
		header |= stateDepthFlag
	}
	buffer = binary.AppendUvarint(buffer, header)
	if state.value.isPresent() {
		buffer = binary.LittleEndian.AppendUint16(buffer, state.value.fingerprint)
	}
	if state.depth != 0 {
		buffer = append(buffer, state.depth)
	}
	return buffer
}

// entryDecoder reads the fields of key entries and versions. A long diff decodes ten entries for each
// key that it delivers, so it checks for failure once per entry and not per field, unlike wire.Decoder.
type entryDecoder struct {
	data []byte
	// offset exceeds len(data) after a failure, and reads then return zero.
	offset int
}

func (d *entryDecoder) hasFailed() bool { return d.offset > len(d.data) }
func (d *entryDecoder) hasUnread() bool { return d.offset < len(d.data) }
func (d *entryDecoder) markFailed()     { d.offset = len(d.data) + 1 }

func (d *entryDecoder) readUvarint() (value uint64) {
	data, offset := d.data, d.offset
	for shift := uint(0); uint(offset) < uint(len(data)) && shift < 64; shift += 7 {
		next := data[offset]
		offset++
		value |= uint64(next&0x7f) << (shift & 63)
		if next < 0x80 {
			d.offset = offset
			return value
		}
	}
	d.offset = len(data) + 1
	return 0
}

func (d *entryDecoder) readBytes(length uint64) []byte {
	if d.hasFailed() || length > uint64(len(d.data)-d.offset) {
		d.markFailed()
		return nil
	}
	d.offset += int(length)
	return d.data[d.offset-int(length) : d.offset]
}

func (d *entryDecoder) readKeyState(state *keyState) {
	header := d.readUvarint()
	*state = keyState{size: uint32(header >> stateFlagBits), isPresent: header&statePresentFlag != 0}
	length := 2*int(header&statePresentFlag) + int(header&stateDepthFlag)/stateDepthFlag
	if d.offset+length > len(d.data) || header>>stateFlagBits > wire.MaxValueBytes {
		d.markFailed()
		return
	}
	if state.isPresent {
		state.fingerprint = binary.LittleEndian.Uint16(d.data[d.offset:])
	}
	d.offset += length
	if header&stateDepthFlag != 0 {
		state.depth = d.data[d.offset-1]
	}
}
