package tree

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"github.com/fourwinds-freight/rootdiff/internal/base/byteprefix"
)

const (
	nodeStructBytes = int(unsafe.Sizeof(Node{}))
	pointerBytes    = 8

	metadataBytes    = 13           // locator, size and depth of one entry
	keysHashOffset   = 3            // within the image
	imageHeaderBytes = 3 + HashSize // domain, level, entry count and keys hash
	keyLengthBytes   = 2
)

// Node is a decoded tree node. A Node returned by DecodeNode is immutable and safe for concurrent use.
//
// Entry i of a leaf (level 0) is a key and its Value. Entry i of an internal node is the last key,
// the hash and the locator of child i.
type Node struct {
	// data holds all entries without pointers. For n entries, its sections are:
	//
	//	heads       4n        the 4 key bytes after the common prefix, for search
	//	offsets     4n + 4    the offset of each length-prefixed key in data, then len(data)
	//	priorities  4n        valid if hasPriorities
	//	base        32        a baseLink
	//	metadata    13n
	//	image       35 + 32n  the SHA-256 input of the node hash
	//	keys        the rest  the SHA-256 input of the keys hash
	//
	// The last key of a node never changes, and neither does any key of an internal node.
	data         []byte
	prefixLength uint8 // length of a prefix that all keys share
	level        uint8
	count        uint8

	// The remaining fields are used only in the private copies that a Tree owns.
	hasKeysHash   bool // the image contains the keys hash
	hasPriorities bool
	isDirty       bool // differs from storage; implies that the parent is dirty
	// isPendingDelta marks an evicted dirty leaf: count is 0, and data is its unwritten delta record.
	isPendingDelta bool
	useCount       uint8   // of a leaf: raised by lookups, lowered by Evict
	staleMask      uint64  // bit i: the hash of child i is outdated; implies the same bit for this node in its parent
	children       []*Node // nil in a leaf; children[i] is nil if it is not loaded, which implies that it is clean
}

// entry is the unpacked form of a node entry.
type entry struct {
	key     []byte
	value   Value
	child   *Node
	isStale bool // value.Hash is not the hash of child
}

func (n *Node) getLength() int           { return int(n.count) }
func (n *Node) getPrioritiesOffset() int { return 8*n.getLength() + 4 }
func (n *Node) getBaseOffset() int       { return 12*n.getLength() + 4 }
func (n *Node) getMetadataOffset() int   { return 12*n.getLength() + 4 + baseBytes }
func (n *Node) getImageOffset() int      { return (12+metadataBytes)*n.getLength() + 4 + baseBytes }
func (n *Node) getKeysOffset() int {
	return n.getImageOffset() + imageHeaderBytes + HashSize*n.getLength()
}
func (n *Node) getImage() []byte   { return n.data[n.getImageOffset():n.getKeysOffset()] }
func (n *Node) getLastKey() []byte { return n.getKey(n.getLength() - 1) }

// getKeyOffset returns the offset in data of the length of key index, which may be the entry count.
func (n *Node) getKeyOffset(index int) int {
	return int(binary.LittleEndian.Uint32(n.data[4*(n.getLength()+index):]))
}

// appendPriorities appends the priorities of the entries in [start, end), computing them on first use.
func (n *Node) appendPriorities(priorities []uint32, start, end int) []uint32 {
	stored := n.data[n.getPrioritiesOffset():]
	if !n.hasPriorities {
		for index := range n.getLength() {
			binary.LittleEndian.PutUint32(stored[4*index:], computePriority(n.level, n.getKey(index)))
		}
		n.hasPriorities = true
	}
	for index := start; index < end; index++ {
		priorities = append(priorities, binary.LittleEndian.Uint32(stored[4*index:]))
	}
	return priorities
}

func (n *Node) setPriorities(priorities []uint32) {
	stored := n.data[n.getPrioritiesOffset():]
	for index, priority := range priorities {
		binary.LittleEndian.PutUint32(stored[4*index:], priority)
	}
	n.hasPriorities = true
}

func (n *Node) getKey(index int) []byte {
	offsets := binary.LittleEndian.Uint64(n.data[4*(n.getLength()+index):])
	return n.data[uint32(offsets)+keyLengthBytes : offsets>>32 : offsets>>32]
}

