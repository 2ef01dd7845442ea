package history

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/byteprefix"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// The change index of a segment holds its change sets regrouped by key: each key once, with its
// state at the start of the segment and one version per change set that changed it. Any range of
// change sets is therefore one sorted, seekable sequence. Entries are packed into groups, and a
// fence per group gives its last key and its length.

const (
	indexGroupBytes = 2 << 10
	// maxSkippedEntries bounds the search for a change, which every page of a diff would repeat.
	maxSkippedEntries = 64
)

// appendValueRef encodes the locator relative to the segment with the given number.
func appendValueRef(buffer []byte, value valueRef, number uint32) []byte {
	if !value.isPresent() {
		return append(buffer, 0)
	}
	valueNumber, offset := splitLocator(value.locator)
	buffer = binary.AppendUvarint(buffer, uint64(number-valueNumber)+1)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(offset)), uint64(value.size))
	return binary.LittleEndian.AppendUint16(buffer, value.fingerprint)
}

func (d *entryDecoder) readValueRef(value *valueRef, number uint32) {
	distance := d.readUvarint()
	if distance == 0 {
		*value = valueRef{}
		return
	}
	offset, size := d.readUvarint(), d.readUvarint()
	if distance > uint64(number) || offset > math.MaxUint32 || size > wire.MaxValueBytes || d.offset+2 > len(d.data) {
		d.markFailed()
		return
	}
	*value = valueRef{makeLocator(number+1-uint32(distance), int(offset)), uint32(size), binary.LittleEndian.Uint16(d.data[d.offset:]), 0}
	d.offset += 2
}

func appendVersion(buffer []byte, v *version, number uint32) []byte {
	return appendValueRef(append(binary.AppendUvarint(buffer, uint64(v.ordinal)), v.depth), v.value, number)
}

func (d *entryDecoder) readVersion(v *version, number uint32) {
	v.ordinal = uint32(d.readUvarint())
	if !d.hasUnread() {
		d.markFailed()
		return
	}
	v.depth = d.data[d.offset]
	d.offset++
	d.readValueRef(&v.value, number)
}

// encodeChangeIndex passes each group to writeGroup, and returns the fences.
func encodeChangeIndex(groups *keyGroups, number uint32, writeGroup func([]byte)) (fences []byte) {
	var buffer, earlierVersions, previousKey []byte
	order := groups.keys.sortIndexes()
	for position, index := range order {
		key, group := groups.keys.getKey(index), &groups.groups[index]
		sharedLength := byteprefix.CountShared(key, previousKey)
		earlierVersions = earlierVersions[:0]
		for versionIndex := group.first; versionIndex != group.last; versionIndex = groups.versions[versionIndex].next {
			earlierVersions = appendVersion(earlierVersions, &groups.versions[versionIndex], number)
		}
		buffer = wire.AppendBytes(binary.AppendUvarint(buffer, uint64(sharedLength)), key[sharedLength:])
		buffer = appendVersion(appendValueRef(buffer, group.before, number), &groups.versions[group.last], number)
		buffer, previousKey = wire.AppendBytes(buffer, earlierVersions), key
		if len(buffer) >= indexGroupBytes || position == len(order)-1 {
			writeGroup(buffer)
			fences = binary.AppendUvarint(wire.AppendBytes(fences, key), uint64(len(buffer)))
			buffer, previousKey = buffer[:0], nil
		}
	}
	return fences
}

// indexSource yields the composition of the change sets with ordinals in [start, end) of one segment.
type indexSource struct {
	readRecord func(tree.Locator, []byte) error
	// prefetchRecord, unless nil, starts a read.
	prefetchRecord func(address uint64)
	// prefetchValue, unless nil, receives each last version well before the merge reaches it.
	prefetchValue func(address uint64, byteCount int)
	number        uint32
	start, end    uint32
	keyRange      tree.Range
	isInRange     bool // a key has reached the start of keyRange

	fences    wire.Decoder // of the unread groups
	unread    extent       // the unread groups
	buffer    []byte
	group     entryDecoder // the unread entries of the current group
	lastKey   []byte       // of the current group
	skipCount *int         // incremented for each entry that is decoded and not yielded

	// The decoded entry, if hasEntry. It outlives a range that ends before its key.
	hasEntry        bool
	key             []byte
	before          valueRef
	lastVersion     version
	earlierVersions []byte
}

