package tree

import (
	"errors"
	"math"
)

// MaxKeyBytes is the length of the longest key. The empty key is valid.
const MaxKeyBytes = math.MaxUint16

var (
	// ErrCorruptNode is wrapped by every error that reports a malformed or unexpected stored node.
	ErrCorruptNode = errors.New("corrupt tree node")
	// ErrInvalidProof is wrapped by every error that rejects a proof.
	ErrInvalidProof = errors.New("invalid proof")
)

// Locator is the storage address of a node or value. It is opaque and not hashed; 0 means not stored.
type Locator uint64

// Value describes the value of one key. Only Hash contributes to the root.
type Value struct {
	Hash    Hash
	Locator Locator
	Size    uint32
	Depth   uint8
}

// Ref identifies a stored node. The zero Ref and Ref{Hash: EmptyRoot()} both identify the empty
// tree, which is never written or read.
type Ref struct {
	Hash    Hash
	Locator Locator
}

// IsEmpty reports whether r identifies the empty tree.
func (r Ref) IsEmpty() bool { return r.Hash == emptyRoot || r == Ref{} }

// NodeReader loads stored nodes. The implementation decodes with DecodeNode, compares Node.Hash with
// ref.Hash if it requires verification, and may cache and share the result: this package never
// modifies a returned node.
type NodeReader interface {
	ReadNode(ref Ref) (*Node, error)
}

// RecordReader returns the bytes that a NodeWriter stored at a locator. They need to stay valid only
// until the next call.
type RecordReader interface {
	ReadRecord(locator Locator) ([]byte, error)
}

// RecordPrefetcher is a RecordReader that can overlap its reads. A Tree announces the records of a batch before it reads the first.
type RecordPrefetcher interface {
	PrefetchRecord(locator Locator)
}

// RecordSource is the storage of a Tree.
type RecordSource interface {
	// ReadRecords calls read for ranges that cover the indexes from 0 to nodeCount, and returns an
	// error of read. It may run the ranges in parallel, each with its own RecordReader, and may repeat one.
	ReadRecords(nodeCount int, read func(records RecordReader, start, end int) error) error
}

// DiffReader reads the nodes of a Diff. A Diff reads leaves as records, which it decodes into reused
// memory and does not compare with their hashes.
type DiffReader interface {
	NodeReader
	RecordReader
}

// NodeWriter stores the records of nodes. A record may refer to an earlier one, so storage must keep
// every record that DecodeNode reads for a live node. WriteNode must return a nonzero
// Locator and must not retain encoded.
type NodeWriter interface {
	WriteNode(encoded []byte) (Locator, error)
}

// Edit sets Key to Value, or removes Key if Delete is true.
type Edit struct {
	Key    []byte
	Value  Value
	Delete bool
	// Path is optional. If set, it must come from a lookup of Key in the same Tree.
	Path Path
}

// Range is the half-open key interval [Start, End). An empty End means no upper bound.
type Range struct {
	Start, End []byte
}

// Change is one key whose value hash differs between two trees. Before is valid if HasBefore is
// true, and After if HasAfter is true.
type Change struct {
	Key                 []byte
	Before, After       Value
	HasBefore, HasAfter bool
}
