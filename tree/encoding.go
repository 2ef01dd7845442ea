package tree

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
)

// The stored encoding of a node is independent of its hash. A record is full, or a delta against an
// earlier full record with the same keys, its base. All integers after the first three bytes are varints.
//
//	full    version, level, entry count (one byte each), total length of the keys, and for each entry:
//	        length shared with the previous key, suffix length, suffix, value
//	delta   version, level, 0 (one byte each), locator of the base, bit mask of the entries that
//	        differ from it, and for each of those: value
//	value   hash, locator minus the previous locator in the record (signed)
//	        and in a leaf: size*2 + (1 if depth is nonzero), then the depth byte if it is nonzero
const (
	encodingVersion     = 1
	encodingHeaderBytes = 3
	// typicalEntryBytes is the usual encoded size of an entry without its key suffix.
	typicalEntryBytes = HashSize + 8
	maxValueBytes     = HashSize + binary.MaxVarintLen64 + binary.MaxVarintLen32 + 1
	// maxDeltaPercent bounds the entries of a delta. Each delta repeats the entries of the previous
	// one, so beyond this a new base costs less. journal/checkpoint-layout.md has the measurements.
	maxDeltaPercent = 40
)

// estimateEncodedSize estimates a full record. It depends on the keys only, so an update does not change it.
func (n *Node) estimateEncodedSize() int {
	keyBytes := len(n.data) - n.getKeysOffset() - 1
	return keyBytes + int(n.prefixLength) + n.getLength()*(typicalEntryBytes-keyLengthBytes-int(n.prefixLength))
}

// prefersDelta reports whether the next record of the node should be a delta.
func (n *Node) prefersDelta() bool {
	base, changedMask := n.getBase()
	return base != 0 && changedMask != 0 && 100*bits.OnesCount64(changedMask) <= maxDeltaPercent*n.getLength()
}

func (n *Node) appendFullRecord(buffer []byte) []byte {
	buffer = append(buffer, encodingVersion, n.level, n.count)
	buffer = binary.AppendUvarint(buffer, uint64(len(n.data)-n.getKeysOffset()-1-keyLengthBytes*n.getLength()))
	var previousKey []byte
	var previousLocator Locator
	for index := range n.getLength() {
		key := n.getKey(index)
		shared := countCommonPrefix(previousKey, key)
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(shared)), uint64(len(key)-shared))
		buffer, previousKey = n.appendValue(append(buffer, key[shared:]...), index, &previousLocator), key
	}
	return buffer
}

func (n *Node) appendDeltaRecord(buffer []byte) []byte {
	base, changedMask := n.getBase()
	buffer = binary.AppendUvarint(binary.AppendUvarint(append(buffer, encodingVersion, n.level, 0), uint64(base)), changedMask)
	for previousLocator := Locator(0); changedMask != 0; changedMask &= changedMask - 1 {
		buffer = n.appendValue(buffer, bits.TrailingZeros64(changedMask), &previousLocator)
	}
	return buffer
}

func (n *Node) appendValue(buffer []byte, index int, previousLocator *Locator) []byte {
	value := n.getValue(index)
	buffer = binary.AppendVarint(append(buffer, value.Hash[:]...), int64(value.Locator-*previousLocator))
	if *previousLocator = value.Locator; n.level == 0 {
		buffer = binary.AppendUvarint(buffer, uint64(value.Size)<<1|uint64(min(value.Depth, 1)))
		if value.Depth != 0 {
			buffer = append(buffer, value.Depth)
		}
	}
	return buffer
}

// decoder consumes a byte slice. After a failure, all reads return zero values.
type decoder struct {
	data   []byte
	offset int
	failed bool
}

func (d *decoder) getUnreadLength() int { return len(d.data) - d.offset }

func (d *decoder) markFailed() { d.offset, d.failed = len(d.data), true }

func (d *decoder) readBytes(length int) []byte {
	if length > d.getUnreadLength() {
		d.markFailed()
		return nil
	}
	d.offset += length
	return d.data[d.offset-length : d.offset]
}

func (d *decoder) readByte() byte {
	if result := d.readBytes(1); !d.failed {
		return result[0]
	}
	return 0
}

func (d *decoder) readUvarint(limit uint64) uint64 {
	value, length := binary.Uvarint(d.data[d.offset:])
	if length <= 0 || value > limit {
		d.markFailed()
		return 0
	}
	d.offset += length
	return value
}

// readValue decodes the value of entry index into node.
func (d *decoder) readValue(node *Node, index int, locator *Locator) {
	hash := d.readBytes(HashSize)
	if d.failed {
		return
	}
	*node.getEntryHash(index) = Hash(hash)
	zigzag, packedSize, depth := d.readUvarint(math.MaxUint64), uint64(0), uint8(0)
	if *locator += Locator(zigzag>>1 ^ -(zigzag & 1)); node.level == 0 {
		if packedSize = d.readUvarint(math.MaxUint32<<1 | 1); packedSize&1 != 0 {
			depth = d.readByte()
		}
	}
	node.setMetadata(index, *locator, uint32(packedSize>>1), depth)
}

