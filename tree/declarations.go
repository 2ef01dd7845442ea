// Package tree implements a history-independent prolly tree. These declarations are being implemented.
package tree

import "errors"

var errPending = errors.New("tree: not implemented yet")

// Node is a decoded, immutable node, safe for concurrent use.
type Node struct{}

// DecodeNode decodes what Flush passed to WriteNode. It does not retain data.
func DecodeNode(data []byte) (*Node, error) { return nil, errPending }

// Hash computes the node's hash.
func (n *Node) Hash() Hash { return Hash{} }

// MemorySize returns the node's heap size in bytes.
func (n *Node) MemorySize() int { return 0 }

// Tree is mutable in place. No method is safe for concurrent use (Get loads nodes).
type Tree struct{}

// New returns an empty tree without a reader (Unload does nothing). Use Open(Ref{}, reader) for an empty stored tree.
func New() *Tree { return &Tree{} }

// Open returns the tree stored at root. It reads nothing until needed.
func Open(root Ref, reader NodeReader) *Tree { return &Tree{} }

// Get returns the value of key.
func (t *Tree) Get(key []byte) (Value, bool, error) { return Value{}, false, errPending }

// Apply applies edits with strictly ascending keys, which are not retained. After a read error every later call fails.
func (t *Tree) Apply(edits []Edit) error { return errPending }

// Root returns the root hash. Hashing is deferred to Root, Prove and Flush.
func (t *Tree) Root() Hash { return emptyRoot }

// Flush writes the dirty nodes, children first. Written nodes must be readable before the next Unload.
func (t *Tree) Flush(writer NodeWriter) (Ref, error) { return Ref{}, errPending }

// DirtyBytes estimates the bytes that Flush would write, in constant time.
func (t *Tree) DirtyBytes() int { return 0 }

// MemoryBytes returns the heap size of the loaded nodes, in constant time.
func (t *Tree) MemoryBytes() int { return 0 }

// Unload drops all clean nodes.
func (t *Tree) Unload() {}

// UnloadLeaves drops clean leaves and keeps the internal nodes (about 1/10 of the memory).
func (t *Tree) UnloadLeaves() {}

// Scan calls visit for each key of keyRange in order, until it returns false. key is valid during the call.
func (t *Tree) Scan(keyRange Range, visit func(key []byte, value Value) bool) error {
	return errPending
}

// Proof is the binary encoding of an inclusion or absence proof.
type Proof []byte

// Prove returns the proof for key at the current root.
func (t *Tree) Prove(key []byte) (Proof, error) { return nil, errPending }

// VerifyProof checks proof against root.
func VerifyProof(root Hash, key []byte, proof Proof) (valueHash Hash, found bool, err error) {
	return Hash{}, false, errPending
}

// Diff iterates over the changes between two stored trees in key order.
type Diff struct{}

// NewDiff reads nothing until Next.
func NewDiff(reader NodeReader, from, to Ref, keyRange Range) *Diff { return &Diff{} }

// Next advances to the next change. It returns false at the end or after an error.
func (d *Diff) Next() bool { return false }

// Change returns the current change, which Next overwrites. Key points into an immutable node and stays valid.
func (d *Diff) Change() *Change { return nil }

// SetRange continues with another range, which must not start before the end of the previous one.
func (d *Diff) SetRange(keyRange Range) {}

// Err returns the error that ended the iteration.
func (d *Diff) Err() error { return errPending }

// NodesRead returns the number of ReadNode calls so far.
func (d *Diff) NodesRead() int { return 0 }

// Visitor holds the callbacks of Walk. Either may be nil.
type Visitor struct {
	// Node is called before a node is read. Returning false skips its subtree.
	Node func(ref Ref) (descend bool, err error)
	// Value is called for each leaf entry in key order.
	Value func(key []byte, value Value) error
}

// Walk visits the nodes and values that root reaches.
func Walk(reader NodeReader, root Ref, visitor Visitor) error { return errPending }

// Builder computes a root from ascending keys in O(height) memory. The zero value is ready for use.
type Builder struct{}

// NewBuilder returns an empty Builder.
func NewBuilder() *Builder { return &Builder{} }

// Add appends an entry. key is not retained.
func (b *Builder) Add(key []byte, valueHash Hash) error { return errPending }

// Finish returns the root and resets the Builder.
func (b *Builder) Finish() Hash { return emptyRoot }
