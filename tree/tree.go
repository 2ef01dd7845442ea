package tree

// Tree is a sorted map from keys to Values that is modified in place. No method is safe for
// concurrent use, including Get, which loads nodes.
//
// If Apply fails to read a node or Flush fails to write one, the Tree discards its contents: Root
// returns the zero Hash and the other methods return that error. Open the last flushed Ref to recover.
type Tree struct {
	// anchor is a node outside the tree whose only entry is the root, so the root has a parent too.
	anchor      *Node
	reader      NodeReader
	memoryBytes int
	dirtyBytes  int
	failure     error
	// keysVersion changes whenever the set of keys may have changed. It is never 0.
	keysVersion uint64
	prefetchSum byte // keeps the reads of prefetchNodes from being optimized away
}

// New returns an empty tree that stays in memory: Unload does nothing. For an empty tree with
// storage, use Open(Ref{}, reader).
func New() *Tree { return Open(Ref{}, nil) }

// Open returns the tree stored at root. It reads nodes on demand.
func Open(root Ref, reader NodeReader) *Tree {
	if root.IsEmpty() {
		root = Ref{Hash: emptyRoot}
	}
	anchor := buildNode(maxLevel+1, []entry{{value: Value{Hash: root.Hash, Locator: root.Locator}}})
	return &Tree{anchor: anchor, reader: reader, keysVersion: 1}
}

// Get returns the value of key, and whether key exists.
func (t *Tree) Get(key []byte) (Value, bool, error) {
	lookups := [1]Lookup{{Key: key}}
	err := t.GetBatch(lookups[:])
	return lookups[0].Value, lookups[0].Found, err
}

// Root returns the root hash. Apply defers all hashing to the next Root, Prove or Flush, so a node
// that several calls modify is hashed once.
func (t *Tree) Root() Hash {
	if t.failure != nil {
		return Hash{}
	}
	t.rehashNodes()
	return *t.anchor.getEntryHash(0)
}

// DirtyBytes estimates the most that Flush would write: the dirty nodes as full records. It takes constant time.
func (t *Tree) DirtyBytes() int { return t.dirtyBytes }

// MemoryBytes returns the approximate heap size of the loaded nodes. It takes constant time.
func (t *Tree) MemoryBytes() int { return t.memoryBytes }

// Unload drops all clean nodes from memory.
func (t *Tree) Unload() { t.unloadChildren(t.anchor, maxLevel) }

// UnloadLeaves drops the clean leaves and keeps the internal nodes, which are about 1/14 of a fully
// loaded tree. A later Get then reads one node.
func (t *Tree) UnloadLeaves() { t.unloadChildren(t.anchor, 0) }

func (t *Tree) unloadChildren(parent *Node, highestLevel uint8) {
	if t.reader == nil {
		return
	}
	for index, child := range parent.children {
		if child == nil {
			continue
		}
		t.unloadChildren(child, highestLevel)
		if !child.dirty && child.level <= highestLevel {
			t.releaseNode(child)
			parent.children[index] = nil
		}
	}
}

func (t *Tree) loadRoot() (*Node, error) {
	if t.failure != nil {
		return nil, t.failure
	}
	return t.loadChild(t.anchor, 0)
}

func (t *Tree) loadChild(parent *Node, index int) (*Node, error) {
	if child := parent.children[index]; child != nil {
		return child, nil
	}
	var stored *Node
	var err error
	switch ref := parent.getRef(index); {
	case parent != t.anchor:
		stored, err = readChild(t.reader, parent, index)
	case ref.IsEmpty():
		stored = buildNode(0, nil)
	default:
		stored, err = readNode(t.reader, ref)
	}
	if err != nil {
		return nil, err
	}
	// The reader may share stored with other goroutines, so the tree modifies a copy.
	child := cloneNode(stored)
	parent.children[index] = child
	t.memoryBytes += child.MemorySize()
	return child, nil
}

// createNode returns a dirty node that is included in the byte counts.
func (t *Tree) createNode(level uint8, entries []entry) *Node {
	node := buildNode(level, entries)
	t.memoryBytes += node.MemorySize()
	t.markDirty(node)
	return node
}

// releaseNode subtracts node, without its children, from the byte counts.
func (t *Tree) releaseNode(node *Node) {
	t.memoryBytes -= node.MemorySize()
	if node.dirty {
		t.dirtyBytes -= node.estimateEncodedSize()
	}
}

func (t *Tree) markDirty(node *Node) {
	if !node.dirty {
		node.dirty = true
		t.dirtyBytes += node.estimateEncodedSize()
	}
}

// markModified records a change of the last node of path, which starts at the root.
func (t *Tree) markModified(path []step) {
	t.anchor.staleMask = 1
	for _, ancestor := range path[:len(path)-1] {
		ancestor.node.staleMask |= 1 << ancestor.index
		t.markDirty(ancestor.node)
	}
	t.markDirty(path[len(path)-1].node)
}

// discardContents makes the tree unusable, so that a partial modification is never observed.
func (t *Tree) discardContents(cause error) error {
	*t = *New()
	t.failure = cause
	return cause
}
