package history

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// blockCache shares the decoded segment blocks among a node's long diffs. Values lie in a segment in publish order, so
// a diff decodes a block for every few values, and consumers that return together need the same blocks whatever their
// roots. Runs need no such cache, because a diff uses most of each block.
//
// A block has a set of two slots, and replaces the older. The cache is emptied after an interval without use.
type blockCache struct {
	sets   [][2]atomic.Pointer[cachedBlock]
	isUsed atomic.Bool
	// isEmpty belongs to the caller of clearIfUnused.
	isEmpty bool
}

type blockKey struct {
	fileID, number uint64
}

type cachedBlock struct {
	blockKey
	block *segment.Block // nil after the first request
}

func newBlockCache(maxBytes int64) *blockCache {
	return &blockCache{sets: make([][2]atomic.Pointer[cachedBlock], max(maxBytes/(2*segment.BlockBytes), 1))}
}

func (c *blockCache) findSet(key blockKey) *[2]atomic.Pointer[cachedBlock] {
	return &c.sets[maphash.Comparable(keySeed, key)%uint64(len(c.sets))]
}

// findSlot returns the slot of key and its entry, or else nil for both.
func (c *blockCache) findSlot(key blockKey) (*atomic.Pointer[cachedBlock], *cachedBlock) {
	set := c.findSet(key)
	for index := range set {
		if entry := set[index].Load(); entry != nil && entry.blockKey == key {
			return &set[index], entry
		}
	}
	return nil, nil
}

// GetBlock implements segment.BlockCache.
func (c *blockCache) GetBlock(file *segment.File, number uint64) (block *segment.Block, isRepeated bool) {
	if !c.isUsed.Load() {
		c.isUsed.Store(true)
	}
	key := blockKey{file.GetID(), number}
	if _, entry := c.findSlot(key); entry != nil {
		return entry.block, true
	}
	set := c.findSet(key)
	set[1].Store(set[0].Swap(&cachedBlock{blockKey: key}))
	return nil, false
}

// HasBlock implements segment.BlockCache.
func (c *blockCache) HasBlock(file *segment.File, number uint64) bool {
	_, entry := c.findSlot(blockKey{file.GetID(), number})
	return entry != nil && entry.block != nil
}

// SetBlock implements segment.BlockCache.
func (c *blockCache) SetBlock(file *segment.File, number uint64, block *segment.Block) {
	key := blockKey{file.GetID(), number}
	if slot, _ := c.findSlot(key); slot != nil {
		slot.Store(&cachedBlock{key, block})
	}
}

func (c *blockCache) clearIfUnused() {
	isUnused := !c.isUsed.Swap(false)
	for index := 0; isUnused && !c.isEmpty && index < len(c.sets); index++ {
		c.sets[index][0].Store(nil)
		c.sets[index][1].Store(nil)
	}
	c.isEmpty = isUnused
}
