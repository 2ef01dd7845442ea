package wire

import "encoding/binary"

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

// Decode reads the first DoorbellBytes of data, which must be that long.
func (d *Doorbell) Decode(data []byte) {
	header := binary.LittleEndian.Uint64(data)
	d.Shard, d.Depth, d.Root.Epoch = uint32(header&0xffff), uint8(header>>16), header>>24
	d.Root.Generation = binary.LittleEndian.Uint64(data[8:])
	d.Root.Hash = [32]byte(data[16:DoorbellBytes])
}
