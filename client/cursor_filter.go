package client

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A consumer has a cursor per shard, and a batch has two, so a cursor repeats only a short filter. Of a longer one it has
// one digest, which tells whether a filter is the same but not whether it is narrower. A cursor of an earlier release has
// instead each prefix's size and hash if its filter exceeds 16 KiB.

const (
	prefixSizeBytes = 2
	hashBytes       = 16
)

// cursorFilter is a filter in the forms that cursors have.
type cursorFilter struct {
	prefixes [][]byte // Normalized.
	// digest has one element, or is nil if a cursor has the prefixes themselves.
	digest [][]byte
	// getPrefixHashes returns the form of an earlier release.
	getPrefixHashes func() [][]byte
}

func newCursorFilter(prefixes [][]byte) cursorFilter {
	filter := cursorFilter{prefixes: keyspace.NormalizePrefixes(prefixes)}
	if keyspace.SumPrefixBytes(filter.prefixes)+len(filter.prefixes) <= wire.MaxCursorFilterBytes {
		return filter
	}
	hash := sha256.New()
	for _, prefix := range filter.prefixes {
		hash.Write(binary.AppendUvarint(nil, uint64(len(prefix))))
		hash.Write(prefix)
	}
	filter.digest = [][]byte{hash.Sum(nil)[:hashBytes:hashBytes]}
	filter.getPrefixHashes = sync.OnceValue(func() (hashes [][]byte) {
		for _, prefix := range filter.prefixes {
			hashes = append(hashes, hashPrefix(prefix))
		}
		return hashes
	})
	return filter
}

func hashPrefix(prefix []byte) []byte {
	hash := sha256.Sum256(prefix)
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(prefix))), hash[:hashBytes]...)
}

func (info *CursorInfo) setFilter(filter *cursorFilter) {
	if info.Prefixes, info.ArePrefixesHashed = filter.prefixes, filter.digest != nil; info.ArePrefixesHashed {
		info.Prefixes = filter.digest
	}
}

// SetFilter gives the cursor the filter that a diff with prefixes would give it. It does not check that the copy has those keys.
func (info *CursorInfo) SetFilter(prefixes [][]byte) { info.setFilter(new(newCursorFilter(prefixes))) }

// newCursorInfo returns a cursor without a root.
func (c *cluster) newCursorInfo(shard uint32, selection *diffSelection) CursorInfo {
	info := CursorInfo{ClusterID: c.id, Shard: shard}
	info.setFilter(&selection.cursorFilter)
	return info
}

func (info *CursorInfo) hasDigest() bool {
	return info.ArePrefixesHashed && len(info.Prefixes) == 1 && len(info.Prefixes[0]) == hashBytes
}

// hasFilter reports whether the cursor's filter equals filter.
func (info *CursorInfo) hasFilter(filter *cursorFilter) bool {
	switch {
	case !info.ArePrefixesHashed:
		return slices.EqualFunc(info.Prefixes, filter.prefixes, bytes.Equal)
	case filter.digest == nil:
		return false
	case info.hasDigest():
		return bytes.Equal(info.Prefixes[0], filter.digest[0])
	}
	return slices.EqualFunc(info.Prefixes, filter.getPrefixHashes(), bytes.Equal)
}

// CoversFilter reports whether the cursor's filter is known to match every key that prefixes match, so that it can start their diff.
func (info *CursorInfo) CoversFilter(prefixes [][]byte) bool {
	if !info.ArePrefixesHashed {
		return keyspace.CoversFilter(info.Prefixes, prefixes)
	}
	if info.hasDigest() {
		return info.hasFilter(new(newCursorFilter(prefixes)))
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

// setFormerPrefixes lets the cursors of a wider filter start the diffs of s.
func (s *diffSelection) setFormerPrefixes(formerPrefixes [][]byte) error {
	if len(formerPrefixes) == 0 {
		return nil
	}
	if err := wire.ValidatePrefixes(formerPrefixes); err != nil {
		return err
	}
	if former := newCursorFilter(formerPrefixes); keyspace.CoversFilter(former.prefixes, s.prefixes) {
		s.formerDigest = former.digest
	}
	return nil
}

// isCoveredBy is info.CoversFilter, without hashing the prefixes for each shard if the filter is unchanged.
func (s *diffSelection) isCoveredBy(info *CursorInfo) bool {
	if info.hasDigest() {
		return info.hasFilter(&s.cursorFilter) || slices.EqualFunc(info.Prefixes, s.formerDigest, bytes.Equal)
	}
	return info.hasFilter(&s.cursorFilter) || info.CoversFilter(s.prefixes)
}

// describeMismatch says why the cursor does not cover prefixes.
func (info *CursorInfo) describeMismatch(prefixes [][]byte) string {
	switch {
	case info.hasDigest():
		return fmt.Sprintf("cursor has the digest of a filter other than the requested prefixes %.200q; to narrow that filter, pass it as the former prefixes, or else", prefixes)
	case info.ArePrefixesHashed:
		return fmt.Sprintf("cursor has the prefixes (%d, stored as hashes), which do not cover the requested prefixes %q;", len(info.Prefixes), prefixes)
	}
	return fmt.Sprintf("cursor has the prefixes %q, which do not cover the requested prefixes %q;", info.Prefixes, prefixes)
}