func (n *Node) getEntryHash(index int) *Hash {
	return (*Hash)(n.data[n.getImageOffset()+imageHeaderBytes+HashSize*index:])
}

func (n *Node) getMetadata(index int) *[metadataBytes]byte {
	return (*[metadataBytes]byte)(n.data[n.getMetadataOffset()+metadataBytes*index:])
}

func (n *Node) getLocator(index int) Locator {
	return Locator(binary.LittleEndian.Uint64(n.getMetadata(index)[:]))
}

func (n *Node) setLocator(index int, locator Locator) {
	binary.LittleEndian.PutUint64(n.getMetadata(index)[:], uint64(locator))
}

func (n *Node) getRef(index int) Ref {
	return Ref{Hash: *n.getEntryHash(index), Locator: n.getLocator(index)}
}

func (n *Node) getValue(index int) Value {
	metadata := n.getMetadata(index)
	return Value{
		Hash:    *n.getEntryHash(index),
		Locator: Locator(binary.LittleEndian.Uint64(metadata[:])),
		Size:    binary.LittleEndian.Uint32(metadata[8:]),
		Depth:   metadata[12],
	}
}

func (n *Node) setValue(index int, value *Value) {
	*n.getEntryHash(index) = value.Hash
	n.setMetadata(index, value.Locator, value.Size, value.Depth)
}

func (n *Node) setMetadata(index int, locator Locator, size uint32, depth uint8) {
	metadata := n.getMetadata(index)
	binary.LittleEndian.PutUint64(metadata[:], uint64(locator))
	binary.LittleEndian.PutUint32(metadata[8:], size)
	metadata[12] = depth
}

func (n *Node) getEntry(index int) entry {
	return entry{key: n.getKey(index), value: n.getValue(index), child: n.getLoadedChild(index), isStale: n.staleMask>>index&1 != 0}
}

func (n *Node) getLoadedChild(index int) *Node {
	if n.children == nil {
		return nil
	}
	return n.children[index]
}

func (n *Node) hasLoadedChild() bool {
	return slices.ContainsFunc(n.children, func(child *Node) bool { return child != nil })
}

// Hash computes the hash of the node. It covers the level, the keys and the entry hashes, and not
// the locators, sizes or depths, which need a checksum in storage.
func (n *Node) Hash() Hash {
	// The node may be shared, so the keys hash goes into a copy of the image.
	image := append(make([]byte, 0, imageHeaderBytes+maxFanout*HashSize), n.getImage()...)
	*(*Hash)(image[keysHashOffset:]) = sha256.Sum256(n.data[n.getKeysOffset():])
	return sha256.Sum256(image)
}

// MemorySize returns the approximate heap size of the node in bytes.
func (n *Node) MemorySize() int { return nodeStructBytes + cap(n.data) + pointerBytes*len(n.children) }

func computeDataSize(count, keyBytes int) int {
	return (&Node{count: uint8(count)}).getKeysOffset() + 1 + keyLengthBytes*count + keyBytes
}

// resetEntries makes space for count keys of keyBytes in total, in the existing buffer if they fit.
// The caller must call allocateKey for each index in order, and then finishKeys.
func (n *Node) resetEntries(level uint8, count, keyBytes int) {
	*n = Node{data: n.data, level: level, count: uint8(count)}
	keysOffset := n.getKeysOffset()
	if size := computeDataSize(count, keyBytes); size <= cap(n.data) {
		n.data = n.data[:size]
	} else {
		n.data = allocateBytes(size)
	}
	n.data[keysOffset] = keysDomain
	binary.LittleEndian.PutUint32(n.data[4*count:], uint32(keysOffset+1))
	n.setBase(baseLink{})
}

// allocateBytes, unlike make, reports the allocator's size class as the capacity. MemorySize counts
// it, and inserts use it.
func allocateBytes(size int) []byte { return append([]byte(nil), make([]byte, size)...) }

// allocateKey returns the buffer for key index.
func (n *Node) allocateKey(index, length int) []byte {
	offsets := n.data[4*(n.getLength()+index):]
	start := int(binary.LittleEndian.Uint32(offsets)) + keyLengthBytes
	binary.BigEndian.PutUint16(n.data[start-keyLengthBytes:], uint16(length))
	binary.LittleEndian.PutUint32(offsets[4:], uint32(start+length))
	return n.data[start : start+length]
}

