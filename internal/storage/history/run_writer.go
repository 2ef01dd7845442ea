package history

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/byteprefix"
	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/base/symbolcode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// A read needs all fences of a run in memory, and each is a whole key, so longer keys get larger groups. The last
// entry of a group may exceed maxGroupBytes, and must still fit in the block.
const (
	groupBytesPerFenceByte = 32
	maxGroupBytes          = segment.MaxStreamBlockBytes - 2*wire.MaxKeyBytes
)

// runWriter writes one run. It ends with commit or with output.discard.
type runWriter struct {
	output      *pendingFile
	description runMetadata
	streams     [streamCount]*segment.Stream
	groupBytes  int
	// groupGeneration is the latest version in group, as a distance from the run's start.
	groupGeneration uint64

	group, previousKey, buffer []byte
}

func (s *Store) createRunWriter(description runMetadata, table *symbolcode.Table, category vfs.DiskWriteCategory) (*runWriter, error) {
	description.Version = runFormatVersion
	output, err := s.createPendingFile(description.getFileName(), category)
	if err != nil {
		return nil, err
	}
	output.writer.SetSymbolTable(table)
	w := &runWriter{output: output, description: description, groupBytes: description.Kind.getStreamFormat(keyStream).BlockBytes}
	for id := uint8(keyStream); id < streamCount; id++ {
		w.streams[id] = output.writer.AddStream(description.Kind.getStreamFormat(id))
	}
	return w, nil
}

func (w *runWriter) addRoot(root wire.Root, supersededMs uint64) {
	w.buffer = rootTable(w.buffer[:0]).appendRoot(root, supersededMs)
	w.streams[rootStream].Append(w.buffer)
	w.streams[hashPrefixStream].Append(root.Hash[:hashPrefixBytes])
	w.description.RootCount++
}

// addKey appends a key that follows the previous one, and copies the values that this kind of run
// stores from r. states is the state before and at least one version, or for a base run one state.
func (w *runWriter) addKey(r *reader, key []byte, states []keyVersion) error {
	if err := w.addEntry(r, key, states); err != nil {
		return err
	}
	if w.description.Kind == undoRun {
		return w.copyValue(r, key, states[0].value, primaryStream)
	}
	return w.copyValue(r, key, states[len(states)-1].value, primaryStream)
}

// addEntry is addKey without the primary value. It uses r only for versions before the last.
func (w *runWriter) addEntry(r *reader, key []byte, states []keyVersion) error {
	if invariants.Enabled {
		w.assertOrder(key, states)
	}
	if len(w.group) == 0 {
		for _, id := range [...]int{primaryStream, versionStream, earlierStream} {
			w.group = binary.AppendUvarint(w.group, w.streams[id].Len())
		}
	}
	sharedLength, last := byteprefix.CountShared(key, w.previousKey), &states[len(states)-1]
	w.group = appendKeyState(wire.AppendBytes(binary.AppendUvarint(w.group, uint64(sharedLength)), key[sharedLength:]), last)
	w.previousKey = append(w.previousKey[:0], key...)
	if w.description.Kind != baseRun {
		if err := w.addVersions(r, key, states); err != nil {
			return err
		}
	}
	if len(w.group) >= max(w.groupBytes, min(groupBytesPerFenceByte*len(key), maxGroupBytes)) {
		w.finishGroup()
	}
	return nil
}

func (w *runWriter) assertOrder(key []byte, states []keyVersion) {
	invariants.Assertf(bytes.Compare(w.previousKey, key) < 0, "run %s: expected a key after %q, actual %q", w.output.path, w.previousKey, key)
	previous, end := w.description.StartGeneration, w.description.End.Root.Generation
	for _, version := range states[1:] {
		invariants.Assertf(previous < version.generation && version.generation <= end,
			"run %s: expected a generation after %d and up to %d, actual %d", w.output.path, previous, end, version.generation)
		previous = version.generation
	}
}

func (w *runWriter) addVersions(r *reader, key []byte, states []keyVersion) error {
	generation := w.description.StartGeneration
	field := (states[len(states)-1].generation - generation) << 1
	w.group, w.groupGeneration = appendKeyState(w.group, &states[0]), max(w.groupGeneration, field>>1)
	if len(states) == 2 {
		w.group = binary.AppendUvarint(w.group, field)
		return nil
	}
	versions, earlier := w.streams[versionStream], w.streams[earlierStream]
	versionsStart, earlierStart := versions.Len(), earlier.Len()
	for index := 1; index < len(states)-1; index++ {
		version := &states[index]
		w.buffer = appendKeyState(binary.AppendUvarint(w.buffer[:0], version.generation-generation), version)
		versions.Append(w.buffer)
		generation = version.generation
		if err := w.copyValue(r, key, version.value, earlierStream); err != nil {
			return err
		}
	}
	w.group = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(w.group, field|1), versions.Len()-versionsStart), earlier.Len()-earlierStart)
	return nil
}

func (w *runWriter) copyValue(r *reader, key []byte, value valueRef, streamID int) error {
	if value.size == 0 {
		return nil
	}
	// One key may have gigabytes of versions, and a merge checks its progress only between keys.
	if r.store.isClosed.Load() {
		return ErrClosed
	}
	source, err := r.locateValue(key, value)
	if err != nil {
		return err
	}
	return w.streams[streamID].AppendCopy(source, int(value.size))
}

func (w *runWriter) finishGroup() {
	w.streams[keyStream].AppendBlock(w.group)
	w.streams[fenceStream].Append(binary.AppendUvarint(wire.AppendBytes(w.group[:0], w.previousKey), w.groupGeneration))
	w.group, w.previousKey, w.groupGeneration = w.group[:0], w.previousKey[:0], 0
	w.description.GroupCount++
}

// commit makes the run durable under its final name, or removes it.
func (w *runWriter) commit() (*runFile, error) {
	if len(w.group) > 0 {
		w.finishGroup()
	}
	w.description.FenceBytes = w.streams[fenceStream].Len()
	for _, stream := range w.streams[keyStream:] {
		w.description.PayloadBytes += stream.Len()
	}
	file, fileBytes, err := w.output.commit(encodeFixedMetadata(&w.description))
	if err != nil {
		return nil, err
	}
	return &runFile{file, w.description, fileBytes}, nil
}
