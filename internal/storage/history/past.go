package history

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// rootPredicate must stay true for every higher generation and stamp.
type rootPredicate func(generation, supersededMs uint64) bool

// searchRoots returns the first of count roots that satisfies isMatch.
func searchRoots(count int, getRoot func(ordinal int) (wire.Root, uint64, error), isMatch rootPredicate) (root wire.Root, found bool, err error) {
	sort.Search(count, func(ordinal int) bool {
		probed, supersededMs, readErr := getRoot(ordinal)
		if readErr != nil {
			err = readErr
		} else if !isMatch(probed.Generation, supersededMs) {
			return false
		}
		root, found = probed, true
		return true
	})
	return root, found && err == nil, err
}

// findFirstRecord returns the first stored root or step that satisfies isMatch, or else the current root.
func (r *reader) findFirstRecord(isMatch rootPredicate) (wire.Root, error) {
	for index, file := range r.view.runs {
		if file.RootCount > 0 && isMatch(file.End.Root.Generation, file.End.ClockMs) {
			if root, found, err := searchRoots(int(file.RootCount), r.getRunReader(index).readRoot, isMatch); found || err != nil {
				return root, err
			}
		}
	}
	for number := r.view.getFirstRetainedNumber(); number <= r.view.active.Number; number++ {
		if end := r.view.getBoundary(number); !isMatch(end.Root.Generation, end.ClockMs) {
			continue
		}
		roots, err := r.readRootTable(number)
		if err != nil {
			return wire.Root{}, err
		}
		if root, found, _ := searchRoots(len(roots)/rootRecordBytes, roots.readRoot, isMatch); found {
			return root, nil
		}
	}
	return r.view.active.Root, nil
}

// findFirstRoot is findFirstRecord without the steps of a repair.
func (r *reader) findFirstRoot(isMatch rootPredicate) (wire.Root, error) {
	root, err := r.findFirstRecord(isMatch)
	for err == nil && isStep(root) {
		step := root
		root, err = r.findFirstRecord(func(generation, _ uint64) bool { return generation > step.Generation })
	}
	return root, err
}

// findPredecessor returns the record before root, which is not the initial one.
func (r *reader) findPredecessor(root wire.Root) (locatedRoot, bool, error) {
	return r.findPosition(wire.Position{Epoch: root.Epoch, Generation: root.Generation - 1})
}

// findRootAt fails if a root that was superseded at or after stampMs may be missing.
func (r *reader) findRootAt(stampMs uint64) (wire.Root, error) {
	root, err := r.findFirstRoot(func(_, supersededMs uint64) bool { return supersededMs >= stampMs })
	if err != nil || root.Generation == 0 || !r.store.isPartial.Load() {
		return root, err
	}
	if _, found, err := r.findPredecessor(root); found || err != nil {
		return root, err
	}
	return root, fmt.Errorf("%w: the roots before %s are missing", ErrRootNotRetained, root)
}

// FindRootAt returns the first root that was superseded at or after stampMs, or else the current one. If stampMs is before the
// horizon it returns ErrRootNotRetained, whatever the holds are.
func (s *Store) FindRootAt(stampMs uint64) (root wire.Root, err error) {
	err = s.read(func(r *reader) (err error) {
		root, err = r.findRootAt(stampMs)
		return err
	})
	if horizonMs := s.horizonMs.Load(); stampMs < horizonMs {
		return wire.Root{}, fmt.Errorf("%w: stamp %d ms is before the horizon at %d ms", ErrRootNotRetained, stampMs, horizonMs)
	}
	return root, err
}

// GetAt returns the value of key at a retained root.
func (s *Store) GetAt(key []byte, root wire.Root) (value []byte, found bool, err error) {
	page, err := s.ReadDiffPage(DiffRequest{To: root, Prefixes: [][]byte{key}, EndKey: key})
	var change wire.Change
	reader := wire.NewChangeReader(page.Changes)
	found = reader.Next(&change)
	return change.Value, found, err
}

// KeyChange is a version of a key that differs from the one before it.
type KeyChange struct {
	wire.Change
	// Root has the version, and was published at StampMs. StampMs is 0 for the key's state at the oldest retained root.
	Root    wire.Root
	StampMs uint64
}

// KeyChangesRequest selects a page of ReadKeyChanges.
type KeyChangesRequest struct {
	Key []byte
	// After is a root within the retention period. If it is nil, the page starts with the value at the oldest such root.
	After *wire.Root
	// MaxBytes bounds the values of a page, apart from its last.
	MaxVersions, MaxBytes int
}

