package tree

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

const (
	// maxRechunkedEdits is the number of edits that share one pass over the levels.
	maxRechunkedEdits = 128
	// maxLookupCount is the number of edits without a Path whose nodes are loaded together.
	maxLookupCount = 2048
	// maxPooledEdits bounds the buffers of an editor that is reused.
	maxPooledEdits = 16 << 10
)

// editor holds the temporary state of one Apply. Editors are pooled, so all trees share a few
// buffers that stay in the CPU cache.
type editor struct {
	tree    *Tree
	paths   []Path // parallel to the edits
	lookups []Lookup
	// steps has, for each edit of a stage, its path from the root to the leaf.
	steps []step
	// deferred has the inserts and deletes that may move a boundary, in descending order.
	deferred []levelEdit
	// neighbors has the leaves next to those of deferred that are not loaded, which are read together.
	neighbors      []nodeLoad
	hasChangedKeys bool
	splices        [maxStageLength]splicePriorities // for the edits of a stage
	rechunker
}

var editorPool = sync.Pool{New: func() any { return new(editor) }}

// Apply applies edits, whose keys must be strictly ascending. It does not retain them. Deleting an
// absent key does nothing.
//
// Invalid edits leave the tree unchanged. A read error makes the tree unusable; see Tree.
func (t *Tree) Apply(edits []Edit) error {
	if t.failure != nil || len(edits) == 0 {
		return t.failure
	}
	for index := range edits {
		if err := validateKey(edits[index].Key, edits[max(index-1, 0)].Key, index > 0); err != nil {
			return fmt.Errorf("edit %d: %w", index, err)
		}
	}
	e, previousBytes := editorPool.Get().(*editor), t.MemoryBytes()
	e.tree = t
	if err := e.applyEdits(edits); err != nil {
		return t.discardContents(err)
	}
	if e.hasChangedKeys {
		t.keysVersion++
		t.compactArena(t.MemoryBytes() - previousBytes)
	}
	e.releaseToPool()
	return nil
}

func validateKey(key, previousKey []byte, hasPrevious bool) error {
	if len(key) > MaxKeyBytes {
		return fmt.Errorf("key too long: expected at most %d bytes, actual %d", MaxKeyBytes, len(key))
	}
	if hasPrevious && bytes.Compare(previousKey, key) >= 0 {
		return fmt.Errorf("keys out of order: expected a key greater than %.64q, actual %.64q", previousKey, key)
	}
	return nil
}

// releaseToPool clears all references, so that a pooled editor keeps no keys or slabs alive.
func (e *editor) releaseToPool() {
	if len(e.paths) > maxPooledEdits || len(e.deferred) > 0 && !e.resetRechunker() {
		return
	}
	clear(e.steps[:cap(e.steps)])
	clear(e.deferred)
	e.tree, e.deferred, e.neighbors, e.hasChangedKeys = nil, e.deferred[:0], clearLoads(e.neighbors), false
	editorPool.Put(e)
}

// applyEdits first applies the edits that move no boundary. It takes them in descending order, in which no edit
// changes an index in the Path of a later one.
func (e *editor) applyEdits(edits []Edit) error {
	root, err := e.tree.loadRoot()
	if err == nil {
		err = e.findPaths(root, edits)
	}
	for end := len(edits); end > 0 && err == nil; end -= maxStageLength {
		start := max(end-maxStageLength, 0)
		err = e.editLeaves(root, edits[start:end], e.paths[start:end])
	}
	// A later stage may have loaded a neighbor, and modified it.
	e.neighbors = slices.DeleteFunc(e.neighbors, func(load nodeLoad) bool { return !load.needsLoad() })
	if err == nil && len(e.neighbors) > 0 {
		err = e.tree.loadChildren(e.neighbors)
	}
	slices.Reverse(e.deferred)
	for start := 0; start < len(e.deferred) && err == nil; start += maxRechunkedEdits {
		err = e.rechunkLevels(e.deferred[start:min(start+maxRechunkedEdits, len(e.deferred))])
	}
	return err
}

// findPaths sets e.paths, and looks up the edits that have no valid Path.
func (e *editor) findPaths(root *Node, edits []Edit) error {
	e.paths = slices.Grow(e.paths[:0], len(edits))[:len(edits)]
	for start := 0; start < len(edits); start += maxLookupCount {
		batch := edits[start:min(start+maxLookupCount, len(edits))]
		paths := e.paths[start:][:len(batch)]
		for index := range batch {
			if paths[index] = batch[index].Path; paths[index].keysVersion != e.tree.keysVersion {
				e.lookups = append(e.lookups, Lookup{Key: batch[index].Key})
			}
		}
		if len(e.lookups) == 0 {
			continue
		}
		if err := e.tree.lookUpKeys(root, e.lookups, 0); err != nil {
			return err
		}
		for index, results := 0, e.lookups; len(results) > 0; index++ {
			if paths[index].keysVersion != e.tree.keysVersion {
				paths[index], results = results[0].Path, results[1:]
			}
		}
		clear(e.lookups)
		e.lookups = e.lookups[:0]
	}
	return nil
}

