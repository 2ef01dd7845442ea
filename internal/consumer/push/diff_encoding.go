package push

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"

	"google.golang.org/grpc/peer"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// getMinCompressedBytes returns the size from which the pushes of the stream with context ctx are compressed. That takes 2 µs per
// write and more than halves the traffic, so it gains nothing within a host; see journal/push-overload.md.
func getMinCompressedBytes(ctx context.Context) int {
	minBytes := math.MaxInt
	if sender, found := peer.FromContext(ctx); found {
		if local, remote := parseIP(sender.LocalAddr), parseIP(sender.Addr); local.IsValid() && remote.IsValid() && !remote.IsLoopback() && remote != local {
			minBytes = 4 << 10
		}
	}
	return failpoint.SelectLimit(minBytes, 64)
}

// parseIP returns the zero value unless address has an IP address. That of a framed connection is no *net.TCPAddr.
func parseIP(address net.Addr) netip.Addr {
	parsed, _ := netip.ParseAddrPort(fmt.Sprint(address))
	return parsed.Addr()
}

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
	// compressed is the result of compressData, or empty before its first call.
	compressed []byte
}

type packedOffset struct{ data, fingerprints int }

func (e *diffEncoding) reset(changes []history.LiveChange) {
	e.changes = changes
	for detail := range e.byDetail {
		packed := &e.byDetail[detail]
		packed.data, packed.fingerprints, packed.offsets = packed.data[:0], packed.fingerprints[:0], packed.offsets[:0]
		packed.compressed = packed.compressed[:0]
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

// compressData returns the compressed form of all data. It is empty after an error, which needs more data than a push may have.
func (p *packedChanges) compressData() []byte {
	if len(p.compressed) == 0 {
		p.compressed, _ = wire.CompressChanges(slices.Grow(p.compressed, wire.GetMaxCompressedBytes(len(p.data))), p.data)
	}
	return p.compressed
}

// selectedChanges is the part of a diff that one subscription gets.
type selectedChanges struct {
	packed *packedChanges
	// ranges are disjoint, and in the order of their keys.
	ranges []keyRange
}

// measureBytes returns the sizes before compression, which are 0 for a nil receiver.
func (s *selectedChanges) measureBytes() (changeBytes, fingerprintBytes int) {
	if s == nil {
		return 0, 0
	}
	offsets := s.packed.offsets
	for _, matched := range s.ranges {
		changeBytes += offsets[matched.end].data - offsets[matched.start].data
		fingerprintBytes += offsets[matched.end].fingerprints - offsets[matched.start].fingerprints
	}
	return changeBytes, fingerprintBytes
}

// isInPackedOrder can be false for a joiner, whose range of a later prefix may have been picked for an earlier joiner.
func (s *selectedChanges) isInPackedOrder() bool {
	return slices.IsSortedFunc(s.ranges, func(a, b keyRange) int { return cmp.Compare(a.start, b.start) })
}

// appendPush appends push with the changes. A nil receiver makes it a wire.PushProgress.
func (s *selectedChanges) appendPush(buffer []byte, push *wire.Push, minCompressedBytes int) []byte {
	if s == nil {
		push.Kind = wire.PushProgress
		return wire.AppendPushHeader(buffer, push, 0)
	}
	offsets := s.packed.offsets
	changeBytes, fingerprintBytes := s.measureBytes()
	push.Kind, push.ChangeCount = wire.PushDiff, uint32(fingerprintBytes/wire.FingerprintBytes)
	// Only the whole diff is compressed, since that serves all its subscriptions.
	if changeBytes == len(s.packed.data) && changeBytes >= minCompressedBytes && s.isInPackedOrder() {
		if compressed := s.packed.compressData(); len(compressed) > 0 {
			push.IsCompressed = true
			return append(append(wire.AppendPushHeader(buffer, push, len(compressed)), compressed...), s.packed.fingerprints...)
		}
	}
	buffer = wire.AppendPushHeader(buffer, push, changeBytes)
	for _, matched := range s.ranges {
		buffer = append(buffer, s.packed.data[offsets[matched.start].data:offsets[matched.end].data]...)
	}
	for _, matched := range s.ranges {
		buffer = append(buffer, s.packed.fingerprints[offsets[matched.start].fingerprints:offsets[matched.end].fingerprints]...)
	}
	return buffer
}
