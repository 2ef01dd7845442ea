package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

const (
	// entryOverheadBytes is an upper bound on an entry's protobuf size without its data.
	entryOverheadBytes = 30
	// indexLimit keeps index arithmetic from overflowing.
	indexLimit uint64 = 1 << 62
)

// entryLocation is the pointer-free index element of one entry.
type entryLocation struct {
	term      uint64
	position  int64 // log position of the entry's data
	length    uint32
	checksum  uint32
	entryType raftpb.EntryType
}

// Group is the readable state of one Raft group, including changes that are not
// durable yet. It has the methods of raft.Storage except InitialState and
// Snapshot, so embedding it and adding those two yields a raft.Storage. It is
// safe for concurrent use.
type Group struct {
	log *Log
	id  GroupID

	// Writers of groupState hold Log.mutex and then mutex; readers hold either.
	mutex sync.Mutex
	// version increases with every change to the entries, except an append at the end.
	version uint64
	groupState
}

type groupState struct {
	exists             bool
	term, vote, commit uint64
	metadata           []byte

	// baseIndex and baseTerm belong to the entry before the first.
	baseIndex, baseTerm uint64
	// missingCount entries after baseIndex were in deleted files. It is nonzero
	// only during recovery, until a later record discards or rewrites them.
	missingCount uint64
	// locations describes the remaining entries; positions increase.
	locations []entryLocation
	// cached is a suffix of the entries that includes all that are not durable.
	cached []*raftpb.Entry
	// liveBytes is the sum of getSize over locations.
	liveBytes int64
}

func (location *entryLocation) getSize() int64 { return int64(location.length) + entryOverheadBytes }

// GetHardState returns a copy of the hard state, all zero if none was set.
func (group *Group) GetHardState() *raftpb.HardState {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	return &raftpb.HardState{Term: new(group.term), Vote: new(group.vote), Commit: new(group.commit)}
}

// PrefetchAppend announces that a batch will append to the group.
func (group *Group) PrefetchAppend() {
	prefetch.Append(&group.locations, 1)
	prefetch.Append(&group.cached, 1)
}

// GetMetadata returns the metadata, which the caller must not modify.
func (group *Group) GetMetadata() []byte {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	return group.metadata
}

// GetSizeBytes returns the approximate size of the group's entries.
func (group *Group) GetSizeBytes() int64 {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	return group.liveBytes
}

// FirstIndex implements raft.Storage. It never fails.
func (group *Group) FirstIndex() (uint64, error) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	return group.baseIndex + 1, nil
}

// LastIndex implements raft.Storage. It never fails.
func (group *Group) LastIndex() (uint64, error) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	return group.getLastIndex(), nil
}

// Term implements raft.Storage, without I/O.
func (group *Group) Term(index uint64) (uint64, error) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	switch {
	case index < group.baseIndex:
		return 0, raft.ErrCompacted
	case index == group.baseIndex:
		return group.baseTerm, nil
	case index > group.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return group.locations[index-group.baseIndex-1].term, nil
}

// Entries implements raft.Storage. Entries outside the cache are read from disk
// and verified. A failed read also fails the log; the error of a checksum
// mismatch wraps ErrDamaged.
func (group *Group) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	group.mutex.Lock()
	entries, uncached, err := group.selectEntries(low, high, maxBytes)
	group.mutex.Unlock()
	if len(uncached) == 0 {
		return entries, err
	}
	return group.readEntries(low, high, maxBytes)
}

// IsEvicted reports whether the log has the entry at index on disk only.
func (group *Group) IsEvicted(index uint64) bool {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	return index > group.baseIndex && index+uint64(len(group.cached)) <= group.getLastIndex()
}

func (group *Group) readEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	log := group.log
	log.readMutex.RLock()
	defer log.readMutex.RUnlock()

	log.mutex.Lock()
	entries, uncached, err := group.selectEntries(low, high, maxBytes)
	uncached = slices.Clone(uncached)
	files := slices.Clone(log.files)
	log.stats.DiskReadCount += uint64(len(uncached))
	log.mutex.Unlock()
	if len(files) == 0 {
		return nil, ErrClosed
	}

	for i, location := range uncached {
		index := low + uint64(i)
		data, err := readEntryData(files, location)
		if err != nil {
			err = errors.Join(err, log.removeIndex(findFile(files, location.position).number))
			return nil, log.recordFailure(fmt.Errorf("group %d, entry %d: %w", group.id, index, err))
		}
		entries[i] = &raftpb.Entry{Term: new(location.term), Index: new(index), Type: new(location.entryType), Data: data}
	}
	return entries, err
}

