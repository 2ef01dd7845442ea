package history

import (
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// maxEvictionStepBytes bounds what one eviction releases beyond the growth since the previous one.
	maxEvictionStepBytes = 2 << 20
)

// maxUnreportedTreeBytes, or 1/32 of a larger tree, bounds the nodes that lookups load between two checks of the tree budget.
var maxUnreportedTreeBytes = failpoint.SelectLimit[int64](256<<10, 8<<10)

// limitTreeMemory reports the tree's size to the environment, and evicts nodes if the trees exceed
// their budget and this one its share. It requires s.mutex. Only the writer may pass a nodeWriter,
// and must then update the view before it uses the tree again.
func (s *Store) limitTreeMemory(writer tree.NodeWriter) error {
	previousBytes := s.treeBytes
	s.reportTreeBytes()
	trees := s.environment.getTreeBudget()
	if s.treeBytes > tree.MaxMemoryBytes {
		trees = budget{s.treeBytes, tree.MaxMemoryBytes, tree.MaxMemoryBytes}
	}
	// An eviction that misses its target visits every loaded node, so it is repeated only after some growth.
	if !trees.isExceeded() || s.treeBytes <= trees.shareBytes || writer == nil && s.treeBytes <= s.unevictableBytes/8*9 {
		return nil
	}
	// Going a little below the share makes evictions fewer and larger.
	targetBytes := max(trees.shareBytes-trees.shareBytes/64, min(previousBytes, s.treeBytes)-maxEvictionStepBytes)
	err := s.tree.Evict(int(targetBytes), writer)
	s.reportTreeBytes()
	s.unevictableBytes, s.hasEvictedNodes = 0, true
	if s.treeBytes > targetBytes {
		s.unevictableBytes = s.treeBytes
	}
	return err
}

// checkTreeGrowth limits the nodes that lookups load without a publish. It requires s.mutex.
func (s *Store) checkTreeGrowth() error {
	// The next publish evicts better, because it can write nodes and needs none of the leaves.
	if s.loader.isNonblocking || int64(s.tree.MemoryBytes()) <= s.treeBytes+max(maxUnreportedTreeBytes, s.treeBytes/32) {
		return nil
	}
	return s.limitTreeMemory(nil)
}

// shrinkTree makes a store without reads or writes return the memory that it took beyond its share.
// It does not wait for a busy store, which evicts by itself.
func (s *Store) shrinkTree() {
	if !s.environment.getTreeBudget().isExceeded() || !s.mutex.TryLock() {
		return
	}
	defer s.mutex.Unlock()
	if s.err == nil {
		s.err = s.limitTreeMemory(nil)
	}
}

// reportTreeBytes requires s.mutex.
func (s *Store) reportTreeBytes() {
	if treeBytes := int64(s.tree.MemoryBytes()); treeBytes != s.treeBytes {
		s.environment.treeBytes.Add(treeBytes - s.treeBytes)
		s.treeBytes = treeBytes
	}
}
