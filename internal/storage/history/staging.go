package history

import (
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// maxPooledStagingBytes bounds the keys and values of a staging area that is reused.
	maxPooledStagingBytes = 4 << 20
	// maxLockedLookups bounds the lookups for which Prepare holds the mutex at once.
	maxLockedLookups = 128
	// maxExpectedKeyCount bounds the keys for which a staging area is sized in advance.
	maxExpectedKeyCount = 4096
	// Publish prefetches up to maxPrefetchedValueBytes of a value, prefetchDistance writes before it copies it.
	maxPrefetchedValueBytes, prefetchDistance = 512, 6
)

// stagingArea holds the keys prepared since the last publish, and the last write to each. A store
// takes one from a pool for each publish interval, so an idle store holds none.
type stagingArea struct {
	keys         keyTable
	writes       []pendingWrite // by key index
	values       []byte
	stagedCount  int // the staged writes that leave a version
	minimumDepth uint8

	edits []tree.Edit // used by Publish
}

var stagingPool = sync.Pool{New: func() any { return new(stagingArea) }}

// pendingWrite is the state of one prepared key.
type pendingWrite struct {
	before      valueRef   // as published
	after       tree.Value // as published unless isStaged, and then without a Locator
	path        tree.Path
	valueOffset int
	valueSpace  uint32 // the bytes reserved at valueOffset
	isAbsent    bool
	isStaged    bool
}

func (a *stagingArea) getValue(write *pendingWrite) []byte {
	return a.values[write.valueOffset:][:write.after.Size]
}

// prefetchSpace prefetches the memory that staging writes will append to.
func (a *stagingArea) prefetchSpace(writes []Write) {
	keyBytes, valueBytes := 0, 0
	for index := range writes {
		keyBytes, valueBytes = keyBytes+len(writes[index].Key), valueBytes+min(len(writes[index].Value), maxPrefetchedValueBytes)
	}
	prefetchSpare(a.keys.ends, len(writes))
	prefetchSpare(a.keys.keys, keyBytes)
	prefetchSpare(a.writes, len(writes))
	prefetchSpare(a.values, valueBytes)
}

// prefetchSpare prefetches up to count elements of the unused capacity of slice.
func prefetchSpare[T any](slice []T, count int) {
	prefetch.ReadSlice(slice[len(slice):min(len(slice)+count, cap(slice))])
}

func (a *stagingArea) prefetchWrite(index int32) {
	if write := &a.writes[index]; write.isStaged {
		prefetch.ReadSlice(a.keys.getKey(index))
		prefetch.ReadSlice(a.values[write.valueOffset:][:min(write.after.Size, maxPrefetchedValueBytes)])
	}
}

// getStagedCount requires s.mutex.
func (s *Store) getStagedCount() int {
	if s.staging == nil {
		return 0
	}
	return s.staging.stagedCount
}

// releaseStaging requires s.mutex.
func (s *Store) releaseStaging() {
	area := s.staging
	s.staging = nil
	if area == nil || cap(area.values)+cap(area.keys.keys) > maxPooledStagingBytes {
		return
	}
	area.keys.reset()
	area.writes, area.values, area.stagedCount, area.minimumDepth = area.writes[:0], area.values[:0], 0, 0
	stagingPool.Put(area)
}

// Write is a put or a delete that Prepare makes ready for Stage.
type Write struct {
	Key, Value []byte
	IsDelete   bool

	valueHash tree.Hash
	keyIndex  int32
}

// preparer holds the temporary state of one Prepare.
type preparer struct {
	hasher    tree.ValueHasher
	lookups   []tree.Lookup
	keyHashes [maxLockedLookups]uint32
}

var preparerPool = sync.Pool{New: func() any { return new(preparer) }}

// Prepare hashes the values of writes and looks up their keys, which is much faster in a batch. It
// changes nothing. The writes may be passed to Stage, in any order or not at all, until the next
// call of Prepare, Put, Delete or Publish.
func (s *Store) Prepare(writes []Write) error {
	for index := range writes {
		if err := wire.ValidateKey(writes[index].Key); err != nil {
			return err
		}
		if err := wire.CheckSize("value size in bytes", len(writes[index].Value), wire.MaxValueBytes); err != nil {
			return err
		}
	}
	p := preparerPool.Get().(*preparer)
	defer preparerPool.Put(p)
	isFirstBatch := true
	for batch := range slices.Chunk(writes, maxLockedLookups) {
		for index := range batch {
			if write := &batch[index]; !write.IsDelete {
				p.hasher.Add(write.Value, &write.valueHash)
			}
		}
		p.hasher.Finish()
		if err := s.prepareKeys(p, batch, isFirstBatch); err != nil {
			return err
		}
		isFirstBatch = false
	}
	return nil
}

