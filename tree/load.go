package tree

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/batchhash"
	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

const (
	// maxVerifiedNodes is the number of nodes that are hashed together.
	maxVerifiedNodes = 64
	// maxReusedLoadBytes bounds the buffer that a pooled nodeLoad keeps.
	maxReusedLoadBytes = 8 << 10
)

// nodeLoad is a child that is absent or a pending delta, and the node that has been read for it into buffer.
type nodeLoad struct {
	step
	child  *Node
	buffer nodeBuffer
}

// appendLoad reuses the buffers that clearLoads has kept.
func appendLoad(loads []nodeLoad, parent step) []nodeLoad {
	loads = slices.Grow(loads, 1)[:len(loads)+1]
	loads[len(loads)-1].step = parent
	return loads
}

func clearLoads(loads []nodeLoad) []nodeLoad {
	for index := range loads {
		if load := &loads[index]; 8*len(load.buffer.words) <= maxReusedLoadBytes {
			*load = nodeLoad{buffer: load.buffer}
		} else {
			*load = nodeLoad{}
		}
	}
	return loads[:0]
}

func (t *Tree) loadRoot() (*Node, error) {
	if t.failure != nil {
		return nil, t.failure
	}
	if root := t.getRootEntry(); root.getChildBlock() == 0 && t.anchor.getRef(0).IsEmpty() {
		root.setChild(buildNode(t, 0, nil))
	}
	return t.loadChild(t.getRootEntry())
}

func (t *Tree) loadChild(parent step) (*Node, error) {
	if !parent.needsLoad() {
		return t.getChild(parent), nil
	}
	deferred := deferredLookupsPool.Get().(*deferredLookups)
	defer deferred.releaseToPool()
	deferred.loads = appendLoad(deferred.loads, parent)
	if err := t.loadChildren(deferred.loads); err != nil {
		return nil, err
	}
	return t.getChild(parent), nil
}

// loadChildren attaches the nodes of loads, which may repeat one.
func (t *Tree) loadChildren(loads []nodeLoad) error {
	if err := t.readChildren(loads); err != nil {
		return err
	}
	for index := range loads {
		load := &loads[index]
		if previous := t.getChild(load.step); previous != nil {
			if !previous.isPendingDelta {
				continue
			}
			load.child.isDirty = previous.isDirty
			t.removeChild(load.step)
		}
		child := cloneNode(t, load.child)
		load.setChild(child)
		t.countNode(child, +1)
	}
	return nil
}

// readChildren sets the child of each load to a verified node, and does not modify the tree.
func (t *Tree) readChildren(loads []nodeLoad) error {
	for index := range loads[:min(len(loads), maxVerifiedNodes)] {
		parent := loads[index].step
		parent.node.prefetchValue(parent.index)
		parent.node.prefetchKeys()
		prefetch.ReadFrom(t.getChild(parent), typicalDeltaBytes)
	}
	return t.source.ReadRecords(len(loads), func(records RecordReader, start, end int) error {
		l := loaderPool.Get().(*loader)
		defer loaderPool.Put(l)
		l.forgetBase()
		if prefetcher, canPrefetch := records.(RecordPrefetcher); canPrefetch && end-start > 1 {
			for index := range loads[start:end] {
				prefetcher.PrefetchRecord(t.getFirstLocator(loads[start+index].step))
			}
		}
		for batch := range slices.Chunk(loads[start:end], maxVerifiedNodes) {
			for index := range batch {
				if err := l.decodeChild(records, &batch[index], t.getChild(batch[index].step)); err != nil {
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

// getFirstLocator returns the first record that loading the child of parent reads. For a pending delta it is the only one.
func (t *Tree) getFirstLocator(parent step) Locator {
	if !parent.hasPendingDelta() {
		return parent.node.getLocator(parent.index)
	}
	base, _ := binary.Uvarint(t.getChild(parent).getPendingDelta()[encodingHeaderBytes:])
	return Locator(base)
}

func (l *nodeLoad) wrapError(err error) error {
	return fmt.Errorf("read tree node %s at locator %d: %w", l.node.getEntryHash(l.index), l.node.getLocator(l.index), err)
}

// loader holds the temporary state of one goroutine that reads nodes.
type loader struct {
	nodeDecoder
	messages [maxVerifiedNodes]batchhash.Message
	sums     [maxVerifiedNodes]Hash
}

var loaderPool = sync.Pool{New: func() any { return new(loader) }}

// decodeChild takes the pending delta of the child, or nil.
func (l *loader) decodeChild(records RecordReader, load *nodeLoad, pending *Node) (err error) {
	if pending != nil {
		load.child, err = l.applyDelta(&load.buffer, records, pending.getPendingDelta())
	} else {
		load.child, err = l.decodeNode(&load.buffer, records, load.node.getLocator(load.index))
	}
	if err != nil || load.node.level == anchorLevel {
		return err
	}
	return checkChild(load.node, load.index, load.child)
}

// verifyHashes compares the children with their parents' entries. It leaves each keys hash in its node.
func (l *loader) verifyHashes(loads []nodeLoad) error {
	messages := l.messages[:len(loads)]
	defer clear(messages)
	for index := range loads {
		child := loads[index].child
		child.fillKeysMessage(&messages[index])
		child.hasKeysHash = true
	}
	batchhash.ComputeSums(messages)
	for index := range loads {
		loads[index].child.fillImageMessage(&messages[index], &l.sums[index])
	}
	batchhash.ComputeSums(messages)
	for index := range loads {
		if load := &loads[index]; l.sums[index] != *load.node.getEntryHash(load.index) {
			return load.wrapError(fmt.Errorf("%w: actual hash %s", ErrCorruptNode, l.sums[index]))
		}
	}
	return nil
}