// finishKeys computes everything that is derived from the keys, except the priorities and the keys hash.
func (n *Node) finishKeys() {
	image := n.getImage()
	image[0], image[1], image[2] = nodeDomain, n.level, n.count
	n.hasKeysHash = false
	if n.count == 0 {
		return
	}
	n.prefixLength = uint8(min(byteprefix.CountShared(n.getKey(0), n.getLastKey()), math.MaxUint8))
	for index := range n.getLength() {
		binary.LittleEndian.PutUint32(n.data[4*index:], computeHead(n.getKey(index)[n.prefixLength:]))
	}
}

// buildNode packs entries, which have ascending keys, into a node.
func buildNode(level uint8, entries []entry) *Node {
	keyBytes := 0
	for index := range entries {
		keyBytes += len(entries[index].key)
	}
	var node *Node
	if level == 0 {
		node = allocateLeaf(computeDataSize(len(entries), keyBytes))
	} else {
		node = new(Node)
	}
	node.resetEntries(level, len(entries), keyBytes)
	if level > 0 {
		node.children = make([]*Node, len(entries))
	}
	for index := range entries {
		source := &entries[index]
		copy(node.allocateKey(index, len(source.key)), source.key)
		node.setValue(index, &source.value)
		if level > 0 {
			node.children[index] = source.child
		}
		if source.isStale {
			node.staleMask |= 1 << index
		}
	}
	node.finishKeys()
	return node
}

// computeHead returns the first 4 bytes of suffix, padded with zeros, as an integer with the same order.
func computeHead(suffix []byte) uint32 {
	if len(suffix) >= 4 {
		return binary.BigEndian.Uint32(suffix)
	}
	var head uint32
	for index, character := range suffix {
		head |= uint32(character) << (24 - 8*index)
	}
	return head
}

// searchKey returns the index of the first key that is not less than key, or the entry count.
func (n *Node) searchKey(key []byte) int {
	count, prefixLength := n.getLength(), int(n.prefixLength)
	if prefixLength > 0 {
		prefix := n.data[n.getKeysOffset()+1+keyLengthBytes:][:prefixLength]
		if !bytes.HasPrefix(key, prefix) {
			if bytes.Compare(key, prefix) < 0 {
				return 0
			}
			return count
		}
	}
	// Count without branches the heads that are less than, and not greater than, the head of key.
	head := uint64(computeHead(key[prefixLength:]))
	low, high := 0, count
	for heads := n.data[:4*count]; len(heads) >= 4; heads = heads[4:] {
		candidate := uint64(binary.LittleEndian.Uint32(heads))
		low += int((candidate - head) >> 63)
		high -= int((head - candidate) >> 63)
	}
	for low < high {
		middle := (low + high) / 2
		if bytes.Compare(n.getKey(middle), key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

func (n *Node) hasKeyAt(index int, key []byte) bool {
	return index < n.getLength() && bytes.Equal(n.getKey(index), key)
}

// readNode reads the stored node ref.
func readNode(reader NodeReader, ref Ref) (*Node, error) {
	node, err := reader.ReadNode(ref)
	if err != nil {
		return nil, fmt.Errorf("read tree node %s at locator %d: %w", ref.Hash, ref.Locator, err)
	}
	return node, nil
}

// readChild reads child index of parent from storage and checks that it fits the parent's entry.
func readChild(reader NodeReader, parent *Node, index int) (*Node, error) {
	child, err := readNode(reader, parent.getRef(index))
	if err != nil {
		return nil, err
	}
	return child, checkChild(parent, index, child)
}

// checkChild names no key in its error, which can reach a client that may not read the key.
func checkChild(parent *Node, index int, child *Node) error {
	if child.level != parent.level-1 {
		return fmt.Errorf("%w at locator %d: expected level %d, actual %d", ErrCorruptNode, parent.getLocator(index), parent.level-1, child.level)
	}
	if !bytes.Equal(child.getLastKey(), parent.getKey(index)) {
		return fmt.Errorf("%w at locator %d: the last key differs from entry %d of the parent", ErrCorruptNode, parent.getLocator(index), index)
	}
	return nil
}
