package wire

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	// ConsumerReportInterval is the time between two reports of a named consumer.
	ConsumerReportInterval = 5 * time.Second
	// SlotRequestTimeout bounds a client's report, or reopening of a slot, on one node. The node waits for the metadata leader for 3/4 of it.
	SlotRequestTimeout = time.Second
)

// SlotID names one store of cursors of a named consumer or a group. The cursors carry it, and so does each read from them.
// The zero value means no slot.
type SlotID struct {
	// NameHash is HashConsumerName of the name. Number is odd for a group, and random and even for any other consumer.
	NameHash, Number uint64
}

// HashConsumerName never returns 0.
func HashConsumerName(name string) uint64 { return hashText(name) }

func hashText(text string) uint64 {
	hash := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(hash[:]) | 1
}

// DrawSlotID returns a new slot of the consumer name.
func DrawSlotID(name string) SlotID {
	return SlotID{NameHash: HashConsumerName(name), Number: rand.Uint64() &^ 1}
}

// GroupInstancePrefix starts the instance of a group in the list of consumers.
const GroupInstancePrefix = "group"

// NewGroupSlotID returns the slot that the members of a group share. instance is DescribeInstance of GroupInstancePrefix and its prefixes.
func NewGroupSlotID(name, instance string) SlotID {
	return SlotID{NameHash: HashConsumerName(name), Number: hashText(fmt.Sprintf("%d %s%s", len(name), name, instance))}
}

// IsGroup reports whether id is a result of NewGroupSlotID.
func (id SlotID) IsGroup() bool { return id.Number&1 != 0 }

// Compare orders slots by name hash and number.
func (id SlotID) Compare(other SlotID) int {
	return cmp.Or(cmp.Compare(id.NameHash, other.NameHash), cmp.Compare(id.Number, other.Number))
}

// String returns 32 hexadecimal digits.
func (id SlotID) String() string { return fmt.Sprintf("%016x%016x", id.NameHash, id.Number) }

// OpenSlot is a slot and the shards that serve it.
type OpenSlot struct {
	ID     SlotID
	Shards ShardBitmap
}

// ShardBitmap is a set of shards, in which bit i%8 of byte i/8 stands for shard i.
type ShardBitmap []byte

// HasShard reports whether shard is in b.
func (b ShardBitmap) HasShard(shard uint32) bool {
	return int(shard/8) < len(b) && b[shard/8]&(1<<(shard%8)) != 0
}

// AddShard returns b with shard, as append does.
func (b ShardBitmap) AddShard(shard uint32) ShardBitmap {
	for len(b) <= int(shard/8) {
		b = append(b, 0)
	}
	b[shard/8] |= 1 << (shard % 8)
	return b
}
