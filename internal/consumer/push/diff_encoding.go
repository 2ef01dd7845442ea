package push

import (
	"encoding/binary"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// diffEncoding packs the changes of one diff once for each detail that a subscription needs.
type diffEncoding struct {
	changes  []history.LiveChange
	byDetail [history.DetailOldValue + 1]packedChanges
}

// packedChanges has the net changes that were selected with at least one detail. Those of a prefix are one range of bytes.
type packedChanges struct {
	data, fingerprints []byte
	// offsets has the start of each change of the diff, packed or not, and then the end. It is empty before the first use.
	offsets []packedOffset
}

type packedOffset struct{ data, fingerprints int }

func (e *diffEncoding) reset(changes []history.LiveChange) {
	e.changes = changes
	for detail := range e.byDetail {
		packed := &e.byDetail[detail]
		packed.data, packed.fingerprints, packed.offsets = packed.data[:0], packed.fingerprints[:0], packed.offsets[:0]
	}
}

func (e *diffEncoding) getEncoding(detail history.Detail) *packedChanges {
	packed := &e.byDetail[detail]
	if len(packed.offsets) > 0 {
		return packed
	}
	packed.offsets = append(packed.offsets, packedOffset{})
	for index := range e.changes {
		if change := &e.changes[index]; change.Kind != 0 && change.Detail >= detail {
			packed.appendChange(change, detail)
		}
		packed.offsets = append(packed.offsets, packedOffset{len(packed.data), len(packed.fingerprints)})
	}
	return packed
}

func (p *packedChanges) appendChange(change *history.LiveChange, detail history.Detail) {
	var value, oldValue []byte
	if detail >= history.DetailValue {
		value = change.Value
	}
	if detail == history.DetailOldValue {
		oldValue = change.OldValue
	}
	p.data = wire.AppendBytes(wire.AppendBytes(wire.AppendChangeHeader(p.data, change.Kind, change.Depth, change.Key), value), oldValue)
	p.fingerprints = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(p.fingerprints, change.OldFingerprint), change.Fingerprint)
}

// selectedChanges is the part of a diff that one subscription gets.
type selectedChanges struct {
	packed *packedChanges
	ranges []keyRange
}

// appendPush appends push with the changes. A nil receiver makes it a wire.PushProgress.
func (s *selectedChanges) appendPush(buffer []byte, push *wire.Push) []byte {
	if s == nil {
		push.Kind = wire.PushProgress
		return wire.AppendPushHeader(buffer, push, 0)
	}
	offsets, changeBytes, fingerprintBytes := s.packed.offsets, 0, 0
	for _, matched := range s.ranges {
		changeBytes += offsets[matched.end].data - offsets[matched.start].data
		fingerprintBytes += offsets[matched.end].fingerprints - offsets[matched.start].fingerprints
	}
	push.Kind, push.ChangeCount = wire.PushDiff, uint32(fingerprintBytes/wire.FingerprintBytes)
	buffer = wire.AppendPushHeader(buffer, push, changeBytes)
	for _, matched := range s.ranges {
		buffer = append(buffer, s.packed.data[offsets[matched.start].data:offsets[matched.end].data]...)
	}
	for _, matched := range s.ranges {
		buffer = append(buffer, s.packed.fingerprints[offsets[matched.start].fingerprints:offsets[matched.end].fingerprints]...)
	}
	return buffer
}
