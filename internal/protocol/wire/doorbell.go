package wire

import (
	"encoding/binary"

	"github.com/fourwinds-freight/rootdiff/tree"
)

// DoorbellBytes is the size of a packed doorbell: shard (2), depth (1), epoch (5), generation (8),
// all little-endian, and the root hash (32). The prior root is the subscriber's own last root, so it
// is not sent, and subscribers can share a frame.
const DoorbellBytes = 48

// Doorbell announces a shard's latest published root.
type Doorbell struct {
	Shard uint32
	// Depth is the minimum write-back depth of the changes that the doorbell covers.
	Depth uint8
	Root  Root
}

// AppendDoorbell appends one packed doorbell.
func AppendDoorbell(buffer []byte, doorbell *Doorbell) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(doorbell.Shard)|uint64(doorbell.Depth)<<16|doorbell.Root.Epoch<<24)
	return append(binary.LittleEndian.AppendUint64(buffer, doorbell.Root.Generation), doorbell.Root.Hash[:]...)
}

// PackedDoorbell is read in place, since a client receives hundreds in each frame.
type PackedDoorbell [DoorbellBytes]byte

// GetShard returns Doorbell.Shard.
func (p *PackedDoorbell) GetShard() uint32 { return uint32(binary.LittleEndian.Uint16(p[:])) }

// GetDepth returns Doorbell.Depth.
func (p *PackedDoorbell) GetDepth() uint8 { return p[2] }

// GetPosition returns the position of Doorbell.Root.
func (p *PackedDoorbell) GetPosition() Position {
	return Position{binary.LittleEndian.Uint64(p[:]) >> 24, binary.LittleEndian.Uint64(p[8:])}
}

// GetHash returns the hash of Doorbell.Root, which aliases p.
func (p *PackedDoorbell) GetHash() *tree.Hash { return (*tree.Hash)(p[16:]) }

// Decode reads the first DoorbellBytes of data, which must be that long.
func (d *Doorbell) Decode(data []byte) {
	packed := (*PackedDoorbell)(data)
	*d = Doorbell{packed.GetShard(), packed.GetDepth(), Root{packed.GetPosition(), *packed.GetHash()}}
}
