package tree

// Tree is a sorted map from keys to Values that is modified in place. No method is safe for
// concurrent use, including Get, which loads nodes.
//
// If Apply fails to read a node or Flush or Evict fails to write one, the Tree discards its contents: Root
// returns the zero Hash and the other methods return that error. Open the last flushed Ref to recover.
type Tree struct {
	// anchor is a node outside the tree whose only entry is the root, so the root has a parent too.
	anchor *Node
	source RecordSource
	// memoryBytes includes internalBytes and pendingDeltaBytes. The rest is leaves.
	memoryBytes, internalBytes, pendingDeltaBytes int
	evictionKey                                   []byte // where the next Evict starts
	dirtyBytes                                    int
	failure                                       error
	// keysVersion changes whenever the set of keys may have changed. It is never 0.
	keysVersion uint64
	prefetchSum byte // keeps the reads of prefetchNodes from being optimized away
}

// New returns an empty tree that stays in memory: Evict does nothing. For an empty tree with
// storage, use Open(Ref{}, source).
func New() *Tree { return Open(Ref{}, nil) }

// Open returns the tree stored at root. It reads nodes on demand, and verifies their hashes.
func Open(root Ref, source RecordSource) *Tree {
	if root.IsEmpty() {
		root = Ref{Hash: emptyRoot}
	}
	anchor := buildNode(anchorLevel, []entry{{value: Value{Hash: root.Hash, Locator: root.Locator}}})
	return &Tree{anchor: anchor, source: source, keysVersion: 1}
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

// DirtyBytes estimates the most that Flush would write: the dirty nodes as full records, and the
// pending deltas. It takes constant time.
func (t *Tree) DirtyBytes() int { return t.dirtyBytes }

// MemoryBytes returns the approximate heap size of the loaded nodes. It takes constant time.
func (t *Tree) MemoryBytes() int { return t.memoryBytes }

// createNode returns a dirty node that is included in the byte counts.
func (t *Tree) createNode(level uint8, entries []entry) *Node {
	node := buildNode(level, entries)
	node.useCount = 1
	t.countMemory(node, +1)
	t.markDirty(node)
	return node
}

// countMemory adds node to the memory counts if sign is +1, and subtracts it if sign is -1.
func (t *Tree) countMemory(node *Node, sign int) {
	size := sign * node.MemorySize()
	t.memoryBytes += size
	if node.level > 0 {
		t.internalBytes += size
	} else if node.isPendingDelta {
		t.pendingDeltaBytes += size
	}
}

// removeChild releases a node without loaded children.
func (t *Tree) removeChild(parent step) {
	child := parent.getChild()
	t.releaseNode(child)
	parent.node.children[parent.index] = nil
	if child.level == 0 {
		recycleLeaf(child)
	}
}

// releaseNode subtracts node, without its children, from the byte counts.
func (t *Tree) releaseNode(node *Node) {
	t.countMemory(node, -1)
	if node.isDirty {
		t.dirtyBytes -= node.estimateEncodedSize()
	}
}

func (t *Tree) markDirty(node *Node) {
	if !node.isDirty {
		node.isDirty = true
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
