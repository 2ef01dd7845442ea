package wire

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// MaxPageRangeCount bounds the key ranges of one page request.
	MaxPageRangeCount = 256
	// RangeHashBytes is the size of the hash of a key range.
	RangeHashBytes = 16
)

// KeyRange is the keys after AfterKey, up to and including EndKey. An empty key means no bound, so the
// zero value is all keys.
type KeyRange struct{ AfterKey, EndKey []byte }

// HasKeyAfter reports whether r ends after key.
func (r KeyRange) HasKeyAfter(key []byte) bool {
	return len(r.EndKey) == 0 || bytes.Compare(key, r.EndKey) < 0
}

// IsEmpty reports whether r can hold no key.
func (r KeyRange) IsEmpty() bool { return !r.HasKeyAfter(r.AfterKey) }

// Contains reports whether key is in r.
func (r KeyRange) Contains(key []byte) bool {
	return bytes.Compare(r.AfterKey, key) < 0 && (len(r.EndKey) == 0 || bytes.Compare(key, r.EndKey) <= 0)
}

// Intersect returns the keys that are in both ranges.
func (r KeyRange) Intersect(other KeyRange) KeyRange {
	if bytes.Compare(other.AfterKey, r.AfterKey) > 0 {
		r.AfterKey = other.AfterKey
	}
	if len(other.EndKey) > 0 && r.HasKeyAfter(other.EndKey) {
		r.EndKey = other.EndKey
	}
	return r
}

// ValidateKeyRanges refuses ranges that are empty, overlap or are out of order, and oversized bounds.
func ValidateKeyRanges(ranges []KeyRange) error {
	for index, keys := range ranges {
		err := cmp.Or(CheckSize("after_key size in bytes", len(keys.AfterKey), MaxKeyBytes), CheckSize("end_key size in bytes", len(keys.EndKey), MaxKeyBytes))
		switch {
		case err != nil:
			return err
		case keys.IsEmpty():
			return apierror.New(apierror.InvalidArgument, "range %d: end_key is %.100q, expected a key after after_key %.100q", index, keys.EndKey, keys.AfterKey)
		case index > 0 && ranges[index-1].HasKeyAfter(keys.AfterKey):
			return apierror.New(apierror.InvalidArgument, "range %d starts before range %d ends: expected disjoint ranges in key order", index, index-1)
		}
	}
	return nil
}

// RangeHasher computes the hashes of consecutive key ranges: SHA-256, cut to RangeHashBytes, of a root and then
// of each record's key length (2 bytes, big-endian), key and value hash. The root depends on the records
// themselves, so a writer cannot prepare a collision of the shortened hash in advance.
type RangeHasher struct {
	root   tree.Hash
	digest hash.Hash
	buffer []byte
}

// NewRangeHasher returns a hasher for the ranges of root.
func NewRangeHasher(root tree.Hash) *RangeHasher {
	return &RangeHasher{root: root, digest: sha256.New(), buffer: bytes.Clone(root[:])}
}

// AddRecord adds the next record of the current range.
func (h *RangeHasher) AddRecord(key []byte, valueHash *tree.Hash) {
	const flushBytes = 2 << 10
	h.buffer = append(append(binary.BigEndian.AppendUint16(h.buffer, uint16(len(key))), key...), valueHash[:]...)
	if len(h.buffer) >= flushBytes {
		h.digest.Write(h.buffer)
		h.buffer = h.buffer[:0]
	}
}

// FinishRange returns the hash of the current range, and starts the next.
func (h *RangeHasher) FinishRange() [RangeHashBytes]byte {
	h.digest.Write(h.buffer)
	h.buffer = h.digest.Sum(h.buffer[:0])
	sum := [RangeHashBytes]byte(h.buffer)
	h.digest.Reset()
	h.buffer = append(h.buffer[:0], h.root[:]...)
	return sum
}
