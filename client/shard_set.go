package client

import (
	"iter"
	"math/bits"
	"slices"
)

// shardSet is a bit set of shards. The operands of an operation belong to one cluster, and have one length.
type shardSet []uint64

func newShardSet(shardCount uint32, shards ...uint32) shardSet {
	set := make(shardSet, (shardCount+63)/64)
	for _, shard := range shards {
		set.addShard(shard)
	}
	return set
}

func (s shardSet) addShard(shard uint32)      { s[shard/64] |= 1 << (shard % 64) }
func (s shardSet) hasShard(shard uint32) bool { return s[shard/64]&(1<<(shard%64)) != 0 }

func (s shardSet) setShard(shard uint32, isMember bool) {
	s[shard/64] &^= 1 << (shard % 64)
	if isMember {
		s.addShard(shard)
	}
}

// assignShards replaces the members by those of shards that are below shardCount.
func (s shardSet) assignShards(shards []uint32, shardCount uint32) {
	clear(s)
	for _, shard := range shards {
		if shard < shardCount {
			s.addShard(shard)
		}
	}
}

func (s shardSet) addAll(other shardSet) {
	for index := range s {
		s[index] |= other[index]
	}
}

func (s shardSet) removeAll(other shardSet) {
	for index := range s {
		s[index] &^= other[index]
	}
}

func (s shardSet) retainAll(other shardSet) {
	for index := range s {
		s[index] &= other[index]
	}
}

func (s shardSet) hasAll(other shardSet) bool {
	for index := range s {
		if other[index]&^s[index] != 0 {
			return false
		}
	}
	return true
}

func (s shardSet) hasAny(other shardSet) bool {
	for index := range s {
		if other[index]&s[index] != 0 {
			return true
		}
	}
	return false
}

func (s shardSet) isEmpty() bool { return !s.hasAny(s) }

func (s shardSet) countShards() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// iterateShards yields the shards in ascending order.
func (s shardSet) iterateShards(yield func(uint32) bool) {
	for index, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(uint32(index*64 + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

func (s shardSet) listShards() []uint32 { return slices.Collect(iter.Seq[uint32](s.iterateShards)) }