// editLeaves applies one stage of edits, or adds them to e.deferred.
func (e *editor) editLeaves(root *Node, edits []Edit, paths []Path) error {
	t, pathLength := e.tree, int(root.level)+1
	if err := e.followPaths(root, paths); err != nil {
		return err
	}
	var spliceMask uint64
	for index := range edits {
		path := e.steps[index*pathLength:][:pathLength]
		leaf, err := t.loadLeaf(path)
		switch {
		case err != nil:
			return err
		case paths[index].isFound == edits[index].Delete:
			prefetchSplice(path)
			spliceMask |= 1 << index
		case paths[index].isFound:
			leaf.node.prefetchValue(leaf.index)
		}
	}
	for ; spliceMask != 0; spliceMask &= spliceMask - 1 {
		index := bits.TrailingZeros64(spliceMask)
		e.addSplicePriorities(e.steps[index*pathLength:][:pathLength], &edits[index], &e.splices[index])
	}
	e.finishPriorities()
	for index := len(edits) - 1; index >= 0; index-- {
		edit, path := &edits[index], e.steps[index*pathLength:][:pathLength]
		leaf, err := t.loadLeaf(path)
		switch {
		case err != nil:
			return err
		case paths[index].isFound == edit.Delete:
			e.insertOrDelete(path, edit, e.splices[index])
		case !edit.Delete && (*leaf.node.getEntryHash(leaf.index) != edit.Value.Hash || leaf.node.getValue(leaf.index) != edit.Value):
			leaf.node.setValue(leaf.index, &edit.Value)
			leaf.node.markChanged(leaf.index)
			t.markModified(path)
		}
	}
	return nil
}

// followPaths sets e.steps. It reads no leaf, and takes all paths one level at a time, so that their cache misses overlap.
func (e *editor) followPaths(root *Node, paths []Path) (err error) {
	t, pathLength := e.tree, int(root.level)+1
	e.steps = slices.Grow(e.steps[:0], pathLength*len(paths))[:pathLength*len(paths)]
	for index := range paths {
		e.steps[index*pathLength] = step{root, int(paths[index].indexes[root.level])}
	}
	for depth := 1; depth < pathLength; depth++ {
		level, prefetchedBytes := pathLength-1-depth, uintptr(childrenBytes)
		if level == 0 {
			prefetchedBytes = cacheLineBytes
		}
		var parent step
		var child *Node
		var children nodeList
		for index := range paths {
			if path := e.steps[index*pathLength+depth-1:][:2]; path[0] != parent {
				parent, child = path[0], t.getChild(path[0])
				if child == nil {
					if child, err = t.loadChild(parent); err != nil {
						return err
					}
				}
				children.addNode(child)
			}
			e.steps[index*pathLength+depth] = step{child, int(paths[index].indexes[level])}
		}
		children.prefetchNodes(prefetchedBytes)
	}
	return nil
}

// loadLeaf renews and returns the last step of path. Its node may have been a pending delta, or replaced by another edit.
func (t *Tree) loadLeaf(path []step) (leaf step, err error) {
	last := &path[len(path)-1]
	if len(path) > 1 {
		last.node, err = t.loadChild(path[len(path)-2])
	}
	return *last, err
}

func (e *editor) insertOrDelete(path []step, edit *Edit, priorities splicePriorities) {
	leafEdit := levelEdit{key: edit.Key, value: &edit.Value, priority: priorities.inserted, isDelete: edit.Delete}
	if e.hasChangedKeys = true; !e.spliceLeaf(path, &leafEdit, priorities.previous) {
		e.deferred = append(e.deferred, leafEdit)
		e.prepareNeighbors(path)
	}
}

// prepareNeighbors takes the parent and the siblings that rechunking the leaf of path reads. It prefetches them, or adds them to e.neighbors.
func (e *editor) prepareNeighbors(path []step) {
	if len(path) == 1 {
		return
	}
	leaf, parent := path[len(path)-1], path[len(path)-2]
	prefetchBytes(parent.node.getBytes())
	for _, sibling := range [...]step{{parent.node, parent.index + 1}, {parent.node, parent.index - 1}} {
		switch {
		case sibling.index == parent.node.getLength() || sibling.index < 0 || sibling.index < parent.index && leaf.index >= boundaryRadius:
		case !sibling.needsLoad():
			prefetch.ReadFrom(e.tree.getChild(sibling), wholeNodeBytes)
		case !slices.ContainsFunc(e.neighbors[max(len(e.neighbors)-2, 0):], func(load nodeLoad) bool { return load.step == sibling }):
			e.neighbors = appendLoad(e.neighbors, sibling)
		}
	}
}
