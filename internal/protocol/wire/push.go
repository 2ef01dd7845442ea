package wire

import (
	"encoding/binary"
	"time"
)

const (
	// MaxPushBytes bounds the changes of one push. A longer diff is read in pages, whose fixed costs it outweighs.
	MaxPushBytes = 256 << 10
	// MaxEmptyPushDelay is how long after a subscription's last push a node may withhold one without changes.
	MaxEmptyPushDelay = 250 * time.Millisecond
)

// Push is a complete diff of a subscription, from the target of its previous one, or else its end.
type Push struct {
	SubscriptionID uint64
	// IsEnd is true if the node has dropped the subscription. The remaining fields are then unset.
	IsEnd bool
	// FromGeneration lets the receiver verify that the pushes are consecutive.
	FromGeneration uint64
	To             Root
	// Depth is the minimum write-back depth of the roots that the diff covers, whatever its filter.
	Depth       uint8
	ChangeCount uint32
	// Changes is packed by AppendChange, in key order.
	Changes []byte
}

// endDepth takes the position of Depth in the end of a subscription.
const endDepth = 0xff

// AppendPushHeader appends a packed push up to its changes, of which changeBytes must follow. It ignores push.Changes.
func AppendPushHeader(buffer []byte, push *Push, changeBytes int) []byte {
	buffer = binary.AppendUvarint(buffer, push.SubscriptionID)
	if push.IsEnd {
		return append(buffer, endDepth)
	}
	buffer = append(append(buffer, push.Depth), push.To.Hash[:]...)
	return AppendUvarints(buffer, push.FromGeneration, push.To.Epoch, push.To.Generation, uint64(push.ChangeCount), uint64(changeBytes))
}

// ReadPush reads one packed push. Its changes alias the decoder's data.
func (d *Decoder) ReadPush() (push Push) {
	push.SubscriptionID = d.ReadUvarint()
	depth := d.ReadUint8()
	if depth == endDepth {
		push.IsEnd = true
		return push
	}
	push.Depth = min(depth, MaxDepth)
	copy(push.To.Hash[:], d.ReadFixed(uint64(len(push.To.Hash))))
	push.FromGeneration, push.To.Epoch, push.To.Generation = d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint()
	push.ChangeCount, push.Changes = uint32(d.ReadUvarint()), d.ReadBytes()
	return push
}
