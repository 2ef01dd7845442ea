package tree

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/arena"
	"github.com/fourwinds-freight/rootdiff/internal/base/byteprefix"
)

// entry is the unpacked form of a node entry.
type entry struct {
	key   []byte
	value Value
}

func (n *Node) getKey(index int) []byte {
	offsets := n.getOffsets()
	end := offsets[index+1]
	return n.getKeys()[offsets[index]+keyLengthBytes : end : end]
}

func (n *Node) getLastKey() []byte { return n.getKey(n.getLength() - 1) }

// countKeyBytes returns the total length of the keys in [start, end).
func (n *Node) countKeyBytes(start, end int) int {
	offsets := n.getOffsets()
	return int(offsets[end]-offsets[start]) - keyLengthBytes*(end-start)
}

func (n *Node) getEntryHash(index int) *Hash { return &n.getHashes()[index] }

func (n *Node) getLocator(index int) Locator {
	return Locator(binary.LittleEndian.Uint64(n.getMetadata(index, index+1)))
}

func (n *Node) setLocator(index int, locator Locator) {
	binary.LittleEndian.PutUint64(n.getMetadata(index, index+1), uint64(locator))
}

func (n *Node) getRef(index int) Ref {
	return Ref{Hash: *n.getEntryHash(index), Locator: n.getLocator(index)}
}

func (n *Node) getValue(index int) (value Value) {
	n.readValue(index, &value)
	return value
}

func (n *Node) readValue(index int, value *Value) {
	metadata := n.getMetadata(index, index+1)
	value.Hash, value.Locator, value.Size, value.Depth = *n.getEntryHash(index), Locator(binary.LittleEndian.Uint64(metadata)), 0, 0
	if len(metadata) == leafMetadataBytes {
		value.Size, value.Depth = binary.LittleEndian.Uint32(metadata[8:]), metadata[12]
	}
}

func (n *Node) setValue(index int, value *Value) {
	*n.getEntryHash(index) = value.Hash
	n.setMetadata(index, value.Locator, value.Size, value.Depth)
}

func (n *Node) setMetadata(index int, locator Locator, size uint32, depth uint8) {
	metadata := n.getMetadata(index, index+1)
	binary.LittleEndian.PutUint64(metadata, uint64(locator))
	if len(metadata) == leafMetadataBytes {
		binary.LittleEndian.PutUint32(metadata[8:], size)
		metadata[12] = depth
	}
}

func (n *Node) hasLoadedChild() bool {
	return slices.ContainsFunc(n.getChildren(), func(child arena.Block) bool { return child != 0 })
}

// Hash computes the hash of the node. It covers the level, the keys and the entry hashes, and not
// the locators, sizes or depths, which need a checksum in storage.
func (n *Node) Hash() Hash {
	// The node may be shared, so the keys hash goes into a copy of the image.
	image := append(append(make([]byte, 0, 1+imageHeaderBytes+maxFanout*HashSize), nodeDomain), n.getImage()...)
	*(*Hash)(image[1+keysHashOffset:]) = hashInDomain(keysDomain, n.getKeys())
	return sha256.Sum256(image)
}

// MemorySize returns the heap size of the node in bytes.
func (n *Node) MemorySize() int { return int(n.capacity) }

// startNode returns a node with space for count keys of keyBytes in total, without a base or loaded children. The
// caller must fill the entries in order, with allocateKey and setValue or with copyEntries, and then call finishKeys.
func startNode(allocator nodeAllocator, level uint8, count, keyBytes int) *Node {
	node := allocator.allocateNode(computeHeader(level, count, keyBytes))
	*node.getBase(), node.getOffsets()[0] = baseLink{}, 0
	if level > 0 {
		*node.getDeltaMask() = 0
		clear(node.getChildren())
	}
	return node
}

// allocateKey returns the buffer for key index.
func (n *Node) allocateKey(index, length int) []byte {
	offsets := n.getOffsets()
	field := n.getKeys()[offsets[index]:][:keyLengthBytes+length]
	binary.BigEndian.PutUint16(field, uint16(length))
	offsets[index+1] = offsets[index] + uint32(len(field))
	return field[keyLengthBytes:]
}

// copyEntries fills the entries from index on with those in [start, end) of source, which is on the same level.
func (n *Node) copyEntries(index int, source *Node, start, end int) {
	offsets, sourceOffsets := n.getOffsets()[index:][:end-start+1], source.getOffsets()[start:end+1]
	copy(n.getKeys()[offsets[0]:], source.getKeys()[sourceOffsets[0]:sourceOffsets[end-start]])
	shift := offsets[0] - sourceOffsets[0]
	for position, offset := range sourceOffsets {
		offsets[position] = offset + shift
	}
	copy(n.getHashes()[index:], source.getHashes()[start:end])
	copy(n.getMetadata(index, index+end-start), source.getMetadata(start, end))
	if n.level > 0 {
		copy(n.getChildren()[index:], source.getChildren()[start:end])
		n.staleMask |= source.staleMask & getLowMask(end) >> start << index
		*n.getDeltaMask() |= *source.getDeltaMask() & getLowMask(end) >> start << index
	}
}

// finishKeys completes the sections that depend on all keys.
func (n *Node) finishKeys() {
	image := n.getImage()
	image[0], image[1] = n.level, n.count
	if n.count == 0 {
		return
	}
	prefixLength := min(byteprefix.CountShared(n.getKey(0), n.getLastKey()), math.MaxUint8)
	n.prefixLength = uint8(prefixLength)
	copy(n.getInlinePrefix()[:], n.getKey(0)[:prefixLength])
	if n.level == 0 {
		fillHeads(n.getLeafHeads(), n.getKeys(), n.getOffsets(), prefixLength)
	} else {
		fillHeads(n.getInternalHeads(), n.getKeys(), n.getOffsets(), prefixLength)
	}
}

// buildNode packs entries, which have ascending keys, into a node.
func buildNode(allocator nodeAllocator, level uint8, entries []entry) *Node {
	keyBytes := 0
	for index := range entries {
		keyBytes += len(entries[index].key)
	}
	node := startNode(allocator, level, len(entries), keyBytes)
	for index := range entries {
		source := &entries[index]
		copy(node.allocateKey(index, len(source.key)), source.key)
		node.setValue(index, &source.value)
	}
	node.finishKeys()
	return node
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