// prepareKeys enters the keys of writes in the staging area.
func (s *Store) prepareKeys(p *preparer, writes []Write, isFirstBatch bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return s.err
	}
	// Writes that change nothing cause no publish, so their keys would accumulate.
	if isFirstBatch && s.getStagedCount() == 0 {
		s.releaseStaging()
		s.staging = stagingPool.Get().(*stagingArea)
	}
	if err := s.checkTreeGrowth(); err != nil {
		return err
	}
	area := s.staging
	area.keys.reserve(max(len(area.writes)+len(writes), s.lastStagedKeyCount))
	// On a leader, other stores have used the CPU cache since the previous entry.
	for index := range writes {
		p.keyHashes[index] = hashKey(writes[index].Key)
		area.keys.prefetchSlot(p.keyHashes[index])
	}
	area.prefetchSpace(writes)
	lookups := slices.Grow(p.lookups[:0], len(writes))
	for index := range writes {
		write := &writes[index]
		keyIndex, isNew := area.keys.insertHashed(write.Key, p.keyHashes[index])
		if write.keyIndex = keyIndex; isNew {
			lookups = lookups[:len(lookups)+1]
			lookups[len(lookups)-1].Key = write.Key
		} else if int(write.keyIndex) < len(area.writes) {
			prefetch.Read(&area.writes[write.keyIndex])
		}
	}
	p.lookups = lookups
	defer clear(lookups)
	if err := s.tree.GetBatch(lookups); err != nil {
		area.keys.truncate(len(area.writes))
		return classifyTreeError(err)
	}
	start := len(area.writes)
	area.writes = slices.Grow(area.writes, len(lookups))[:start+len(lookups)]
	for index := range lookups {
		lookup, pending := &lookups[index], &area.writes[start+index]
		pending.before, pending.after, pending.path = makeValueRef(lookup.Value), lookup.Value, lookup.Path
		pending.valueOffset, pending.valueSpace, pending.isAbsent, pending.isStaged = 0, 0, !lookup.Found, false
	}
	return nil
}

// Stage performs a prepared write and reports whether that changed its key. It retains neither the
// key nor the value.
func (s *Store) Stage(write *Write, depth uint8) (changed bool) {
	return s.stageWrite(write, depth, false)
}

// StageVersion is Stage, except that a write which changes nothing also leaves a version in the next root.
func (s *Store) StageVersion(write *Write, depth uint8) (changed bool) {
	return s.stageWrite(write, depth, true)
}

func (s *Store) stageWrite(write *Write, depth uint8, needsVersion bool) (changed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	area := s.staging
	pending := &area.writes[write.keyIndex]
	changed = write.IsDelete != pending.isAbsent || !write.IsDelete && write.valueHash != pending.after.Hash
	if !changed && !needsVersion {
		return false
	}
	area.stagedCount++
	if writeBackDepth := wire.GetWriteBackDepth(depth); area.stagedCount == 1 || writeBackDepth < area.minimumDepth {
		area.minimumDepth = writeBackDepth
	}
	pending.after, pending.isAbsent, pending.isStaged = tree.Value{Depth: depth}, write.IsDelete, true
	if write.IsDelete {
		return changed
	}
	pending.after.Hash, pending.after.Size = write.valueHash, uint32(len(write.Value))
	if pending.after.Size <= pending.valueSpace {
		copy(area.getValue(pending), write.Value)
	} else {
		pending.valueOffset, pending.valueSpace, area.values = len(area.values), pending.after.Size, append(area.values, write.Value...)
	}
	return changed
}

// Put sets key to value and reports whether that changed it. It retains neither argument.
func (s *Store) Put(key, value []byte, depth uint8) (changed bool, err error) {
	return s.prepareAndStage(Write{Key: key, Value: value}, depth)
}

// Delete removes key and reports whether it existed.
func (s *Store) Delete(key []byte, depth uint8) (changed bool, err error) {
	return s.prepareAndStage(Write{Key: key, IsDelete: true}, depth)
}

func (s *Store) prepareAndStage(write Write, depth uint8) (changed bool, err error) {
	writes := []Write{write}
	if err := s.Prepare(writes); err != nil {
		return false, err
	}
	return s.Stage(&writes[0], depth), nil
}

// Lookup returns the hash of key's value, including unpublished writes.
func (s *Store) Lookup(key []byte) (valueHash tree.Hash, found bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, value, found, err := s.findLatest(key)
	return value.Hash, found, err
}

// findLatest returns the value of key, and its staged write if it has one. It requires s.mutex.
func (s *Store) findLatest(key []byte) (staged *pendingWrite, value tree.Value, found bool, err error) {
	if s.err != nil {
		return nil, value, false, s.err
	}
	if s.staging != nil {
		if index, isPrepared := s.staging.keys.findIndex(key); isPrepared {
			write := &s.staging.writes[index]
			if write.isStaged {
				staged = write
			}
			return staged, write.after, !write.isAbsent, nil
		}
	}
	if err := s.checkTreeGrowth(); err != nil {
		return nil, value, false, err
	}
	value, found, err = s.tree.Get(key)
	return nil, value, found, classifyTreeError(err)
}
