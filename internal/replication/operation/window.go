package operation

import (
	"cmp"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// writer is a set of generations: the steps of an operation, or the range of a Target.
type writer struct {
	spans spanList
	// origin is the root that precedes the first of them.
	origin       wire.Position
	isRevertible bool
	// hasEnd is true for a Target with To.
	hasEnd bool
	// author is the whole operation, and nil for a range. Only an author has the fields below.
	author *writer
	isUndo bool
	// reverts is the target of an undo. It is nil if history lacks a part of that.
	reverts *writer
}

// Window is the part of a shard's history that one selection depends on, with the authors of its versions.
// It is for one goroutine.
//
// A key's versions form a list of nodes, in which each node's predecessor is the state that it replaced. A node that an undo
// wrote also has an alias: the node that it restored. A key belongs to a writer if its last node, or one on that node's chain of
// aliases, is that writer's.
type Window struct {
	// Start is the root after which the versions must be read.
	Start wire.Position

	// subject is the target of an undo, or the operation that deletes a prefix.
	subject *writer
	// deletionStart is the generation of the root whose keys a prefix deletion deletes.
	deletionStart uint64
	// authors holds the operations whose versions differ from those of an outside writer.
	authors []*writer
	// boundaries holds deletionStart and the ends of the targets with To, in ascending order.
	boundaries []uint64

	// These fields describe the current key. aliases has an index, noAlias or unknownAlias for each node.
	generations []uint64
	aliases     []int
}

const (
	noAlias = -1
	// unknownAlias marks a version of an undo whose target has expired.
	unknownAlias = -2
)

// RetentionCheck reports whether history has every version after the root at a position.
type RetentionCheck func(wire.Position) (bool, error)

// OpenRevertWindow returns the window for SelectRevert. The table must include every step up to the last version that is read.
func (t *Table) OpenRevertWindow(target Target, isRetained RetentionCheck) (*Window, error) {
	w, undos := t.copyWriters(target)
	if !w.subject.isRevertible {
		return nil, apierror.New(apierror.Resnapshot, "the root before the first step of operation %s has expired", target.ID)
	}
	w.Start = w.subject.origin
	if w.IsEmpty() {
		return w, nil
	}
	return w, w.addUndos(undos, isRetained)
}

// OpenDeletionWindow is OpenRevertWindow for SelectDeletion by the operation with id, which may be zero.
func (t *Table) OpenDeletionWindow(id ID, start wire.Position, isRetained RetentionCheck) (*Window, error) {
	w, undos := t.copyWriters(Target{ID: id})
	w.Start, w.deletionStart, w.boundaries = start, start.Generation, append(w.boundaries, start.Generation)
	return w, w.addUndos(undos, isRetained)
}

// IsEmpty reports whether the target of an undo has no changes.
func (w *Window) IsEmpty() bool { return w.subject.spans.isEmpty() }

// undoWriter is an undo with the writer that it reverts, which is nil if the table has no record of that.
type undoWriter struct {
	*writer
	target *writer
}

// copyWriters returns a window with the subject alone, and every undo that has written a version.
func (t *Table) copyWriters(subject Target) (w *Window, undos []undoWriter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	authors := map[ID]*writer{}
	getAuthor := func(id ID) *writer {
		if found := t.records[id]; found != nil && authors[id] == nil {
			author := &writer{spans: found.spans, origin: found.origin, isRevertible: found.history != irrevertible, isUndo: found.IsUndo}
			author.author, authors[id] = author, author
		}
		return authors[id]
	}
	resolveTarget := func(target Target) *writer {
		author := getAuthor(target.ID)
		switch {
		case target.From == target.To && target.isRange():
			return &writer{isRevertible: true}
		case target.isRange():
			return &writer{spans: spanList{latest: span{target.From.Generation, target.To.Generation}}, origin: target.From, isRevertible: true, hasEnd: true}
		case author == nil || target.To == wire.Position{}:
			return author
		}
		return &writer{spans: author.spans.clip(target.To.Generation), origin: author.origin, isRevertible: author.isRevertible, hasEnd: true, author: author}
	}
	w = &Window{subject: cmp.Or(resolveTarget(subject), &writer{isRevertible: true})}
	w.addWriter(w.subject)
	for id, found := range t.records {
		if found.IsUndo && !found.spans.isEmpty() {
			undos = append(undos, undoWriter{getAuthor(id), resolveTarget(found.Target)})
		}
	}
	return w, undos
}

func (w *Window) addWriter(added *writer) {
	if added.hasEnd {
		w.boundaries = append(w.boundaries, added.origin.Generation, added.spans.latest.last)
	}
	if added.author != nil && !slices.Contains(w.authors, added.author) {
		w.authors = append(w.authors, added.author)
	}
}

// addUndos adds the undos with a version in the window, and moves Start back to the origin of each one's target. That may
// bring further undos into the window.
func (w *Window) addUndos(undos []undoWriter, isRetained RetentionCheck) (err error) {
	slices.SortFunc(undos, func(a, b undoWriter) int { return cmp.Compare(b.spans.latest.last, a.spans.latest.last) })
	for _, undo := range undos {
		if undo.spans.latest.last <= w.Start.Generation {
			break
		}
		w.addWriter(undo.writer)
		isKnown := undo.target != nil && undo.target.isRevertible && !undo.target.spans.isEmpty()
		if isKnown && undo.target.origin.Compare(w.Start) < 0 {
			if isKnown, err = isRetained(undo.target.origin); err != nil {
				return err
			} else if isKnown {
				w.Start = undo.target.origin
			}
		}
		if isKnown {
			undo.reverts = undo.target
			w.addWriter(undo.target)
		}
	}
	slices.Sort(w.boundaries)
	return nil
}

// findAuthor returns nil for an outside writer.
func (w *Window) findAuthor(generation uint64) *writer {
	for _, author := range w.authors {
		if author.spans.contains(generation) {
			return author
		}
	}
	return nil
}

// IsSameChange reports whether two consecutive versions of a key are one node, which has the later one's value. The selections
// require that such versions are merged: a repair may have recorded one version of an undo twice, at generations of its own
// between the same two roots. Merging also makes the nodes of a key independent of how often outside writers change it.
func (w *Window) IsSameChange(earlier, later uint64) bool {
	earlierIndex, _ := slices.BinarySearch(w.boundaries, earlier)
	return (earlierIndex == len(w.boundaries) || later <= w.boundaries[earlierIndex]) && w.findAuthor(earlier) == w.findAuthor(later)
}

// foldVersions makes the key with these generations the current one.
func (w *Window) foldVersions(generations []uint64) {
	w.generations, w.aliases = generations, append(w.aliases[:0], noAlias)
	for index := 1; index < len(generations); index++ {
		alias := noAlias
		if author := w.findAuthor(generations[index]); author != nil && author.isUndo {
			alias = unknownAlias
			if author.reverts != nil {
				if restored := w.findRestoredNode(index-1, author.reverts); restored != noAlias {
					alias = restored
				}
			}
		}
		w.aliases = append(w.aliases, alias)
	}
}

// findLastWrite returns the last node before end that owner wrote, or 0.
func (w *Window) findLastWrite(end int, owner *writer) int {
	index := end - 1
	for index > 0 && !owner.spans.contains(w.generations[index]) {
		index--
	}
	return index
}

// findOwnNode returns the first node on the chain of aliases from index that owner wrote. Without one it returns noAlias,
// or unknownAlias if an unknown part of the chain may have one.
func (w *Window) findOwnNode(index int, owner *writer) int {
	for index > 0 && !owner.spans.contains(w.generations[index]) {
		if w.aliases[index] == unknownAlias && w.findLastWrite(index, owner) > 0 {
			return unknownAlias
		}
		index = w.aliases[index]
	}
	if index <= 0 {
		return noAlias
	}
	return index
}

// findRestoredNode returns the node that an undo of owner restores if index is the last. It is noAlias if that does not belong to owner.
func (w *Window) findRestoredNode(index int, owner *writer) int {
	for restored := noAlias; ; restored = index {
		switch own := w.findOwnNode(index, owner); own {
		case noAlias:
			return restored
		case unknownAlias:
			return unknownAlias
		default:
			index = own - 1
		}
	}
}

// resolveNode returns the end of the chain of aliases from index.
func (w *Window) resolveNode(index int) int {
	for w.aliases[index] >= 0 {
		index = w.aliases[index]
	}
	return index
}

// Action is what a step does with a key.
type Action uint8

const (
	// Ignore leaves the key alone, since there is nothing to do.
	Ignore Action = iota
	// Skip leaves the key alone, and counts it, since another writer has changed it.
	Skip
	// Change restores or deletes the key.
	Change
)

// SelectRevert decides whether the undo restores a key, and to which of its states. generations has one element for the state
// at Start, whose value is ignored, and one for each later node. areEqual compares the values of two states.
func (w *Window) SelectRevert(generations []uint64, areEqual func(first, second int) bool) (_ Action, restoredIndex int) {
	lastIndex := len(generations) - 1
	w.foldVersions(generations)
	switch restored := w.findRestoredNode(lastIndex, w.subject); restored {
	case unknownAlias:
		return Skip, 0
	case noAlias:
	default:
		return Change, restored
	}
	written := w.findLastWrite(len(generations), w.subject)
	if w.resolveNode(lastIndex) < written || written == 0 {
		return Ignore, 0
	}
	// The undo of a whole operation considers only the keys that hold its value. One with an end considers those that did so then.
	if !w.subject.hasEnd && !areEqual(written, lastIndex) {
		return Ignore, 0
	}
	if replaced := w.findRestoredNode(written, w.subject); replaced >= 0 && areEqual(replaced, written) {
		return Ignore, 0
	}
	return Skip, 0
}

// SelectDeletion decides whether a prefix deletion deletes a key that its starting root has. generations is as in SelectRevert.
func (w *Window) SelectDeletion(generations []uint64) Action {
	lastIndex := len(generations) - 1
	w.foldVersions(generations)
	startIndex := lastIndex
	for startIndex > 0 && generations[startIndex] > w.deletionStart {
		startIndex--
	}
	switch {
	case w.resolveNode(lastIndex) == w.resolveNode(startIndex):
		return Change
	case w.findOwnNode(lastIndex, w.subject) > 0:
		return Ignore
	}
	return Skip
}
