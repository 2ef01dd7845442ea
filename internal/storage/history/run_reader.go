package history

import (
	"bytes"
	"fmt"
	"math"
	"sort"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// The locator of a value in a run is a stream ID above an offset, or searchLocator.
const (
	streamLocatorShift = 56
	// searchLocator is the primary value of the first run that has the key, from valueRef.runNumber toward the base.
	searchLocator = tree.Locator(streamCount) << streamLocatorShift
	// mergedOffset completes the locator of a value that a restart reads from a run. No segment has it.
	mergedOffset = math.MaxUint32
)

// fenceList holds the last key and the latest generation of each group of a run.
type fenceList struct {
	encoded []byte
	offsets []uint32 // of each length-prefixed key
}

func (l *fenceList) getKey(groupIndex int) []byte {
	decoder := entryDecoder{l.encoded, int(l.offsets[groupIndex])}
	return decoder.readBytes(decoder.readUvarint())
}

// getGeneration returns the group's latest version, as a distance from the run's start.
func (l *fenceList) getGeneration(groupIndex int) uint64 {
	decoder := entryDecoder{l.encoded, int(l.offsets[groupIndex])}
	decoder.readBytes(decoder.readUvarint())
	return decoder.readUvarint()
}

// runReader holds a reader's positions and buffers in one run.
type runReader struct {
	file    *runFile // nil while unused
	fences  *fenceList
	streams [streamCount]segment.StreamReader
	// scan belongs to the run's source. lookup finds values by key.
	scan, lookup runCursor
	soughtKey    []byte // the last key passed to lookup
	versions     []byte
}

// getRunReader returns the reader of view.runs[index].
func (r *reader) getRunReader(index int) *runReader {
	for len(r.runs) <= index {
		r.runs = append(r.runs, new(runReader))
	}
	run, file := r.runs[index], r.view.runs[index]
	if run.file != file {
		run.selectFile(file, &r.runUsage)
		r.hasUsedRuns = true
	}
	return run
}

// selectFile takes nil to drop the references to a file.
func (r *runReader) selectFile(file *runFile, usage *segment.StreamUsage) {
	r.file, r.fences, r.soughtKey = file, nil, r.soughtKey[:0]
	var handle *segment.File
	kind := baseRun
	if file != nil {
		handle, kind = file.File, file.Kind
	}
	for id := range r.streams {
		r.streams[id].Reset(handle, kind.getStreamFormat(uint8(id)), usage)
	}
	for _, cursor := range [...]*runCursor{&r.scan, &r.lookup} {
		cursor.run, cursor.groupIndex, cursor.isValid = r, -1, false
		cursor.keys.Reset(handle, kind.getStreamFormat(keyStream), usage)
	}
}

// loadFences must precede the use of a run's cursors.
func (r *reader) loadFences(run *runReader) error {
	if run.fences != nil {
		return nil
	}
	entry, err := r.readCachedOnce(cacheKey{runID: run.file.GetID()}, func() (cacheEntry, error) {
		fences := &fenceList{make([]byte, run.file.FenceBytes), make([]uint32, run.file.GroupCount)}
		if err := run.streams[fenceStream].ReadAt(0, fences.encoded); err != nil {
			return cacheEntry{}, err
		}
		decoder := entryDecoder{data: fences.encoded}
		for index := range fences.offsets {
			fences.offsets[index] = uint32(decoder.offset)
			decoder.readBytes(decoder.readUvarint())
			decoder.readUvarint()
		}
		if decoder.offset != len(decoder.data) {
			return cacheEntry{}, run.makeDecodeError("fences")
		}
		return cacheEntry{fences: fences}, nil
	})
	run.fences = entry.fences
	return err
}

func (r *runReader) makeDecodeError(part string) error {
	return fmt.Errorf("%w: %s: invalid %s", ErrCorrupt, r.file.GetPath(), part)
}

// runCursor iterates over the key entries of a run.
type runCursor struct {
	run        *runReader
	keys       segment.StreamReader
	groupIndex int // -1 before the first seek
	group      entryDecoder
	// minGeneration makes the cursor skip the groups whose versions all precede that distance from the run's start.
	// A diff from the end of a bulk load then reads one group for each later write, and not the whole run.
	minGeneration uint64

	// The current entry, if isValid. A base run has only last.
	isValid      bool
	key          []byte
	before, last keyState
	generation   uint64 // of last
	// The entry's ranges in three streams.
	primary, versions, earlier streamRange
}

type streamRange struct{ offset, length uint64 }

func (r *streamRange) advanceRange(length uint64) { r.offset, r.length = r.offset+r.length, length }

// findGroup returns the first group from the current one on that ends at or after key.
func (c *runCursor) findGroup(key []byte) int {
	fences, first := c.run.fences, c.groupIndex+1
	if c.groupIndex == len(fences.offsets) || c.groupIndex >= 0 && bytes.Compare(fences.getKey(c.groupIndex), key) >= 0 {
		return c.groupIndex
	}
	return first + sort.Search(len(fences.offsets)-first, func(index int) bool { return bytes.Compare(fences.getKey(first+index), key) >= 0 })
}

// skipOldGroups returns the first group from index on that reaches minGeneration.
func (c *runCursor) skipOldGroups(index int) int {
	for fences := c.run.fences; c.minGeneration > 0 && index < len(fences.offsets) && fences.getGeneration(index) < c.minGeneration; {
		index++
	}
	return index
}

// seekForward moves to the first entry at or after key, and never backward.
func (c *runCursor) seekForward(key []byte) error {
	if c.isValid && bytes.Compare(c.key, key) >= 0 || c.groupIndex == len(c.run.fences.offsets) {
		return nil
	}
	if index := c.findGroup(key); index != c.groupIndex {
		c.groupIndex, c.group = index-1, entryDecoder{}
	}
	for {
		if err := c.advanceEntry(); err != nil || !c.isValid || bytes.Compare(c.key, key) >= 0 {
			return err
		}
	}
}

func (c *runCursor) advanceEntry() error {
	c.isValid = false
	group, file := &c.group, c.run.file
	if !group.hasUnread() {
		c.groupIndex = c.skipOldGroups(c.groupIndex + 1)
		if c.groupIndex == len(c.run.fences.offsets) {
			return nil
		}
		block, err := c.keys.ReadBlock(uint64(c.groupIndex))
		if err != nil {
			return err
		}
		*group, c.key = entryDecoder{data: block}, c.key[:0]
		c.primary, c.versions, c.earlier = streamRange{offset: group.readUvarint()}, streamRange{offset: group.readUvarint()}, streamRange{offset: group.readUvarint()}
	}
	sharedLength := group.readUvarint()
	if sharedLength > uint64(len(c.key)) {
		return c.run.makeDecodeError("key entry")
	}
	c.key = append(c.key[:sharedLength], group.readBytes(group.readUvarint())...)
	group.readKeyState(&c.last)
	var versionBytes, earlierBytes uint64
	if file.Kind != baseRun {
		group.readKeyState(&c.before)
		field := group.readUvarint()
		c.generation = file.StartGeneration + field>>1
		if field&1 != 0 {
			versionBytes, earlierBytes = group.readUvarint(), group.readUvarint()
		}
	}
	if group.hasFailed() || versionBytes > file.PayloadBytes {
		return c.run.makeDecodeError("key entry")
	}
	c.primary.advanceRange(uint64(c.getPrimaryState().size))
	c.versions.advanceRange(versionBytes)
	c.earlier.advanceRange(earlierBytes)
	c.isValid = true
	return nil
}

func (c *runCursor) getPrimaryState() *keyState {
	if c.run.file.Kind == undoRun {
		return &c.before
	}
	return &c.last
}

// isInRun reports whether a run, and not a segment, stores value.
func (r *reader) isInRun(value valueRef) bool {
	number, _ := splitLocator(value.locator)
	return value.runNumber != 0 || number <= r.view.getMergedNumber()
}

// readStoredValue fills destination with key's value, wherever it is stored.
func (r *reader) readStoredValue(key []byte, value valueRef, destination []byte) error {
	if len(destination) == 0 || !r.isInRun(value) && r.copyFromMemory(value.locator, destination) {
		return nil
	}
	source, err := r.locateValue(key, value)
	if err != nil {
		return err
	}
	return source.Read(destination)
}

// locateValue returns where a file stores key's value.
func (r *reader) locateValue(key []byte, value valueRef) (segment.Location, error) {
	if !r.isInRun(value) {
		return r.locateRecord(value.locator)
	}
	if index, needsSearch := r.findSearchStart(value); needsSearch {
		return r.searchValue(index, key, value)
	}
	stream := &r.getRunReader(int(value.runNumber) - 1).streams[value.locator>>streamLocatorShift]
	return stream.Locate(uint64(value.locator) & (1<<streamLocatorShift - 1)), nil
}

// findSearchStart returns the run at which the search for a value in a run starts, unless its locator is an address.
func (r *reader) findSearchStart(value valueRef) (index int, needsSearch bool) {
	if value.runNumber == 0 {
		// A later segment or the tree refers to the value, so it was the key's last one in its run.
		number, _ := splitLocator(value.locator)
		return r.view.findLiveRunIndex(number), true
	}
	return int(value.runNumber) - 1, value.locator == searchLocator
}

// searchValue finds the primary value of the first run that has key, from the given one toward the base.
func (r *reader) searchValue(index int, key []byte, expected valueRef) (none segment.Location, _ error) {
	for baseIndex := r.view.getBaseIndex(); index >= 0; {
		run := r.getRunReader(index)
		if err := r.loadFences(run); err != nil {
			return none, err
		}
		cursor := &run.lookup
		if bytes.Compare(key, run.soughtKey) < 0 {
			cursor.groupIndex, cursor.isValid = -1, false
		}
		run.soughtKey = append(run.soughtKey[:0], key...)
		if err := cursor.seekForward(key); err != nil {
			return none, err
		}
		if cursor.isValid && bytes.Equal(cursor.key, key) {
			if actual := cursor.getPrimaryState(); actual.size != expected.size || actual.fingerprint != expected.fingerprint {
				return none, fmt.Errorf("%w: %s: expected a value of %d bytes with fingerprint %#x, actual %d and %#x",
					ErrCorrupt, run.file.GetPath(), expected.size, expected.fingerprint, actual.size, actual.fingerprint)
			}
			return run.streams[primaryStream].Locate(cursor.primary.offset), nil
		}
		switch {
		case index < baseIndex:
			index++
		case index > baseIndex:
			index--
		default:
			index = -1
		}
	}
	return none, fmt.Errorf("%w: no run has a value of %d bytes with fingerprint %#x", ErrCorrupt, expected.size, expected.fingerprint)
}

// readRoot returns one of the run's root records.
func (r *runReader) readRoot(ordinal int) (root wire.Root, supersededMs uint64, err error) {
	var record [rootRecordBytes]byte
	err = r.streams[rootStream].ReadAt(uint64(ordinal)*rootRecordBytes, record[:])
	root, supersededMs = rootTable(record[:]).getRoot(0)
	return root, supersededMs, err
}

// countRootsUpTo returns the number of the run's roots at or before position. Each probe may be a disk read, so
// two of every three interpolate by generation, and the third bisects.
func (r *runReader) countRootsUpTo(position wire.Position) (count int, err error) {
	end, lowGeneration, highGeneration := int(r.file.RootCount), r.file.StartGeneration, r.file.End.Root.Generation
	for step := 0; count < end; step++ {
		fraction := 0.5
		if step%3 < 2 && lowGeneration <= position.Generation && position.Generation < highGeneration {
			fraction = float64(position.Generation-lowGeneration) / float64(highGeneration-lowGeneration)
		}
		ordinal := min(count+int(fraction*float64(end-count)), end-1)
		root, _, err := r.readRoot(ordinal)
		if err != nil {
			return 0, err
		}
		if root.Compare(position) > 0 {
			end, highGeneration = ordinal, root.Generation
		} else {
			count, lowGeneration = ordinal+1, root.Generation
		}
	}
	return count, nil
}