// DecodeNode reads and decodes the node that Flush stored at locator, which takes one or two
// records. An error is that of records, or wraps ErrCorruptNode.
func DecodeNode(records RecordReader, locator Locator) (*Node, error) {
	node := new(Node)
	if err := decodeNode(node, node, records, locator); err != nil {
		return nil, err
	}
	return node, nil
}

// decodeNode overwrites node and reuses its memory. base may be node, or else keeps the last full
// record between calls, because both sides of a diff often share it.
func decodeNode(node, base *Node, records RecordReader, locator Locator) error {
	var delta decoder
	var changedMask uint64
	var level uint8
	if !base.isFullRecordAt(locator) {
		record, err := readRecord(records, locator)
		if err != nil {
			return err
		}
		if record[2] == 0 {
			// The next read invalidates record.
			delta.data = append(make([]byte, 0, maxFanout*maxValueBytes/2), record[encodingHeaderBytes:]...)
			level, locator, changedMask = record[1], Locator(delta.readUvarint(math.MaxUint64)), delta.readUvarint(math.MaxUint64)
			if changedMask == 0 {
				return fmt.Errorf("%w: invalid delta header", ErrCorruptNode)
			}
		}
		if !base.isFullRecordAt(locator) {
			if changedMask != 0 {
				if record, err = readRecord(records, locator); err != nil {
					return err
				}
			}
			if err := base.decodeFullRecord(record); err != nil {
				base.count = 0
				return err
			}
			base.setBase(locator, 0)
		}
	}
	if node != base {
		data := append(node.data[:0], base.data...)
		*node = *base
		node.data = data
	}
	if changedMask == 0 {
		return nil
	}
	if level != node.level || bits.Len64(changedMask) > node.getLength() {
		return fmt.Errorf("%w: a delta on level %d with mask %#x does not fit its base on level %d with %d entries",
			ErrCorruptNode, level, changedMask, node.level, node.count)
	}
	node.setBase(locator, changedMask)
	for previousLocator := Locator(0); changedMask != 0; changedMask &= changedMask - 1 {
		delta.readValue(node, bits.TrailingZeros64(changedMask), &previousLocator)
	}
	if delta.failed || delta.getUnreadLength() > 0 {
		return fmt.Errorf("%w: a delta is truncated or has %d trailing bytes", ErrCorruptNode, delta.getUnreadLength())
	}
	return nil
}

func (n *Node) isFullRecordAt(locator Locator) bool {
	if n.count == 0 {
		return false
	}
	base, changedMask := n.getBase()
	return base == locator && changedMask == 0
}

// readRecord returns a record with a complete header of a known version.
func readRecord(records RecordReader, locator Locator) ([]byte, error) {
	record, err := records.ReadRecord(locator)
	switch {
	case err != nil:
		return nil, err
	case len(record) < encodingHeaderBytes:
		return nil, fmt.Errorf("%w: expected at least %d bytes, actual %d", ErrCorruptNode, encodingHeaderBytes, len(record))
	case record[0] != encodingVersion:
		return nil, fmt.Errorf("%w: expected encoding version %d, actual %d", ErrCorruptNode, encodingVersion, record[0])
	}
	return record, nil
}

func (n *Node) decodeFullRecord(record []byte) error {
	level, count, input := record[1], int(record[2]), decoder{data: record, offset: encodingHeaderBytes}
	keyBytes := int(input.readUvarint(uint64(count * min(len(record), MaxKeyBytes))))
	if input.failed || level > maxLevel || count == 0 || count > maxFanout {
		return fmt.Errorf("%w: invalid header with level %d and entry count %d", ErrCorruptNode, level, count)
	}
	n.resetEntries(level, count, keyBytes)
	var previousKey []byte
	var previousLocator Locator
	for index := range count {
		shared := int(input.readUvarint(uint64(len(previousKey))))
		suffix := input.readBytes(int(input.readUvarint(MaxKeyBytes)))
		input.readValue(n, index, &previousLocator)
		keyLength := shared + len(suffix)
		if input.failed || keyLength > min(keyBytes, MaxKeyBytes) {
			return fmt.Errorf("%w: entry %d of %d is truncated or has a field out of range", ErrCorruptNode, index, count)
		}
		if index > 0 && (len(suffix) == 0 || shared < len(previousKey) && suffix[0] <= previousKey[shared]) {
			return fmt.Errorf("%w: key %d of %d is not greater than the previous key", ErrCorruptNode, index, count)
		}
		key := n.allocateKey(index, keyLength)
		copy(key, previousKey[:shared])
		copy(key[shared:], suffix)
		previousKey, keyBytes = key, keyBytes-keyLength
	}
	if input.getUnreadLength() != 0 || keyBytes != 0 {
		return fmt.Errorf("%w: %d trailing bytes and %d missing key bytes", ErrCorruptNode, input.getUnreadLength(), keyBytes)
	}
	n.finishKeys()
	return nil
}