// selectEntries returns the requested entries, of which the first len(uncached)
// are nil. uncached aliases the index, so it is valid only under the lock.
func (state *groupState) selectEntries(low, high, maxBytes uint64) (entries []*raftpb.Entry, uncached []entryLocation, err error) {
	if low <= state.baseIndex {
		return nil, nil, raft.ErrCompacted
	}
	if low > high || high > state.getLastIndex()+1 {
		return nil, nil, raft.ErrUnavailable
	}
	start, end := int(low-state.baseIndex-1), int(high-state.baseIndex-1)
	var totalBytes uint64
	for i := start; i < end; i++ {
		totalBytes += uint64(state.locations[i].getSize())
		if totalBytes > maxBytes && i > start {
			end = i
		}
	}
	entries = make([]*raftpb.Entry, end-start)
	cacheStart := len(state.locations) - len(state.cached)
	split := min(max(cacheStart, start), end)
	if split < end {
		copy(entries[split-start:], state.cached[split-cacheStart:])
	}
	return entries, state.locations[start:split], nil
}

func (state *groupState) getLastIndex() uint64 {
	return state.baseIndex + state.missingCount + uint64(len(state.locations))
}

// applyRecord applies a change whose data is at dataPosition. It fills in the
// term of a new truncation record, which recovery needs if the entry is missing.
// Once the log is open, the caller holds Log.mutex and Group.mutex.
func (group *Group) applyRecord(change *record, dataPosition int64) error {
	existed := group.exists
	group.exists = true
	switch change.kind {
	case kindHardState:
		group.term, group.vote, group.commit = change.term, change.extra, change.index
		return nil
	case kindMetadata:
		group.metadata = change.data
		return nil
	}

	if change.index >= indexLimit || change.extra >= indexLimit {
		return fmt.Errorf("expected values below %d, actual index %d and extra field %d", indexLimit, change.index, change.extra)
	}
	if change.kind != kindEntry || change.index <= group.getLastIndex() {
		group.version++
	}
	switch change.kind {
	case kindEntry:
		return group.appendEntry(change, dataPosition)
	case kindTruncate:
		return group.truncatePrefix(change)
	case kindReset:
		group.baseIndex, group.baseTerm = change.index, change.term
		group.missingCount, group.locations, group.cached, group.liveBytes = 0, nil, nil, 0
	case kindRemove:
		group.groupState = groupState{}
	case kindBounds:
		if !existed {
			group.baseIndex, group.baseTerm, group.missingCount = change.index, change.term, change.extra
		} else if change.index != group.baseIndex || change.index+change.extra != group.getLastIndex() {
			return fmt.Errorf("expected entries (%d, %d], actual (%d, %d]",
				change.index, change.index+change.extra, group.baseIndex, group.getLastIndex())
		}
	}
	return nil
}

func (state *groupState) appendEntry(change *record, dataPosition int64) error {
	if change.index <= state.baseIndex || change.index-1 > state.getLastIndex() {
		return fmt.Errorf("entry index %d is outside [%d, %d]", change.index, state.baseIndex+1, state.getLastIndex()+1)
	}
	keptCount := change.index - state.baseIndex - 1
	state.missingCount = min(state.missingCount, keptCount)
	if discarded := state.locations[keptCount-state.missingCount:]; len(discarded) > 0 {
		state.subtractSizes(discarded)
		state.locations = state.locations[:len(state.locations)-len(discarded)]
		state.cached = slices.Delete(state.cached, max(0, len(state.cached)-len(discarded)), len(state.cached))
	}
	location := entryLocation{
		term: change.term, position: dataPosition, length: change.dataBytes,
		checksum: change.dataChecksum, entryType: raftpb.EntryType(change.extra),
	}
	state.locations = append(state.locations, location)
	state.liveBytes += location.getSize()
	if change.entry != nil {
		state.cached = append(state.cached, change.entry)
	}
	return nil
}

func (state *groupState) truncatePrefix(change *record) error {
	if change.index <= state.baseIndex {
		return nil
	}
	if change.index > state.getLastIndex() {
		return fmt.Errorf("truncation index %d exceeds last index %d", change.index, state.getLastIndex())
	}
	count := change.index - state.baseIndex
	missingCount := min(count, state.missingCount)
	if discarded := state.locations[:count-missingCount]; len(discarded) > 0 {
		change.term = discarded[len(discarded)-1].term
		state.subtractSizes(discarded)
		state.locations = dropPrefix(state.locations, len(discarded))
		state.cached = dropPrefix(state.cached, max(0, len(state.cached)-len(state.locations)))
	}
	state.missingCount -= missingCount
	state.baseIndex, state.baseTerm = change.index, change.term
	return nil
}

func (state *groupState) subtractSizes(locations []entryLocation) {
	for i := range locations {
		state.liveBytes -= locations[i].getSize()
	}
}

// evictEntries removes the entries located before position from the cache. The
// caller holds Log.mutex.
func (group *Group) evictEntries(position int64) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	locations := group.locations[len(group.locations)-len(group.cached):]
	group.cached = dropPrefix(group.cached, countLocationsBefore(locations, position))
}

func countLocationsBefore(locations []entryLocation, position int64) int {
	count, _ := slices.BinarySearchFunc(locations, position, func(location entryLocation, position int64) int {
		return cmp.Compare(location.position, position)
	})
	return count
}

// dropPrefix removes the first count elements and releases what they reference.
func dropPrefix[Element any](elements []Element, count int) []Element {
	if count == len(elements) {
		return nil
	}
	clear(elements[:count])
	return elements[count:]
}
