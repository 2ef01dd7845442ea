package tree

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/fourwinds-freight/rootdiff/internal/base/batchhash"
)

// HashSize is the length of a Hash in bytes.
const HashSize = sha256.Size

// The first byte of every SHA-256 input is one of these domains.
const (
	valueDomain    = 0x00
	nodeDomain     = 0x01
	priorityDomain = 0x02
	keysDomain     = 0x03
)

// Hash is the SHA-256 digest of a value or of a tree node. Its text form is hexadecimal.
type Hash [HashSize]byte

var emptyRoot = buildNode(new(nodeBuffer), 0, nil).Hash()

// EmptyRoot returns the root hash of a tree without keys.
func EmptyRoot() Hash { return emptyRoot }

// HashValue returns the hash that a leaf stores for value. It does not allocate.
func HashValue(value []byte) Hash { return hashInDomain(valueDomain, value) }

func hashInDomain(domain byte, data []byte) (hash Hash) {
	digest := sha256.New()
	digest.Write([]byte{domain})
	digest.Write(data)
	digest.Sum(hash[:0])
	return hash
}

// ValueHasher computes HashValue for a batch of values, on some processors three times as fast. The
// zero value is ready for use, and reuses its memory.
type ValueHasher struct{ messages []batchhash.Message }

// Add schedules the hash of value. The next Finish reads value and sets hash.
func (h *ValueHasher) Add(value []byte, hash *Hash) {
	h.messages = append(h.messages, batchhash.Message{Domain: valueDomain, Data: value, Sum: (*[HashSize]byte)(hash)})
}

// Finish computes the scheduled hashes.
func (h *ValueHasher) Finish() {
	batchhash.ComputeSums(h.messages)
	clear(h.messages)
	h.messages = h.messages[:0]
}

// ParseHash parses 64 hexadecimal digits.
func ParseHash(text string) (Hash, error) {
	var hash Hash
	if len(text) != 2*HashSize {
		return Hash{}, fmt.Errorf("invalid hash: expected %d hexadecimal digits, actual length %d", 2*HashSize, len(text))
	}
	if _, err := hex.Decode(hash[:], []byte(text)); err != nil {
		return Hash{}, fmt.Errorf("invalid hash %q: %w", text, err)
	}
	return hash, nil
}

// String returns 64 lowercase hexadecimal digits.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	parsed, err := ParseHash(string(text))
	if err == nil {
		*h = parsed
	}
	return err
}
