package tree

import (
	"encoding/binary"
	"math/bits"

	"github.com/fourwinds-freight/rootdiff/internal/base/byteprefix"
)

// The stored encoding of a node is independent of its hash. A record is full, or a delta against an
// earlier full record, its base. All integers after the first three bytes are varints.
//
//	full    version, level, entry count (one byte each), total length of the keys, and for each entry:
//	        key, value
//	delta   version, level, kind (one byte each), and the fields of a baseLink: locator and changedMask;
//	        for keysDeltaKind also insertedMask, keptMask and the total length of the keys. Then for
//	        each changed entry: key if it is inserted, value
//	key     length shared with the previous key of the node, suffix length, suffix
//	value   hash, locator minus the previous locator in the record (signed)
//	        and in a leaf: size*2 + (1 if depth is nonzero), then the depth byte if it is nonzero
const (
	encodingVersion     = 1
	encodingHeaderBytes = 3
	// The kinds of a delta with the keys of its base, and with other keys. Neither is an entry count.
	valuesDeltaKind, keysDeltaKind = 0, 255
	// typicalEntryBytes is the usual encoded size of an entry without its key suffix.
	typicalEntryBytes = HashSize + 8
	// maxDeltaPercent bounds the entries of a delta. Each delta repeats the entries of the previous
	// one, so beyond this a new base costs less.
	maxDeltaPercent = 40
)

// estimateEncodedSize estimates a full record. It depends on the keys only, so an update does not change it.
func (n *Node) estimateEncodedSize() int {
	if n.isPendingDelta {
		return len(n.getPendingDelta())
	}
	keyBytes := int(n.size) - n.getKeysOffset()
	return keyBytes + int(n.prefixLength) + n.getLength()*(typicalEntryBytes-keyLengthBytes-int(n.prefixLength))
}

// prefersDelta reports whether the next record of the node should be a delta.
func (n *Node) prefersDelta() bool {
	link := n.getBase()
	return link.locator != 0 && link.changedMask|link.keptMask != 0 && 100*bits.OnesCount64(link.changedMask) <= maxDeltaPercent*n.getLength()
}

func (n *Node) appendFullRecord(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, encodingVersion, n.level, n.count), uint64(n.countKeyBytes(0, n.getLength())))
	var previousLocator Locator
	for index := range n.getLength() {
		buffer = n.appendValue(n.appendKey(buffer, index), index, &previousLocator)
	}
	return buffer
}

func (n *Node) appendDeltaRecord(buffer []byte) []byte {
	link, kind := n.getBase(), byte(keysDeltaKind)
	fields := []uint64{uint64(link.locator), link.changedMask, link.insertedMask, link.keptMask, uint64(n.countKeyBytes(0, n.getLength()))}
	if link.keptMask == 0 {
		kind, fields = valuesDeltaKind, fields[:2]
	}
	buffer = append(buffer, encodingVersion, n.level, kind)
	for _, field := range fields {
		buffer = binary.AppendUvarint(buffer, field)
	}
	for previousLocator, mask := Locator(0), link.changedMask; mask != 0; mask &= mask - 1 {
		index := bits.TrailingZeros64(mask)
		if link.insertedMask>>index&1 != 0 {
			buffer = n.appendKey(buffer, index)
		}
		buffer = n.appendValue(buffer, index, &previousLocator)
	}
	return buffer
}

func (n *Node) appendKey(buffer []byte, index int) []byte {
	key, shared := n.getKey(index), 0
	if index > 0 {
		shared = byteprefix.CountShared(n.getKey(index-1), key)
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(shared)), uint64(len(key)-shared)), key[shared:]...)
}

func (n *Node) appendValue(buffer []byte, index int, previousLocator *Locator) []byte {
	value := n.getValue(index)
	buffer = binary.AppendVarint(append(buffer, value.Hash[:]...), int64(value.Locator-*previousLocator))
	*previousLocator = value.Locator
	if n.level == 0 {
		buffer = binary.AppendUvarint(buffer, uint64(value.Size)<<1|uint64(min(value.Depth, 1)))
		if value.Depth != 0 {
			buffer = append(buffer, value.Depth)
		}
	}
	return buffer
}
