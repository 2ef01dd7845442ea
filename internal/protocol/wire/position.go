// Package wire holds what clients and servers must agree on beyond the protobuf messages: positions,
// limits, and the packed encodings of transactions, changes and doorbells. The encodings are read in
// place, so decoded byte slices alias their input.
package wire

import (
	"cmp"
	"fmt"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// Position is the Raft term and index of a shard's last state-changing entry.
type Position struct {
	Epoch      uint64
	Generation uint64
}

// Compare orders positions by epoch, then generation.
func (p Position) Compare(other Position) int {
	if p.Epoch != other.Epoch {
		return cmp.Compare(p.Epoch, other.Epoch)
	}
	return cmp.Compare(p.Generation, other.Generation)
}

// IsAfter reports whether p can follow earlier in one history, in which neither epoch nor generation decreases.
func (p Position) IsAfter(earlier Position) bool {
	return p.Generation > earlier.Generation && p.Epoch >= earlier.Epoch
}

func (p Position) String() string { return fmt.Sprintf("(%d, %d)", p.Epoch, p.Generation) }

// Root is a published root. Hashes recur, so only the position orders roots.
type Root struct {
	Position
	Hash tree.Hash
}

func (r Root) String() string { return fmt.Sprintf("%s at %s", r.Hash, r.Position) }

// Covers reports whether r is earlier, or after it.
func (r Root) Covers(earlier Root) bool { return r.IsAfter(earlier.Position) || r == earlier }

// ToProto returns r as a message of the routed protocol.
func (r Root) ToProto() *rootdiffv1.Root {
	return &rootdiffv1.Root{Epoch: r.Epoch, Generation: r.Generation, Hash: r.Hash[:]}
}

// ParseRoot is the inverse of Root.ToProto.
func ParseRoot(message *rootdiffv1.Root) (Root, error) {
	if size := len(message.GetHash()); size != len(tree.Hash{}) {
		return Root{}, apierror.New(apierror.InvalidArgument, "root hash: expected %d bytes, actual %d", len(tree.Hash{}), size)
	}
	return Root{Position{message.Epoch, message.Generation}, tree.Hash(message.Hash)}, nil
}
