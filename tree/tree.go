package tree

import (
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/arena"
)

// MaxMemoryBytes is the MemoryBytes beyond which the caller must call Evict.
const MaxMemoryBytes = arena.MaxBytes

// Tree is a sorted map from keys to Values that is modified in place. No method is safe for
// concurrent use, including Get, which loads nodes.
//
// If Apply fails to read a node or Flush or Evict fails to write one, the Tree discards its contents: Root
// returns the zero Hash and the other methods return that error. Open the last flushed Ref to recover.
type Tree struct {
	// arena holds the loaded nodes. Apply and Evict may move them before they return.
	arena arena.Arena
	// anchor is a node outside the tree and the arena whose only entry is the root, so the root has a parent too.
	anchor *Node
	source RecordSource
	// The arena's other bytes are leaves.
	internalBytes, pendingDeltaBytes int
	evictionKey                      []byte // where the next Evict starts
	dirtyBytes                       int
	failure                          error
	// keysVersion changes whenever the set of keys may have changed. It is never 0.
	keysVersion uint64
}

// step is one element of a path from the anchor: a node and the index of one of its entries.
type step struct {
	node  *Node
	index int
}

func (s step) getChildBlock() arena.Block { return s.node.getChildren()[s.index] }

func (s step) setChild(child *Node) {
	s.node.getChildren()[s.index] = child.block
	if *s.node.getDeltaMask() &^= 1 << s.index; child.isPendingDelta {
		*s.node.getDeltaMask() |= 1 << s.index
	}
}

// hasPendingDelta does not read the child.
func (s step) hasPendingDelta() bool { return *s.node.getDeltaMask()>>s.index&1 != 0 }

// needsLoad reports whether the child is absent or a pending delta, and does not read it.
func (s step) needsLoad() bool { return s.getChildBlock() == 0 || s.hasPendingDelta() }

// getChild returns nil if the child is not loaded.
func (t *Tree) getChild(parent step) *Node {
	if block := parent.getChildBlock(); block != 0 {
		return t.getNode(block)
	}
	return nil
}

func (t *Tree) getRootEntry() step { return step{t.anchor, 0} }

// New returns an empty tree that stays in memory: Evict does nothing. For an empty tree with
// storage, use Open(Ref{}, source).
func New() *Tree { return Open(Ref{}, nil) }

// Open returns the tree stored at root. It reads nodes on demand, and verifies their hashes.
func Open(root Ref, source RecordSource) *Tree {
	if root.IsEmpty() {
		root = Ref{Hash: emptyRoot}
	}
	anchor := buildNode(new(nodeBuffer), anchorLevel, []entry{{value: Value{Hash: root.Hash, Locator: root.Locator}}})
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

// MemoryBytes returns the size of the loaded nodes. The unused space between them is kept to about an
// eighth of that. It takes constant time.
func (t *Tree) MemoryBytes() int { return t.arena.UsedBytes() }

// countNode adds node to the byte counts if sign is +1, and subtracts it if sign is -1.
func (t *Tree) countNode(node *Node, sign int) {
	if node.level > 0 {
		t.internalBytes += sign * node.MemorySize()
	} else if node.isPendingDelta {
		t.pendingDeltaBytes += sign * node.MemorySize()
	}
	if node.isDirty {
		t.dirtyBytes += sign * node.estimateEncodedSize()
	}
}

// finishNode completes a result of startNode that is to become part of the tree.
func (t *Tree) finishNode(node *Node) *Node {
	node.finishKeys()
	node.useCount, node.isDirty = 1, true
	t.countNode(node, +1)
	return node
}

// freeNode frees node, without its children. No reference to it or to its keys may be used afterwards.
func (t *Tree) freeNode(node *Node) {
	t.countNode(node, -1)
	t.arena.Free(node.block, node.MemorySize())
}

// removeChild frees a node without loaded children.
func (t *Tree) removeChild(parent step) {
	t.freeNode(t.getChild(parent))
	parent.setChild(&Node{})
}

func (t *Tree) markDirty(node *Node) {
	if !node.isDirty {
		node.isDirty = true
		t.dirtyBytes += node.estimateEncodedSize()
	}
}

// markModified records a change of the last node of path, which starts at the root.
func (t *Tree) markModified(path []step) {
	t.markDirty(path[len(path)-1].node)
	for _, ancestor := range slices.Backward(path[:len(path)-1]) {
		if ancestor.node.staleMask>>ancestor.index&1 != 0 {
			return
		}
		ancestor.node.staleMask |= 1 << ancestor.index
		t.markDirty(ancestor.node)
	}
	t.anchor.staleMask = 1
}

// compactArena returns the memory of freed nodes, if they have become many. It invalidates every pointer to a node.
// grownBytes is the growth of the last edits: a tree that is being loaded reuses several times that with its next ones.
func (t *Tree) compactArena(grownBytes int) {
	const expectedBatchCount, maxExpectedBytes = 8, 1 << 20
	if t.arena.IsFragmented(min(expectedBatchCount*max(grownBytes, 0), maxExpectedBytes)) {
		t.arena.RetireSparseSlabs()
		t.moveDescendants(t.anchor)
	}
}

// moveDescendants reads no leaf that it does not move.
func (t *Tree) moveDescendants(parent *Node) {
	children := parent.getChildren()
	for index, block := range children {
		if block != 0 && t.arena.MustMove(block) {
			children[index] = t.arena.Move(block, t.getNode(block).MemorySize())
			t.getNode(children[index]).block = children[index]
		}
		if block != 0 && parent.level > 1 {
			t.moveDescendants(t.getNode(children[index]))
		}
	}
}

// discardContents makes the tree unusable, so that a partial modification is never observed.
func (t *Tree) discardContents(cause error) error {
	*t = *New()
	t.failure = cause
	return cause
}
