package history

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/fsync"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// replayBatchBytes bounds the keys and values that a restart holds in memory at once.
	replayBatchBytes = 4 << 20
	// replayLookupCount bounds the leaves that a restart loads between two checks of the tree budget.
	replayLookupCount = 2048
)

// Open opens the store in directory, and creates it if it is absent. The store is exactly at its
// last durable Flush, whose state Open returns (nil if there was none).
func (e *Environment) Open(directory string) (store *Store, state []byte, err error) {
	defer func() {
		if err != nil {
			store, state, err = nil, nil, fmt.Errorf("open store %s: %w", directory, err)
		}
	}()
	if err := fsync.CreateDirectory(e.config.FS, directory); err != nil {
		return nil, nil, err
	}
	loaded, err := e.loadDirectory(directory)
	if err != nil {
		return nil, nil, err
	}
	store = &Store{environment: e, id: e.allocateStoreID(), directory: directory}
	store.loader.store, store.compaction.cancel = store, make(chan struct{})
	if count := len(loaded.files); count > 0 {
		store.startMemtable(loaded.files[count-1].End)
	} else {
		store.startMemtable(initialBoundary)
	}
	loaded.active = store.active
	store.view.Store(loaded)
	err = store.read(func(r *reader) (err error) {
		if state, err = r.readState(); err != nil {
			return err
		}
		return store.restoreTree(r)
	})
	if err == nil {
		err = e.register(store)
	}
	if err != nil {
		return nil, nil, errors.Join(err, store.Close())
	}
	return store, state, nil
}

// restoreTree applies the segments after the last checkpoint to its tree, and verifies the root.
func (s *Store) restoreTree(r *reader) error {
	checkpoint := r.view.findCheckpointBefore(s.active.Number)
	s.tree = tree.Open(checkpoint.getTreeRef(), &s.loader)
	for _, file := range r.view.files[r.view.findFileIndex(checkpoint.Number+1):] {
		s.interval.segmentCount++
		s.interval.changeCount += file.ChangeCount
		s.interval.payloadBytes += file.PayloadBytes
		s.interval.garbageBytes += file.PayloadBytes
	}

	var tail plan
	if err := tail.addChangeSets(r, point{number: checkpoint.Number + 1}, point{number: s.active.Number}); err != nil {
		return err
	}
	if err := tail.seek(tree.Range{}); err != nil {
		return err
	}
	var keys []byte
	var values valueBatch
	var edits []tree.Edit
	var hasher tree.ValueHasher
	for tail.hasNext() {
		keys, edits = keys[:0], edits[:0]
		values.clear()
		for tail.hasNext() && len(keys)+len(values.data) < replayBatchBytes {
			next, err := tail.next(&keys)
			if err != nil {
				return err
			}
			values.add(r, next.after)
			value := tree.Value{Locator: next.after.locator, Size: next.after.size, Depth: next.depth}
			edits = append(edits, tree.Edit{Key: next.key, Value: value, Delete: !next.after.isPresent()})
		}
		data, err := values.read(r)
		if err != nil {
			return err
		}
		for index := range edits {
			value := &edits[index].Value
			hasher.Add(data[:value.Size], &value.Hash)
			data = data[value.Size:]
		}
		hasher.Finish()
		if err := s.replayEdits(edits); err != nil {
			return classifyTreeError(err)
		}
	}
	if expected, actual := s.active.Root, s.tree.Root(); actual != expected.Hash {
		return fmt.Errorf("%w: expected root %s, actual %s", ErrCorrupt, expected, actual)
	}
	return nil
}

// replayEdits looks the keys up first, because a batch of lookups reads its leaves in parallel.
func (s *Store) replayEdits(edits []tree.Edit) error {
	lookups := make([]tree.Lookup, min(len(edits), replayLookupCount))
	for batch := range slices.Chunk(edits, replayLookupCount) {
		for index := range batch {
			lookups[index].Key = batch[index].Key
		}
		if err := s.tree.GetBatch(lookups[:len(batch)]); err != nil {
			return err
		}
		for index := range batch {
			batch[index].Path = lookups[index].Path
		}
		if err := s.tree.Apply(batch); err != nil {
			return err
		}
		if err := s.limitTreeMemory(nil); err != nil {
			return err
		}
	}
	return nil
}