func (s *indexSource) seek(keyRange tree.Range) {
	s.keyRange, s.isInRange = keyRange, false
	if bytes.Compare(s.lastKey, keyRange.Start) < 0 {
		s.group, s.hasEntry = entryDecoder{}, false
		s.skipGroups()
		if s.prefetchRecord != nil && s.fences.Len() > 0 {
			s.prefetchRecord(uint64(makeLocator(s.number, int(s.unread.Offset))))
		}
	}
}

// skipGroups consumes the fences of the groups that end before the range. It stops at an invalid one.
func (s *indexSource) skipGroups() {
	for s.fences.Len() > 0 {
		fences := s.fences
		lastKey, length := fences.ReadBytes(), fences.ReadUvarint()
		if length == 0 || length > uint64(s.unread.Length) || bytes.Compare(lastKey, s.keyRange.Start) >= 0 {
			return
		}
		s.fences, s.unread = fences, extent{s.unread.Offset + uint32(length), s.unread.Length - uint32(length)}
	}
}

func (s *indexSource) next(current *change) (bool, error) {
	for skippedCount := 0; ; skippedCount++ {
		if !s.hasEntry {
			if found, err := s.decodeEntry(); !found {
				return false, err
			}
		}
		if isPastEnd(s.key, s.keyRange.End) {
			return false, nil
		}
		s.hasEntry = false
		s.isInRange = s.isInRange || bytes.Compare(s.key, s.keyRange.Start) >= 0
		if s.isInRange && s.lastVersion.ordinal >= s.start {
			if found, err := s.selectVersions(current); found || err != nil {
				return found, err
			}
		}
		if s.isInRange && skippedCount >= maxSkippedEntries {
			*current = change{key: s.key, isPlaceholder: true}
			return true, nil
		}
		*s.skipCount++
	}
}

func (s *indexSource) decodeEntry() (found bool, err error) {
	if !s.group.hasUnread() {
		if found, err := s.loadGroup(); !found {
			return false, err
		}
	}
	sharedLength := s.group.readUvarint()
	if sharedLength > uint64(len(s.key)) {
		return false, s.makeDecodeError()
	}
	group := &s.group
	s.key = append(s.key[:sharedLength], group.readBytes(group.readUvarint())...)
	group.readValueRef(&s.before, s.number)
	group.readVersion(&s.lastVersion, s.number)
	s.earlierVersions = group.readBytes(group.readUvarint())
	if group.hasFailed() {
		return false, s.makeDecodeError()
	}
	if value := &s.lastVersion.value; s.prefetchValue != nil {
		s.prefetchValue(uint64(value.locator), int(value.size))
	}
	s.hasEntry = true
	return true, nil
}

// loadGroup reads the first unread group that has a key at or after the start of the range.
func (s *indexSource) loadGroup() (found bool, err error) {
	s.skipGroups()
	if s.fences.Len() == 0 {
		return false, nil
	}
	lastKey, length := s.fences.ReadBytes(), s.fences.ReadUvarint()
	if length == 0 || length > uint64(s.unread.Length) {
		return false, s.makeDecodeError()
	}
	locator := makeLocator(s.number, int(s.unread.Offset))
	s.unread = extent{s.unread.Offset + uint32(length), s.unread.Length - uint32(length)}
	s.buffer = slices.Grow(s.buffer[:0], int(length))[:length]
	if err := s.readRecord(locator, s.buffer); err != nil {
		return false, err
	}
	s.group, s.lastKey, s.key = entryDecoder{data: s.buffer}, lastKey, s.key[:0]
	return true, nil
}

// selectVersions reports whether a change set in [start, end) changed the decoded entry's key.
func (s *indexSource) selectVersions(current *change) (found bool, err error) {
	*current = change{key: s.key, transition: transition{before: s.before}}
	if s.start > 0 || s.lastVersion.ordinal >= s.end {
		decoder := entryDecoder{data: s.earlierVersions}
		for earlier := (version{}); decoder.hasUnread(); {
			decoder.readVersion(&earlier, s.number)
			if earlier.ordinal >= s.end {
				break
			}
			if earlier.ordinal < s.start {
				current.before = earlier.value
			} else {
				current.after, current.depth, found = earlier.value, earlier.depth, true
			}
		}
		if decoder.hasFailed() {
			return false, s.makeDecodeError()
		}
	}
	if s.lastVersion.ordinal < s.end {
		current.after, current.depth, found = s.lastVersion.value, s.lastVersion.depth, true
	}
	return found, nil
}

func (s *indexSource) makeDecodeError() error {
	return fmt.Errorf("%w: segment %d: invalid change index before offset %d", ErrCorrupt, s.number, s.unread.Offset)
}
