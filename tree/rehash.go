package tree

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/batchhash"
)

// maxHashBatch bounds the messages of one call to batchhash.
const maxHashBatch = 256

// rehasher holds the temporary state of one rehash.
type rehasher struct {
	stale    []step // the stale entries, in breadth-first order
	messages []batchhash.Message
}

var rehasherPool = sync.Pool{New: func() any { return new(rehasher) }}

// rehashNodes computes the hashes of all stale entries, one level at a time.
func (t *Tree) rehashNodes() {
	if t.anchor.staleMask == 0 {
		return
	}
	r := rehasherPool.Get().(*rehasher)
	r.appendStaleEntries(t.anchor)
	var levelStarts [maxLevel + 2]int
	levelCount := 0
	for ; levelStarts[levelCount] < len(r.stale); levelCount++ {
		levelStarts[levelCount+1] = len(r.stale)
		for _, parent := range r.stale[levelStarts[levelCount]:] {
			r.appendStaleEntries(parent.getChild())
		}
	}
	for batch := range slices.Chunk(r.stale, maxHashBatch) {
		for _, parent := range batch {
			if node := parent.getChild(); !node.hasKeysHash {
				r.messages = append(r.messages, node.getKeysMessage())
				node.hasKeysHash = true
			}
		}
		r.hashMessages()
	}
	for depth := levelCount - 1; depth >= 0; depth-- {
		for batch := range slices.Chunk(r.stale[levelStarts[depth]:levelStarts[depth+1]], maxHashBatch) {
			for _, parent := range batch {
				r.messages = append(r.messages, makeMessage(nodeDomain, parent.getChild().getImage(), parent.node.getEntryHash(parent.index)))
			}
			r.hashMessages()
		}
	}
	clear(r.stale)
	r.stale = r.stale[:0]
	rehasherPool.Put(r)
}

func (r *rehasher) appendStaleEntries(node *Node) {
	for ; node.staleMask != 0; node.staleMask &= node.staleMask - 1 {
		r.stale = append(r.stale, step{node, bits.TrailingZeros64(node.staleMask)})
	}
}

// makeMessage does not read input, which starts with domain, because that would wait for a cache miss.
func makeMessage(domain byte, input []byte, sum *Hash) batchhash.Message {
	return batchhash.Message{Domain: domain, Data: input[1:], Sum: (*[HashSize]byte)(sum)}
}

// getKeysMessage returns the message that stores the keys hash in the image.
func (n *Node) getKeysMessage() batchhash.Message {
	return makeMessage(keysDomain, n.data[n.getKeysOffset():], (*Hash)(n.getImage()[keysHashOffset:]))
}

func (r *rehasher) hashMessages() {
	batchhash.ComputeSums(r.messages)
	clear(r.messages)
	r.messages = r.messages[:0]
}