// ReadKeyChanges returns the next changes of a key, oldest first. next is the After of the next page, and nil after the last.
func (s *Store) ReadKeyChanges(request KeyChangesRequest) (changes []KeyChange, next *wire.Root, err error) {
	err = s.read(func(r *reader) (err error) {
		changes, next, err = r.readKeyChanges(request)
		return err
	})
	return changes, next, err
}

// locateHistoryStart returns the root of KeyChangesRequest.After.
func (r *reader) locateHistoryStart(after *wire.Root) (locatedRoot, error) {
	if after != nil {
		if _, err := r.locateRoot(*after); err != nil {
			return locatedRoot{}, err
		}
		return r.locateUnexpiredRoot(after.Position)
	}
	oldest, err := r.findRootAt(r.store.horizonMs.Load())
	if err != nil {
		return locatedRoot{}, err
	}
	located, _, err := r.findPosition(oldest.Position)
	return located, err
}

// readKeyStates returns the state of key at from, and then up to maxVersionCount versions.
func (r *reader) readKeyStates(key []byte, from locatedRoot, maxVersionCount int) ([]keyVersion, error) {
	current, _, err := r.findPosition(r.view.active.Root.Position)
	if err != nil {
		return nil, err
	}
	var versions plan
	r.preloadFences(from, current)
	if err := versions.addVersionSources(r, from, current); err != nil {
		return nil, err
	}
	// An undo run sets the value of the last state, which is wrong once versions have been dropped. So one more is read.
	history := keyHistory{maxStateCount: maxVersionCount + 2}
	if err = versions.seek(tree.Range{Start: key, End: append(slices.Clip(key), 0)}); err == nil && versions.hasNext() {
		err = versions.readNextHistory(&history)
	}
	return history.states[:min(len(history.states), maxVersionCount+1)], err
}

func (r *reader) readKeyChanges(request KeyChangesRequest) (changes []KeyChange, next *wire.Root, err error) {
	from, err := r.locateHistoryStart(request.After)
	if err != nil {
		return nil, nil, err
	}
	key := request.Key
	states, err := r.readKeyStates(key, from, request.MaxVersions)
	if err != nil {
		return nil, nil, err
	}
	if len(states) == 0 && request.After == nil { // The key has no version, so every retained root has the same state.
		value, found, err := r.store.GetAt(key, r.view.active.Root)
		if found {
			changes = []KeyChange{{Change: wire.Change{Kind: wire.ChangeAdd, Value: value}, Root: from.root}}
		}
		return changes, nil, err
	}
	var previous []byte // nil if the key is absent
	for index, byteCount := 0, 0; index < len(states); index++ {
		state, change := states[index], KeyChange{Root: from.root}
		if state.value.isPresent() {
			change.Value = make([]byte, state.value.size)
			if err := r.readStoredValue(key, state.value, change.Value); err != nil {
				return nil, nil, err
			}
		}
		if index > 0 {
			if change.Root, change.StampMs, err = r.findPublication(state.generation); err != nil {
				return nil, nil, err
			}
			change.Depth, change.IsExpired = wire.GetWriteBackDepth(state.depth), state.depth == wire.ExpiryDepth
			byteCount += len(change.Value)
		}
		if change.Kind = getChangeKind(previous, change.Value); change.Kind != 0 && (index > 0 || request.After == nil) {
			changes = append(changes, change)
		}
		if previous = change.Value; index == request.MaxVersions || byteCount >= request.MaxBytes {
			return changes, &change.Root, nil
		}
	}
	return changes, nil, nil
}

// getChangeKind takes nil for an absent key, and returns 0 if the states are equal.
func getChangeKind(before, after []byte) wire.ChangeKind {
	switch {
	case before == nil && after != nil:
		return wire.ChangeAdd
	case before != nil && after == nil:
		return wire.ChangeDelete
	case !bytes.Equal(before, after):
		return wire.ChangeUpdate
	}
	return 0
}

// findPublication returns the root of a version, and the stamp at which that was published.
func (r *reader) findPublication(versionGeneration uint64) (root wire.Root, stampMs uint64, err error) {
	root, err = r.findFirstRoot(func(generation, _ uint64) bool { return generation >= versionGeneration })
	if err != nil {
		return root, 0, err
	}
	previous, _, err := r.findPredecessor(root)
	return root, previous.supersededMs, err
}
