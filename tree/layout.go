package tree

import (
	"unsafe"

	"github.com/fourwinds-freight/rootdiff/internal/base/arena"
	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
)

// Node is a decoded tree node. A Node returned by DecodeNode is immutable and safe for concurrent use. It
// is the header of a larger allocation, so it must not be copied or created in any other way.
//
// Entry i of a leaf (level 0) is a key and its Value. Entry i of an internal node is the last key,
// the hash and the locator of child i.
//
// A node contains no pointers. A search reads only its first cache lines, and the hashes are computed in place.
// For n entries, these sections follow the header:
//
//	            leaf      internal
//	base        32        32        a baseLink
//	prefix      32        32        the start of the prefix that all keys share
//	deltaMask   0         8         bit i: child i is a pending delta
//	children    0         4n        the block of each loaded child, or 0, which implies that it is clean
//	heads       4n        8n        the key bytes after the shared prefix, as integers with the same order
//	offsets     4n + 4    4n + 4    the offset of each key in keys, and their total length
//	priorities  4n        4n        valid if hasPriorities
//	metadata    13n       8n        the locator, and in a leaf the size and the depth
//	image       34 + 32n  34 + 32n  the SHA-256 input of the node hash, without its domain
//	keys                            the SHA-256 input of the keys hash, without its domain
//
// The last key of a node never changes, and neither does any key of an internal node.
type Node struct {
	size, capacity uint32 // in bytes, including the header
	level, count   uint8
	prefixLength   uint8

	// The remaining fields are used only in the private copies that a Tree owns.
	useCount      uint8 // of a leaf: raised by lookups, lowered by Evict
	hasKeysHash   bool  // the image contains the keys hash
	hasPriorities bool
	isDirty       bool // differs from storage; implies that the parent is dirty
	// isPendingDelta marks an evicted leaf that differs from its base: count is 0, and its delta record follows the header.
	isPendingDelta bool
	staleMask      uint64 // bit i: the hash of child i is outdated; implies the same bit for this node in its parent
	block          arena.Block
	// The offsets of the sections of these names.
	offsetsOffset, imageOffset uint16
}

const (
	headerBytes       = int(unsafe.Sizeof(Node{}))
	prefixOffset      = headerBytes + int(unsafe.Sizeof(baseLink{}))
	inlinePrefixBytes = 32
	prefixEnd         = prefixOffset + inlinePrefixBytes
	childrenOffset    = prefixEnd + 8

	leafMetadataBytes, internalMetadataBytes = 13, 8
	keysHashOffset                           = 2                         // within the image
	imageHeaderBytes                         = keysHashOffset + HashSize // level, entry count and keys hash
	keyLengthBytes                           = 2
)

// getSection returns count elements of n, from the byte at offset on.
func getSection[T any](n *Node, offset, count int) []T {
	if invariants.Enabled && offset+count*int(unsafe.Sizeof(*new(T))) > int(n.size) {
		invariants.Assertf(false, "a section of %d elements at offset %d exceeds its node of %d bytes", count, offset, n.size)
	}
	if count == 0 {
		return nil // The address may be past the allocation.
	}
	return unsafe.Slice((*T)(unsafe.Add(unsafe.Pointer(n), offset)), count)
}

func (n *Node) getLength() int { return int(n.count) }

func (n *Node) getBytes() []byte { return getSection[byte](n, 0, int(n.size)) }

func (n *Node) getPendingDelta() []byte { return n.getBytes()[headerBytes:] }

func (n *Node) getBase() *baseLink { return (*baseLink)(unsafe.Add(unsafe.Pointer(n), headerBytes)) }

func (n *Node) getInlinePrefix() *[inlinePrefixBytes]byte {
	return (*[inlinePrefixBytes]byte)(unsafe.Add(unsafe.Pointer(n), prefixOffset))
}

// getDeltaMask requires an internal node.
func (n *Node) getDeltaMask() *uint64 { return (*uint64)(unsafe.Add(unsafe.Pointer(n), prefixEnd)) }

