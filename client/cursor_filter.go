package client

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A consumer has a cursor per shard, and a batch has two, so a cursor cannot repeat a filter of 1 MiB. Above
// wire.MaxCursorPrefixBytes it has each prefix's size and hash instead, which still tell which filters it covers.

const (
	prefixSizeBytes = 2
	prefixHashBytes = 16
)

func hashPrefix(prefix []byte) []byte {
	hash := sha256.Sum256(prefix)
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(prefix))), hash[:prefixHashBytes]...)
}

// hashLongFilter returns the hashes of normalized prefixes, or nil if a cursor holds the prefixes themselves.
func hashLongFilter(prefixes [][]byte) (hashes [][]byte) {
	if keyspace.SumPrefixBytes(prefixes) <= wire.MaxCursorPrefixBytes {
		return nil
	}
	for _, prefix := range prefixes {
		hashes = append(hashes, hashPrefix(prefix))
	}
	return hashes
}

// newCursorInfo returns a cursor without a root.
func (c *cluster) newCursorInfo(shard uint32, selection *diffSelection) CursorInfo {
	if selection.prefixHashes == nil {
		return CursorInfo{ClusterID: c.id, Shard: shard, Prefixes: selection.prefixes}
	}
	return CursorInfo{ClusterID: c.id, Shard: shard, Prefixes: selection.prefixHashes, ArePrefixesHashed: true}
}

// hashCursorPrefixes returns a cursor that a group's coordinator has stored for selection as newCursorInfo would have built it.
func (c *cluster) hashCursorPrefixes(cursor Cursor, selection *diffSelection) Cursor {
	if selection.prefixHashes == nil {
		return cursor
	}
	info, err := ParseCursor(cursor)
	if err != nil {
		return cursor // It is empty.
	}
	filter := c.newCursorInfo(info.Shard, selection)
	info.Prefixes, info.ArePrefixesHashed = filter.Prefixes, filter.ArePrefixesHashed
	return info.encode()
}

// CoversFilter reports whether the cursor's filter matches every key that prefixes match, so that it can start their diff.
func (info *CursorInfo) CoversFilter(prefixes [][]byte) bool {
	if !info.ArePrefixesHashed {
		return keyspace.CoversFilter(info.Prefixes, prefixes)
	}
	// Both lists are in key order and disjoint, so no later prefix matches a hash that an earlier one has passed.
	hashes := info.Prefixes
	prefixes = keyspace.NormalizePrefixes(prefixes)
	for _, prefix := range prefixes {
		index := slices.IndexFunc(hashes, func(hash []byte) bool {
			if len(hash) < prefixSizeBytes {
				return false
			}
			size := int(binary.BigEndian.Uint16(hash))
			return size <= len(prefix) && bytes.Equal(hash, hashPrefix(prefix[:size]))
		})
		if index < 0 {
			return false
		}
		hashes = hashes[index:]
	}
	return len(prefixes) > 0
}

// isCoveredBy is info.CoversFilter, without hashing the prefixes for each shard if the filter is unchanged.
func (s *diffSelection) isCoveredBy(info *CursorInfo) bool {
	isSame := info.ArePrefixesHashed && len(s.prefixHashes) > 0 && slices.EqualFunc(info.Prefixes, s.prefixHashes, bytes.Equal)
	return isSame || info.CoversFilter(s.prefixes)
}

func (info *CursorInfo) describePrefixes() string {
	if info.ArePrefixesHashed {
		return fmt.Sprintf("(%d, stored as hashes)", len(info.Prefixes))
	}
	return fmt.Sprintf("%q", info.Prefixes)
}
