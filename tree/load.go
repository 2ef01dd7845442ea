package tree

import (
	"fmt"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/batchhash"
)

// nodeLoad is a child that is absent or a pending delta, and the node that has been read for it.
type nodeLoad struct {
	step
	child *Node
}

func (t *Tree) loadRoot() (*Node, error) {
	if t.failure != nil {
		return nil, t.failure
	}
	if t.anchor.children[0] == nil && t.anchor.getRef(0).IsEmpty() {
		t.installChild(step{t.anchor, 0}, buildNode(0, nil))
	}
	return t.loadChild(t.anchor, 0)
}

func (t *Tree) loadChild(parent *Node, index int) (*Node, error) {
	if child := parent.children[index]; child != nil && !child.isPendingDelta {
		return child, nil
	}
	child, err := t.readChild(parent, index)
	if err == nil {
		t.installChild(step{parent, index}, child)
	}
	return child, err
}

// installChild attaches a node that has been read, unless the child has been loaded meanwhile.
func (t *Tree) installChild(parent step, child *Node) {
	if previous := parent.getChild(); previous != nil {
		if !previous.isPendingDelta {
			return
		}
		t.removeChild(parent)
		t.markDirty(child)
	}
	parent.node.children[parent.index] = child
	t.countMemory(child, +1)
}

func (t *Tree) readChild(parent *Node, index int) (*Node, error) {
	loads := []nodeLoad{{step: step{parent, index}}}
	err := t.readChildren(loads)
	return loads[0].child, err
}

// readChildren sets the child of each load to a verified node, and does not modify the tree.
func (t *Tree) readChildren(loads []nodeLoad) error {
	return t.source.ReadRecords(len(loads), func(records RecordReader, start, end int) error {
		l := loaderPool.Get().(*loader)
		defer loaderPool.Put(l)
		l.forgetBase()
		for batch := range slices.Chunk(loads[start:end], len(l.sums)) {
			for index := range batch {
				if err := l.decodeChild(records, &batch[index]); err != nil {
					return batch[index].wrapError(err)
				}
			}
			if err := l.verifyHashes(batch); err != nil {
				return err
			}
		}
		return nil
	})
}

func (l *nodeLoad) wrapError(err error) error {
	return fmt.Errorf("read tree node %s at locator %d: %w", l.node.getEntryHash(l.index), l.node.getLocator(l.index), err)
}

// loader holds the temporary state of one goroutine that reads nodes.
type loader struct {
	nodeDecoder
	decoded  Node
	messages [maxPrefetchedNodes]batchhash.Message
	sums     [maxPrefetchedNodes]Hash
}

var loaderPool = sync.Pool{New: func() any { return new(loader) }}

func (l *loader) decodeChild(records RecordReader, load *nodeLoad) (err error) {
	node := &l.decoded
	if pending := load.getChild(); pending != nil {
		err = l.applyDelta(node, records, pending.data)
	} else {
		node, err = l.decodeNode(node, records, load.node.getLocator(load.index))
	}
	if err != nil {
		return err
	}
	load.child = cloneNode(node)
	if load.node.level == anchorLevel {
		return nil
	}
	return checkChild(load.node, load.index, load.child)
}

// verifyHashes compares the children with their parents' entries. It leaves each keys hash in its node.
func (l *loader) verifyHashes(loads []nodeLoad) error {
	messages := l.messages[:len(loads)]
	defer clear(messages)
	for index, load := range loads {
		messages[index], load.child.hasKeysHash = load.child.getKeysMessage(), true
	}
	batchhash.ComputeSums(messages)
	for index, load := range loads {
		messages[index] = makeMessage(nodeDomain, load.child.getImage(), &l.sums[index])
	}
	batchhash.ComputeSums(messages)
	for index, load := range loads {
		if l.sums[index] != *load.node.getEntryHash(load.index) {
			return load.wrapError(fmt.Errorf("%w: actual hash %s", ErrCorruptNode, l.sums[index]))
		}
	}
	return nil
}