// getChildren returns nil for a leaf.
func (n *Node) getChildren() []arena.Block {
	if n.level == 0 {
		return nil
	}
	return getSection[arena.Block](n, childrenOffset, n.getLength())
}

func (n *Node) getLeafHeads() []uint32 { return getSection[uint32](n, prefixEnd, n.getLength()) }

func (n *Node) getInternalHeads() []uint64 {
	return getSection[uint64](n, int(n.offsetsOffset)-8*n.getLength(), n.getLength())
}

func (n *Node) getOffsets() []uint32 {
	return getSection[uint32](n, int(n.offsetsOffset), n.getLength()+1)
}

func (n *Node) getPriorities() []uint32 {
	return getSection[uint32](n, int(n.offsetsOffset)+4*n.getLength()+4, n.getLength())
}

func getMetadataBytes(level uint8) int {
	if level == 0 {
		return leafMetadataBytes
	}
	return internalMetadataBytes
}

// getMetadata returns the metadata of the entries in [start, end).
func (n *Node) getMetadata(start, end int) []byte {
	entryBytes := getMetadataBytes(n.level)
	return getSection[byte](n, int(n.imageOffset)-entryBytes*n.getLength(), entryBytes*n.getLength())[entryBytes*start : entryBytes*end]
}

func (n *Node) getImage() []byte {
	return getSection[byte](n, int(n.imageOffset), imageHeaderBytes+HashSize*n.getLength())
}

func (n *Node) getHashes() []Hash {
	return getSection[Hash](n, int(n.imageOffset)+imageHeaderBytes, n.getLength())
}

func (n *Node) getKeysOffset() int {
	return int(n.imageOffset) + imageHeaderBytes + HashSize*n.getLength()
}

func (n *Node) getKeys() []byte {
	offset := n.getKeysOffset()
	return getSection[byte](n, offset, int(n.size)-offset)
}

// computeHeader returns the header of a node with count keys of keyBytes in total.
func computeHeader(level uint8, count, keyBytes int) Node {
	offsetsOffset := prefixEnd + 4*count
	if level > 0 {
		offsetsOffset = (childrenOffset+4*count+7)&^7 + 8*count
	}
	imageOffset := offsetsOffset + 4 + (4+4+getMetadataBytes(level))*count
	size := imageOffset + imageHeaderBytes + (HashSize+keyLengthBytes)*count + keyBytes
	return Node{size: uint32(size), level: level, count: uint8(count), offsetsOffset: uint16(offsetsOffset), imageOffset: uint16(imageOffset)}
}

// nodeBuffer is reusable memory for one node outside a Tree.
type nodeBuffer struct{ words []uint64 }

// allocateNode returns a node with header and arbitrary contents. It invalidates the previous result.
func (b *nodeBuffer) allocateNode(header Node) *Node {
	if wordCount := (int(header.size) + 7) / 8; wordCount > len(b.words) {
		// append, unlike make, reports the allocator's size class as the capacity.
		b.words = append([]uint64(nil), make([]uint64, wordCount)...)
		b.words = b.words[:cap(b.words)]
	}
	node := (*Node)(unsafe.Pointer(&b.words[0]))
	*node = header
	node.block, node.capacity = 0, uint32(8*len(b.words))
	return node
}

// allocateNode returns a node of t with header and arbitrary contents.
func (t *Tree) allocateNode(header Node) *Node {
	block, capacity := t.arena.Allocate(int(header.size))
	node := t.getNode(block)
	*node = header
	node.block, node.capacity = block, uint32(capacity)
	return node
}

func (t *Tree) getNode(block arena.Block) *Node { return (*Node)(t.arena.GetPointer(block)) }

// nodeAllocator is a Tree or a nodeBuffer.
type nodeAllocator interface{ allocateNode(header Node) *Node }

func cloneNode(allocator nodeAllocator, source *Node) *Node {
	node := allocator.allocateNode(*source)
	copy(node.getBytes()[headerBytes:], source.getBytes()[headerBytes:])
	return node
}
