package history

import (
	"bytes"
	"slices"

	"github.com/fourwinds-freight/rootdiff/tree"
)

// halfLoadedBytesPerKey is half the memory of a loaded tree.
const halfLoadedBytesPerKey = 55

// IsTreeCold reports whether most leaves are not in memory although the budget has room, as after a restart.
func (s *Store) IsTreeCold() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return uint64(s.tree.MemoryBytes()) < halfLoadedBytesPerKey*s.active.KeyCount && !s.environment.getTreeBudget().isExceeded()
}

// LoadLeaves reads the leaves of keys, which it sorts, ahead of their writes. In key order, and in batches that span many
// publishes, the reads share blocks and run in parallel. It belongs to the writer side.
func (s *Store) LoadLeaves(keys [][]byte) error {
	slices.SortFunc(keys, bytes.Compare)
	lookups := make([]tree.Lookup, min(len(keys), replayLookupCount))
	for batch := range slices.Chunk(keys, replayLookupCount) {
		for index, key := range batch {
			lookups[index].Key = key
		}
		if err := s.loadBatch(lookups[:len(batch)]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) loadBatch(lookups []tree.Lookup) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return s.err
	}
	if err := s.checkTreeGrowth(); err != nil {
		return err
	}
	return classifyTreeError(s.tree.GetBatch(lookups))
}
