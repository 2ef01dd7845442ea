package history

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// Replicas flush at different log indexes, so none can supply the state of another's flush. A file therefore stores
// its state twice, in blocks that hold nothing else. The metadata names the first. The copy starts at the next block
// and ends with a checksum, which tells it from the sections that follow the state in a file of an earlier release.

func alignToBlock(offset int) int {
	return (offset + segment.BlockBytes - 1) / segment.BlockBytes * segment.BlockBytes
}

// writeState writes state and its copy after offset in the last segment of description, and returns their end.
func writeState(writer *segment.Writer, description *metadata, offset int, state []byte) (endOffset int) {
	offset = alignToBlock(offset)
	number, copyOffset := description.End.Number, alignToBlock(offset+len(state))
	description.State = extent{uint32(offset), uint32(len(state))}
	description.PayloadBytes += uint64(len(state))
	if len(state) == 0 {
		return offset
	}
	writer.WriteAt(uint64(makeLocator(number, offset)), state)
	writer.WriteAt(uint64(makeLocator(number, copyOffset)), state)
	writer.WriteAt(uint64(makeLocator(number, copyOffset+len(state))), binary.LittleEndian.AppendUint32(nil, crc32.Checksum(state, castagnoliTable)))
	return copyOffset + len(state) + crc32.Size
}

// readState returns the state of the last durable flush, or nil.
func (r *reader) readState() ([]byte, error) {
	if len(r.view.files) == 0 {
		return nil, nil
	}
	return r.readFileState(r.view.files[len(r.view.files)-1])
}

// readFileState leaves it to the scrub to report damage that the copy has covered.
func (r *reader) readFileState(file *segmentFile) ([]byte, error) {
	state, err := r.readExtent(file, file.State)
	if !errors.Is(err, ErrCorrupt) {
		return state, err
	}
	length := file.State.Length
	stored, copyErr := r.readExtent(file, extent{uint32(alignToBlock(int(file.State.Offset + length))), length + crc32.Size})
	if copyErr != nil || crc32.Checksum(stored[:length], castagnoliTable) != binary.LittleEndian.Uint32(stored[length:]) {
		return nil, err
	}
	return stored[:length], nil
}
