package wire

import (
	"encoding/binary"
	"math"
)

// depthMark records the minimum write-back depth of one update.
type depthMark struct {
	sequence uint64
	depth    uint8
}

// DepthHistory answers "what is the minimum depth since sequence number s" for any number of readers without
// state per reader. Sequence numbers and depths both increase, so it has at most one mark per depth. Between
// processes the sequence numbers are a shard's generations.
type DepthHistory []depthMark

// AddMark records an update. It modifies the receiver's array.
func (h DepthHistory) AddMark(sequence uint64, depth uint8) DepthHistory {
	depth = min(depth, MaxDepth)
	for len(h) > 0 && h[len(h)-1].depth >= depth {
		h = h[:len(h)-1]
	}
	return append(h, depthMark{sequence, depth})
}

// GetMinimumAfter returns the minimum depth of the updates after sequence, or 0 if there are none.
func (h DepthHistory) GetMinimumAfter(sequence uint64) uint8 {
	for _, mark := range h {
		if mark.sequence > sequence {
			return mark.depth
		}
	}
	return 0
}

// AppendDepthHistory appends the packed history of a doorbell's shard: the shard, the number of marks, and each
// mark's generation and depth. It omits a history that ends at depth 0, which the doorbell implies.
func AppendDepthHistory(buffer []byte, shard uint32, history DepthHistory) []byte {
	if !history.EndsWithWriteBack() {
		return buffer
	}
	return AppendDepthMarks(binary.AppendUvarint(buffer, uint64(shard)), history)
}

// EndsWithWriteBack reports whether any result of GetMinimumAfter is above 0.
func (h DepthHistory) EndsWithWriteBack() bool { return len(h) > 0 && h[len(h)-1].depth > 0 }

// AppendDepthMarks appends the number of marks, and each mark's sequence number and depth.
func AppendDepthMarks(buffer []byte, history DepthHistory) []byte {
	buffer = append(buffer, uint8(len(history)))
	for _, mark := range history {
		buffer = append(binary.AppendUvarint(buffer, mark.sequence), mark.depth)
	}
	return buffer
}

// ReadDepthHistory returns the history of doorbell's shard up to doorbell, in the capacity of buffer. Call it for
// each doorbell of a frame, in order. If the frame has no history for the shard, doorbell extends previous.
func (d *Decoder) ReadDepthHistory(buffer, previous DepthHistory, doorbell *Doorbell) DepthHistory {
	if d.PeekDepthHistoryShard() != uint64(doorbell.Shard) {
		return append(buffer[:0], previous...).AddMark(doorbell.Root.Generation, doorbell.Depth)
	}
	d.ReadUvarint()
	return d.ReadDepthMarks(buffer)
}

// PeekDepthHistoryShard returns the shard of the next packed history, or math.MaxUint64 if there is none.
func (d Decoder) PeekDepthHistoryShard() uint64 {
	if d.Len() == 0 {
		return math.MaxUint64
	}
	return d.ReadUvarint()
}

// ReadDepthMarks is the inverse of AppendDepthMarks. It uses the capacity of buffer.
func (d *Decoder) ReadDepthMarks(buffer DepthHistory) DepthHistory {
	buffer = buffer[:0]
	for range d.ReadUint8() {
		buffer = buffer.AddMark(d.ReadUvarint(), d.ReadUint8())
	}
	return buffer
}
