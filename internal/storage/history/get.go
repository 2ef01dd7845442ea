package history

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// minNodesPerGoroutine is the least part of a batch of nodes that is read in parallel.
var minNodesPerGoroutine = failpoint.SelectLimit(24, 2)

// The larger a tree, the more reads of a chunk of its nodes precede the prefetch of that chunk.
const keysPerPrefetchRead, maxPrefetchReadCount = 256 << 10, 7

// maxReplayGoroutines bounds a node's parallel reads for replays, the only batches above maxLockedLookups. Clients wait
// for those, so they may take every core, and after a reboot they need a deep queue at the disk.
const maxReplayGoroutines = 32

var errNodeNotLoaded = errors.New("tree node is not loaded")

// nodeLoader is the live tree's tree.RecordSource, guarded by Store.mutex. For the writer it reads the
// records. For Get, which must not hold the mutex during I/O, it offers only the records that Get has
// read already, and names the one that is missing.
type nodeLoader struct {
	store         *Store
	isNonblocking bool
	prefetched    map[tree.Locator][]byte
	missing       tree.Locator
}

func (l *nodeLoader) ReadRecords(nodeCount int, read func(records tree.RecordReader, start, end int) error) error {
	if l.isNonblocking {
		return read(l, 0, nodeCount)
	}
	readPart := func(start, end int) error {
		return l.store.read(func(r *reader) error {
			if l.store.hasEvictedNodes {
				return read(prefetchingReader{r}, start, end)
			}
			// A checkpoint's nodes are adjacent, and writes soon load most of them if the tree is small.
			r.blocks.PrefetchReadCount = 1 + int(min(r.view.active.KeyCount/keysPerPrefetchRead, maxPrefetchReadCount))
			return read(r, start, end)
		})
	}
	slots, partCount := l.store.environment.readSlots, min(nodeCount/minNodesPerGoroutine, maxReadGoroutines)
	if nodeCount > maxLockedLookups {
		slots, partCount = l.store.environment.replaySlots, min(nodeCount/minNodesPerGoroutine, maxReplayGoroutines/2)
	} else if l.store.hasEvictedNodes {
		partCount = 1 // The prefetches keep the device busy.
	}
	if partCount <= 1 {
		return readPart(0, nodeCount)
	}
	var errs [maxReplayGoroutines]error
	runWithSlots(slots, partCount, func(index int) {
		errs[index] = readPart(index*nodeCount/partCount, (index+1)*nodeCount/partCount)
	})
	return cmp.Or(errs[:]...)
}

// typicalRecordBytes holds most full records of leaves.
const typicalRecordBytes = 1280

// prefetchingReader reads the scattered leaves of a tree that exceeds its budget, which are unlikely to be in the page cache either.
type prefetchingReader struct{ *reader }

// PrefetchRecord implements tree.RecordPrefetcher.
func (r prefetchingReader) PrefetchRecord(locator tree.Locator) {
	r.prefetchRecord(locator, typicalRecordBytes)
}

// ReadRecord implements tree.RecordReader for Get.
func (l *nodeLoader) ReadRecord(locator tree.Locator) ([]byte, error) {
	record, found := l.prefetched[locator]
	if !found {
		l.missing = locator
		return nil, errNodeNotLoaded
	}
	return record, nil
}

// inspectTree runs inspect under s.mutex, repeatedly while it needs nodes that are not loaded.
// Afterwards r has a view that contains every value of the tree that inspect saw.
func (s *Store) inspectTree(r *reader, inspect func() error) error {
	var prefetched map[tree.Locator][]byte
	for {
		s.mutex.Lock()
		r.view = s.view.Load()
		s.loader.isNonblocking, s.loader.prefetched = true, prefetched
		err := s.err
		if err == nil {
			err = inspect()
		}
		missing := s.loader.missing
		s.loader = nodeLoader{store: s}
		if err == nil && prefetched != nil {
			err = s.limitTreeMemory(nil)
		}
		s.mutex.Unlock()
		if !errors.Is(err, errNodeNotLoaded) {
			return classifyTreeError(err)
		}
		if prefetched == nil {
			prefetched = map[tree.Locator][]byte{}
		}
		record, err := r.ReadRecord(missing)
		if err != nil {
			return err
		}
		prefetched[missing] = bytes.Clone(record)
	}
}

// Get returns a copy of key's value, including unpublished writes.
func (s *Store) Get(key []byte) (value []byte, valueHash tree.Hash, found bool, err error) {
	err = s.read(func(r *reader) error {
		var write *pendingWrite
		var latest tree.Value
		err := s.inspectTree(r, func() (err error) {
			write, latest, found, err = s.findLatest(key)
			if found && write != nil {
				value = append([]byte{}, s.staging.getValue(write)...)
			}
			return err
		})
		valueHash = latest.Hash
		if err == nil && found && write == nil {
			value, err = r.readValue(key, latest)
		}
		return err
	})
	if err != nil {
		return nil, tree.Hash{}, false, err
	}
	return value, valueHash, found, nil
}

// GetWithProof returns key's value at the current published root, and the proof of it or of its absence.
func (s *Store) GetWithProof(key []byte) (root wire.Root, value []byte, found bool, proof tree.Proof, err error) {
	err = s.read(func(r *reader) error {
		var published tree.Value
		err := s.inspectTree(r, func() (err error) {
			published, found, err = s.tree.Get(key)
			if err == nil {
				proof, err = s.tree.Prove(key)
			}
			return err
		})
		root = r.view.active.Root
		if err == nil && found {
			value, err = r.readValue(key, published)
		}
		return err
	})
	if err != nil {
		return wire.Root{}, nil, false, nil, err
	}
	return root, value, found, proof, nil
}
