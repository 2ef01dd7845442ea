// Package undomodel is the reference for undos and prefix deletions. It keeps every state of every key, and so needs no
// window of history, no merging of versions and no expiry.
package undomodel

import "github.com/fourwinds-freight/rootdiff/internal/protocol/wire"

// Author says who made a change and when. Operation is zero for an outside writer.
type Author struct {
	Operation wire.OperationID
	// Time never falls from one change to the next.
	Time uint64
}

// Target reports whether an undo reverts the changes of an author.
type Target func(Author) bool

// MatchOperation returns the target of an undo of the operation with id.
func MatchOperation(id wire.OperationID) Target {
	return func(author Author) bool { return author.Operation == id }
}

// MatchPeriod returns the target with every change after from and up to to.
func MatchPeriod(from, to uint64) Target {
	return func(author Author) bool { return from < author.Time && author.Time <= to }
}

// State is an immutable state of one key. An empty Value means that the key is absent.
type State struct {
	Value string
	// origin is the state in which a write stored Value.
	origin *State
	// changes lists the changes that an undo can revert next: the one that led here and, if that is an undo, those of the restored state.
	changes []change
}

type change struct {
	Author
	replaced *State
}

// NewState returns the state of a key that has never existed.
func NewState() *State {
	state := &State{}
	state.origin = state
	return state
}

// Write returns s if value changes nothing.
func (s *State) Write(author Author, value string) *State {
	if value == s.Value {
		return s
	}
	next := &State{Value: value, changes: []change{{author, s}}}
	next.origin = next
	return next
}

// Revert returns s if the key does not belong to target.
func (s *State) Revert(author Author, target Target) *State {
	restored := s
	for index := 0; index < len(restored.changes); index++ {
		if found := restored.changes[index]; target(found.Author) {
			restored, index = found.replaced, -1
		}
	}
	if restored == s {
		return s
	}
	return &State{Value: restored.Value, origin: restored.origin, changes: append([]change{{author, s}}, restored.changes...)}
}

// Delete is the step of a prefix deletion at whose start the key had the state start. It returns s if that leaves the key alone.
func (s *State) Delete(author Author, start *State) *State {
	if s.origin != start.origin {
		return s
	}
	return s.Write(author, "")
}

// GetAuthor returns the author of the change that led to s, which is zero for NewState.
func (s *State) GetAuthor() Author {
	if len(s.changes) == 0 {
		return Author{}
	}
	return s.changes[0].Author
}
