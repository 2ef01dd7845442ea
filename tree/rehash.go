package tree

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/batchhash"
)

// maxHashBatch bounds the messages of one call to batchhash.
const maxHashBatch = 1024

// staleNode is a node whose hash is outdated, and the address of that hash in its parent.
type staleNode struct {
	node *Node
	hash *Hash
}

// rehasher holds the temporary state of one rehash.
type rehasher struct {
	stale    []staleNode // in breadth-first order
	messages []batchhash.Message
}

var rehasherPool = sync.Pool{New: func() any { return new(rehasher) }}

// rehashNodes computes the hashes of all stale entries, one level at a time.
func (t *Tree) rehashNodes() {
	if t.anchor.staleMask == 0 {
		return
	}
	r := rehasherPool.Get().(*rehasher)
	r.appendStaleChildren(t, t.anchor)
	var levelStarts [maxLevel + 2]int
	levelCount := 0
	for ; levelStarts[levelCount] < len(r.stale); levelCount++ {
		levelStarts[levelCount+1] = len(r.stale)
		for _, stale := range r.stale[levelStarts[levelCount]:] {
			if stale.node.staleMask != 0 {
				r.appendStaleChildren(t, stale.node)
			}
			if !stale.node.hasKeysHash {
				r.addMessage(stale.node.getKeysMessage())
				stale.node.hasKeysHash = true
			}
		}
	}
	r.hashMessages()
	for depth := levelCount - 1; depth >= 0; depth-- {
		for _, stale := range r.stale[levelStarts[depth]:levelStarts[depth+1]] {
			r.addMessage(stale.node.getImageMessage(stale.hash))
		}
		r.hashMessages()
	}
	clear(r.stale)
	r.stale = r.stale[:0]
	rehasherPool.Put(r)
}

func (r *rehasher) appendStaleChildren(t *Tree, node *Node) {
	children, hashes := node.getChildren(), node.getHashes()
	r.stale = slices.Grow(r.stale, bits.OnesCount64(node.staleMask))
	for mask := node.staleMask; mask != 0; mask &= mask - 1 {
		index := bits.TrailingZeros64(mask)
		r.stale = append(r.stale, staleNode{t.getNode(children[index]), &hashes[index]})
	}
	node.staleMask = 0
}

// getKeysMessage returns the message that stores the keys hash in the image.
func (n *Node) getKeysMessage() batchhash.Message {
	return batchhash.Message{Domain: keysDomain, Data: n.getKeys(), Sum: (*[HashSize]byte)(n.getImage()[keysHashOffset:])}
}

// getImageMessage returns the message that stores the node's hash in sum.
func (n *Node) getImageMessage(sum *Hash) batchhash.Message {
	return batchhash.Message{Domain: nodeDomain, Data: n.getImage(), Sum: (*[HashSize]byte)(sum)}
}

func (r *rehasher) addMessage(message batchhash.Message) {
	if r.messages = append(r.messages, message); len(r.messages) == maxHashBatch {
		r.hashMessages()
	}
}

func (r *rehasher) hashMessages() {
	batchhash.ComputeSums(r.messages)
	clear(r.messages)
	r.messages = r.messages[:0]
}
