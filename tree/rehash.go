package tree

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/batchhash"
	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

const (
	// maxHashBatch bounds the messages of one call to batchhash.
	maxHashBatch = 512
	// prefetchDistance is the number of nodes between a prefetch and the use.
	prefetchDistance = 16
)

// staleNode is a node whose hash is outdated, and the address of that hash in its parent.
type staleNode struct {
	node *Node
	hash *Hash
}

// rehasher holds the temporary state of one rehash.
type rehasher struct {
	stale        []staleNode // in breadth-first order
	messages     [maxHashBatch]batchhash.Message
	messageCount int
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
		level := r.stale[levelStarts[levelCount]:]
		for index, stale := range level {
			// A large Apply has displaced its first nodes from the CPU cache.
			prefetch.ReadFrom(level[min(index+prefetchDistance, len(level)-1)].node, childrenBytes/2)
			if stale.node.staleMask != 0 {
				r.appendStaleChildren(t, stale.node)
			}
			if !stale.node.hasKeysHash {
				stale.node.fillKeysMessage(r.addMessage())
				stale.node.hasKeysHash = true
			}
		}
	}
	r.hashMessages()
	for depth := levelCount - 1; depth >= 0; depth-- {
		for _, stale := range r.stale[levelStarts[depth]:levelStarts[depth+1]] {
			stale.node.fillImageMessage(r.addMessage(), stale.hash)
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

// fillKeysMessage makes message store the keys hash in the image.
func (n *Node) fillKeysMessage(message *batchhash.Message) {
	message.Domain, message.Data, message.Sum = keysDomain, n.getKeys(), (*[HashSize]byte)(n.getImage()[keysHashOffset:])
}

// fillImageMessage makes message store the node's hash in sum.
func (n *Node) fillImageMessage(message *batchhash.Message, sum *Hash) {
	message.Domain, message.Data, message.Sum = nodeDomain, n.getImage(), (*[HashSize]byte)(sum)
}

// addMessage returns a message to fill. A copy of a finished one would stall on its narrow fields.
func (r *rehasher) addMessage() *batchhash.Message {
	if r.messageCount == len(r.messages) {
		r.hashMessages()
	}
	r.messageCount++
	return &r.messages[r.messageCount-1]
}

func (r *rehasher) hashMessages() {
	batchhash.ComputeSums(r.messages[:r.messageCount])
	clear(r.messages[:r.messageCount])
	r.messageCount = 0
}
