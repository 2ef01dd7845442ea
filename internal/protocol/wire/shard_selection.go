package wire

import (
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
)

// ShardSelection holds the parameters that decide which shards a follow or scan reads.
type ShardSelection struct {
	// Shards overrides the other fields unless it is empty.
	Shards []uint32
	// PartitionCount is 0 if there is no partition.
	PartitionIndex, PartitionCount uint32
	// If every prefix has a complete tag, only their shards are selected.
	Prefixes [][]byte
}

// ListShards returns the selected shards, sorted and distinct.
func (s ShardSelection) ListShards(shardCount uint32) ([]uint32, error) {
	if len(s.Shards) > 0 {
		return SelectShards(s.Shards, shardCount)
	}
	var prefixShards []uint32
	for _, prefix := range keyspace.NormalizePrefixes(s.Prefixes) {
		shard, hasTag := keyspace.LocatePrefix(prefix, shardCount)
		if !hasTag {
			prefixShards = nil
			break
		}
		prefixShards = append(prefixShards, shard)
	}
	shards, err := SelectShards(prefixShards, shardCount)
	if s.PartitionCount > 0 {
		shards = slices.DeleteFunc(shards, func(shard uint32) bool { return shard%s.PartitionCount != s.PartitionIndex })
	}
	return shards, err
}
