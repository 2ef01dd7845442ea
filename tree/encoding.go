package tree

import (
	"encoding/binary"
	"fmt"
	"math"
)

// The stored encoding of a node is independent of its hash. All integers after the header are varints.
//
//	header  version, level, entry count (one byte each), total length of the keys
//	entry   length shared with the previous key, suffix length, suffix, hash,
//	        locator minus the previous locator (signed)
//	        and in a leaf: size*2 + (1 if depth is nonzero), then the depth byte if it is nonzero
const (
	encodingVersion     = 1
	encodingHeaderBytes = 3
	// typicalEntryBytes is the usual encoded size of an entry without its key suffix.
	typicalEntryBytes = HashSize + 8
)

// estimateEncodedSize depends on the keys only, so an update does not change it.
func (n *Node) estimateEncodedSize() int {
	keyBytes := len(n.data) - n.getKeysOffset() - 1
	return keyBytes + int(n.prefixLength) + n.getLength()*(typicalEntryBytes-keyLengthBytes-int(n.prefixLength))
}

func (n *Node) appendEncoded(buffer []byte) []byte {
	buffer = append(buffer, encodingVersion, n.level, n.count)
	buffer = binary.AppendUvarint(buffer, uint64(len(n.data)-n.getKeysOffset()-1-keyLengthBytes*n.getLength()))
	var previousKey []byte
	var previousLocator Locator
	for index := range n.getLength() {
		key, value, shared := n.getKey(index), n.getValue(index), 0
		if index > 0 {
			shared = int(n.prefixLength) + countCommonPrefix(previousKey[n.prefixLength:], key[n.prefixLength:])
		}
		buffer = binary.AppendUvarint(buffer, uint64(shared))
		buffer = binary.AppendUvarint(buffer, uint64(len(key)-shared))
		buffer = append(buffer, key[shared:]...)
		buffer = append(buffer, value.Hash[:]...)
		buffer = binary.AppendVarint(buffer, int64(value.Locator-previousLocator))
		if n.level == 0 {
			buffer = binary.AppendUvarint(buffer, uint64(value.Size)<<1|uint64(min(value.Depth, 1)))
			if value.Depth != 0 {
				buffer = append(buffer, value.Depth)
			}
		}
		previousKey, previousLocator = key, value.Locator
	}
	return buffer
}

// decoder consumes a byte slice. After a failure, all reads return zero values.
type decoder struct {
	data   []byte
	failed bool
}

func (d *decoder) readBytes(length int) []byte {
	if length > len(d.data) {
		d.data, d.failed = nil, true
		return nil
	}
	result := d.data[:length]
	d.data = d.data[length:]
	return result
}

func (d *decoder) readByte() byte {
	if result := d.readBytes(1); !d.failed {
		return result[0]
	}
	return 0
}

func (d *decoder) readUvarint(limit uint64) uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 || value > limit {
		d.data, d.failed = nil, true
		return 0
	}
	d.data = d.data[length:]
	return value
}

// DecodeNode decodes the bytes that Flush passed to NodeWriter.WriteNode. It does not retain data.
// Every error wraps ErrCorruptNode.
func DecodeNode(data []byte) (*Node, error) {
	if len(data) < encodingHeaderBytes {
		return nil, fmt.Errorf("%w: expected at least %d bytes, actual %d", ErrCorruptNode, encodingHeaderBytes, len(data))
	}
	version, level, count := data[0], data[1], int(data[2])
	if version != encodingVersion {
		return nil, fmt.Errorf("%w: expected encoding version %d, actual %d", ErrCorruptNode, encodingVersion, version)
	}
	input := decoder{data: data[encodingHeaderBytes:]}
	keyBytes := int(input.readUvarint(uint64(count * min(len(data), MaxKeyBytes))))
	if input.failed || level > maxLevel || count == 0 || count > maxFanout {
		return nil, fmt.Errorf("%w: invalid header with level %d and entry count %d", ErrCorruptNode, level, count)
	}
	node := allocateNode(level, count, keyBytes)
	var previousKey []byte
	var value Value
	for index := range count {
		shared := int(input.readUvarint(uint64(len(previousKey))))
		suffix := input.readBytes(int(input.readUvarint(uint64(min(keyBytes, MaxKeyBytes)))))
		copy(value.Hash[:], input.readBytes(HashSize))
		zigzag := input.readUvarint(math.MaxUint64)
		value.Locator += Locator(zigzag>>1 ^ -(zigzag & 1))
		if level == 0 {
			packedSize := input.readUvarint(math.MaxUint32<<1 | 1)
			value.Size, value.Depth = uint32(packedSize>>1), 0
			if packedSize&1 != 0 {
				value.Depth = input.readByte()
			}
		}
		keyLength := shared + len(suffix)
		if input.failed || keyLength > min(keyBytes, MaxKeyBytes) {
			return nil, fmt.Errorf("%w: entry %d of %d is truncated or has a field out of range", ErrCorruptNode, index, count)
		}
		if index > 0 && (len(suffix) == 0 || shared < len(previousKey) && suffix[0] <= previousKey[shared]) {
			return nil, fmt.Errorf("%w: key %d of %d is not greater than the previous key", ErrCorruptNode, index, count)
		}
		key := node.allocateKey(index, keyLength)
		copy(key, previousKey[:shared])
		copy(key[shared:], suffix)
		node.setValue(index, &value)
		previousKey, keyBytes = key, keyBytes-keyLength
	}
	if len(input.data) != 0 || keyBytes != 0 {
		return nil, fmt.Errorf("%w: %d trailing bytes and %d missing key bytes", ErrCorruptNode, len(input.data), keyBytes)
	}
	node.finishKeys()
	return node, nil
}
