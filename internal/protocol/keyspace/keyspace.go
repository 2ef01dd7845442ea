// Package keyspace maps keys to shards and normalizes prefix filters.
package keyspace

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// findTag returns the bytes between the first "{" and the next "}", or nil if there are none.
func findTag(key []byte) []byte {
	_, rest, _ := bytes.Cut(key, []byte("{"))
	if end := bytes.IndexByte(rest, '}'); end > 0 {
		return rest[:end]
	}
	return nil
}

// LocateKey returns the shard of key: the xxhash64 of its tag, or else of the key, modulo shardCount.
func LocateKey(key []byte, shardCount uint32) uint32 {
	if tag := findTag(key); tag != nil {
		key = tag
	}
	return uint32(xxhash.Sum64(key) % uint64(shardCount))
}

// LocatePrefix returns the only shard that can hold keys with prefix. ok is false unless prefix
// contains a complete tag.
func LocatePrefix(prefix []byte, shardCount uint32) (shard uint32, ok bool) {
	if findTag(prefix) == nil {
		return 0, false
	}
	return LocateKey(prefix, shardCount), true
}

// NormalizePrefixes returns a sorted, disjoint filter that matches the same keys as prefixes.
// A nil result matches every key.
func NormalizePrefixes(prefixes [][]byte) [][]byte {
	var disjoint [][]byte
	for _, prefix := range slices.SortedFunc(slices.Values(prefixes), bytes.Compare) {
		if len(prefix) == 0 {
			return nil
		}
		if len(disjoint) == 0 || !bytes.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint
}

// SumPrefixBytes returns the size of all prefixes of filter.
func SumPrefixBytes(filter [][]byte) (byteCount int) {
	for _, prefix := range filter {
		byteCount += len(prefix)
	}
	return byteCount
}

// MatchesKey reports whether key passes filter. An empty filter matches every key.
func MatchesKey(filter [][]byte, key []byte) bool {
	return len(filter) == 0 || slices.ContainsFunc(filter, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
}

// CoversFilter reports whether outer matches every key that inner matches.
func CoversFilter(outer, inner [][]byte) bool {
	if len(inner) == 0 {
		return MatchesKey(outer, nil)
	}
	return !slices.ContainsFunc(inner, func(prefix []byte) bool { return !MatchesKey(outer, prefix) })
}
