package tree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
)

// decoder consumes a byte slice. After a failure, all reads return zero values.
type decoder struct {
	data      []byte
	offset    int
	hasFailed bool
}

func (d *decoder) getUnreadLength() int { return len(d.data) - d.offset }

func (d *decoder) markFailed() { d.offset, d.hasFailed = len(d.data), true }

func (d *decoder) readBytes(length int) []byte {
	if length > d.getUnreadLength() {
		d.markFailed()
		return nil
	}
	d.offset += length
	return d.data[d.offset-length : d.offset]
}

func (d *decoder) readByte() byte {
	if result := d.readBytes(1); !d.hasFailed {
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
	if d.hasFailed {
		return
	}
	*node.getEntryHash(index) = Hash(hash)
	zigzag, packedSize, depth := d.readUvarint(math.MaxUint64), uint64(0), uint8(0)
	*locator += Locator(zigzag>>1 ^ -(zigzag & 1))
	if node.level == 0 {
		packedSize = d.readUvarint(math.MaxUint32<<1 | 1)
		if packedSize&1 != 0 {
			depth = d.readByte()
		}
	}
	node.setMetadata(index, *locator, uint32(packedSize>>1), depth)
}

// DecodeNode reads and decodes the node that Flush stored at locator, which takes one or two
// records. An error is that of records, or wraps ErrCorruptNode.
func DecodeNode(records RecordReader, locator Locator) (*Node, error) {
	l := loaderPool.Get().(*loader)
	defer loaderPool.Put(l)
	l.forgetBase()
	return l.decodeNode(new(nodeBuffer), records, locator)
}

// nodeDecoder decodes the nodes of one storage. It keeps the last full record, because both sides of
// a diff often share it.
type nodeDecoder struct {
	base       *Node // in baseBuffer, or nil
	baseBuffer nodeBuffer
	delta      []byte
}

func (d *nodeDecoder) forgetBase() { d.base = nil }

func (d *nodeDecoder) hasBase(locator Locator) bool {
	return d.base != nil && d.base.getBase().locator == locator
}

// decodeNode returns a node in buffer.
func (d *nodeDecoder) decodeNode(buffer *nodeBuffer, records RecordReader, locator Locator) (*Node, error) {
	if !d.hasBase(locator) {
		record, err := readRecord(records, locator)
		if err != nil {
			return nil, err
		}
		if kind := record[2]; kind == valuesDeltaKind || kind == keysDeltaKind {
			// The next read invalidates record.
			d.delta = append(d.delta[:0], record...)
			return d.applyDelta(buffer, records, d.delta)
		}
		if err := d.decodeBase(record, locator); err != nil {
			return nil, err
		}
	}
	return cloneNode(buffer, d.base), nil
}

func (d *nodeDecoder) decodeBase(record []byte, locator Locator) (err error) {
	if d.base, err = decodeFullRecord(&d.baseBuffer, record); err == nil {
		d.base.getBase().locator = locator
	}
	return err
}

// applyDelta returns, in buffer, the result of a delta record, which has a complete header.
func (d *nodeDecoder) applyDelta(buffer *nodeBuffer, records RecordReader, delta []byte) (node *Node, err error) {
	input, keyBytes := decoder{data: delta, offset: encodingHeaderBytes}, 0
	link := baseLink{locator: Locator(input.readUvarint(math.MaxUint64)), changedMask: input.readUvarint(math.MaxUint64)}
	if delta[2] == keysDeltaKind {
		link.insertedMask, link.keptMask = input.readUvarint(math.MaxUint64), input.readUvarint(math.MaxUint64)
		keyBytes = int(input.readUvarint(maxFanout * MaxKeyBytes))
	}
	if input.hasFailed || link.changedMask|link.keptMask == 0 || link.insertedMask&^link.changedMask != 0 || delta[2] == keysDeltaKind && link.keptMask == 0 {
		return nil, fmt.Errorf("%w: invalid delta header %+v", ErrCorruptNode, link)
	}
	if !d.hasBase(link.locator) {
		record, err := readRecord(records, link.locator)
		if err == nil {
			err = d.decodeBase(record, link.locator)
		}
		if err != nil {
			return nil, err
		}
	}
	base, count := d.base, d.base.getLength()
	if link.keptMask != 0 {
		count = bits.OnesCount64(link.keptMask) + bits.OnesCount64(link.insertedMask)
	}
	if delta[1] != base.level || count > maxFanout || bits.Len64(link.changedMask) > count || bits.Len64(link.keptMask) > base.getLength() {
		return nil, fmt.Errorf("%w: a delta on level %d with masks %+v does not fit its base on level %d with %d entries",
			ErrCorruptNode, delta[1], link, base.level, base.count)
	}
	if link.keptMask == 0 {
		node = cloneNode(buffer, base)
		for previousLocator, mask := Locator(0), link.changedMask; mask != 0; mask &= mask - 1 {
			input.readValue(node, bits.TrailingZeros64(mask), &previousLocator)
		}
	} else {
		node = startNode(buffer, base.level, count, keyBytes)
		input.mergeEntries(node, base, link)
	}
	if input.hasFailed || input.getUnreadLength() > 0 {
		return nil, fmt.Errorf("%w: a delta is truncated, has a field out of range or has %d trailing bytes", ErrCorruptNode, input.getUnreadLength())
	}
	*node.getBase() = link
	return node, nil
}

// mergeEntries fills node, which has been reset, from base and from the entries of a delta.
func (d *decoder) mergeEntries(node, base *Node, link baseLink) {
	var previousKey []byte
	var previousLocator Locator
	for index, unreadMask := 0, link.keptMask; index < node.getLength() && !d.hasFailed; index++ {
		if link.insertedMask>>index&1 != 0 {
			previousKey = d.readKey(node, index, previousKey)
			d.readValue(node, index, &previousLocator)
			continue
		}
		baseIndex := bits.TrailingZeros64(unreadMask)
		unreadMask &= unreadMask - 1
		key := base.getKey(baseIndex)
		followsInsert := link.insertedMask<<1>>index&1 != 0
		if !node.hasKeySpace(index, len(key)) || followsInsert && bytes.Compare(previousKey, key) >= 0 {
			d.markFailed()
			return
		}
		previousKey = node.allocateKey(index, len(key))
		copy(previousKey, key)
		if link.changedMask>>index&1 != 0 {
			d.readValue(node, index, &previousLocator)
		} else {
			*node.getEntryHash(index) = *base.getEntryHash(baseIndex)
			copy(node.getMetadata(index, index+1), base.getMetadata(baseIndex, baseIndex+1))
		}
	}
	d.finishKeys(node)
}

func (n *Node) hasKeySpace(index, length int) bool {
	return int(n.getOffsets()[index])+keyLengthBytes+length <= len(n.getKeys())
}

// readKey decodes the key of entry index into node. It must be greater than previousKey, unless index is 0.
func (d *decoder) readKey(node *Node, index int, previousKey []byte) []byte {
	shared := int(d.readUvarint(uint64(len(previousKey))))
	suffix := d.readBytes(int(d.readUvarint(uint64(MaxKeyBytes - shared))))
	if d.hasFailed || !node.hasKeySpace(index, shared+len(suffix)) ||
		index > 0 && (len(suffix) == 0 || shared < len(previousKey) && suffix[0] <= previousKey[shared]) {
		d.markFailed()
		return nil
	}
	key := node.allocateKey(index, shared+len(suffix))
	copy(key, previousKey[:shared])
	copy(key[shared:], suffix)
	return key
}

// finishKeys completes node, or fails if its keys are shorter than the record stated.
func (d *decoder) finishKeys(node *Node) {
	if d.hasFailed || int(node.getOffsets()[node.count]) != len(node.getKeys()) {
		d.markFailed()
		return
	}
	node.finishKeys()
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

func decodeFullRecord(buffer *nodeBuffer, record []byte) (*Node, error) {
	level, count, input := record[1], int(record[2]), decoder{data: record, offset: encodingHeaderBytes}
	keyBytes := int(input.readUvarint(uint64(count * min(len(record), MaxKeyBytes))))
	if input.hasFailed || level > maxLevel || count == 0 || count > maxFanout {
		return nil, fmt.Errorf("%w: invalid header with level %d and entry count %d", ErrCorruptNode, level, count)
	}
	node := startNode(buffer, level, count, keyBytes)
	var previousKey []byte
	var previousLocator Locator
	for index := 0; index < count && !input.hasFailed; index++ {
		previousKey = input.readKey(node, index, previousKey)
		input.readValue(node, index, &previousLocator)
	}
	input.finishKeys(node)
	if input.hasFailed || input.getUnreadLength() != 0 {
		return nil, fmt.Errorf("%w: a record of %d entries is truncated, has a field out of range, keys out of order or %d trailing bytes",
			ErrCorruptNode, count, input.getUnreadLength())
	}
	return node, nil
}
