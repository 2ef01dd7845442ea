package history

import (
	"slices"

	"github.com/fourwinds-freight/rootdiff/tree"
)

// prefetchedValueBlocks holds the values that one run has for a short range.
const prefetchedValueBlocks = 8

// runSource yields the composition of a run's versions with generations in (from, to]. A base run
// yields all its keys as additions.
type runSource struct {
	run       *runReader
	runNumber uint16
	// searchRunNumber is where the search for a value that the run lacks starts.
	searchRunNumber uint16
	from, to        uint64
	// isReversed makes each change an addition of the state at from, or no addition.
	isReversed bool
	// keepsTransientKeys also yields the keys that are absent at both ends.
	keepsTransientKeys bool
	// plansKeys is set if each range ends about where its page does, and plansValues if the page plans the reads of its values.
	plansKeys, plansValues bool
	skipCount              *int // incremented for each entry that is decoded and not yielded

	keyRange     tree.Range
	isSeekNeeded bool
	isConsumed   bool // the cursor's entry has been yielded or skipped
}

// seek starts the read of the first keys, and next that of their values, so the reads of all sources overlap.
func (s *runSource) seek(keyRange tree.Range) {
	s.keyRange, s.isSeekNeeded = keyRange, true
	cursor := &s.run.scan
	if s.plansKeys {
		cursor.planKeys(keyRange)
		return
	}
	cursor.keys.Prefetch(uint64(cursor.skipOldGroups(cursor.findGroup(keyRange.Start))), 2)
}

func (s *runSource) next(current *change) (bool, error) {
	cursor := &s.run.scan
	for skippedCount := 0; ; skippedCount++ {
		var err error
		if s.isConsumed {
			err = cursor.advanceEntry()
		}
		if s.isSeekNeeded && err == nil {
			err = cursor.seekForward(s.keyRange.Start)
		}
		isFirst := s.isSeekNeeded
		s.isConsumed, s.isSeekNeeded = false, false
		if !cursor.isValid || isPastEnd(cursor.key, s.keyRange.End) {
			return false, err
		}
		if kind := s.run.file.Kind; isFirst && kind != undoRun && !s.plansValues {
			s.run.streams[primaryStream].Prefetch(cursor.primary.offset/uint64(kind.getStreamFormat(primaryStream).BlockBytes), prefetchedValueBlocks)
		}
		s.isConsumed = true
		if found, err := s.selectVersions(current); found || err != nil {
			return found, err
		}
		if skippedCount >= maxSkippedEntries {
			*current = change{key: cursor.key, isPlaceholder: true}
			return true, nil
		}
		*s.skipCount++
	}
}

func (s *runSource) makeValueRef(state *keyState, streamID uint8, offset uint64) valueRef {
	if !state.isPresent {
		return valueRef{}
	}
	return valueRef{tree.Locator(streamID)<<streamLocatorShift | tree.Locator(offset), state.size, state.fingerprint, s.runNumber}
}

// getEndState returns the cursor's state before or its last version.
func (s *runSource) getEndState(state *keyState) valueRef {
	cursor := &s.run.scan
	if state == cursor.getPrimaryState() || !state.isPresent {
		return s.makeValueRef(state, primaryStream, cursor.primary.offset)
	}
	return valueRef{searchLocator, state.size, state.fingerprint, s.searchRunNumber}
}

// selectVersions reports whether the cursor's key has a change to yield.
func (s *runSource) selectVersions(current *change) (found bool, err error) {
	cursor := &s.run.scan
	current.key, current.isPlaceholder = cursor.key, false
	if s.run.file.Kind == baseRun {
		current.transition = transition{after: s.getEndState(&cursor.last), depth: cursor.last.depth}
		return true, nil
	}
	if cursor.generation <= s.from {
		return false, nil
	}
	current.before = s.getEndState(&cursor.before)
	beforeDepth := cursor.before.depth
	if cursor.versions.length > 0 && (s.from > s.run.file.StartGeneration || cursor.generation > s.to) {
		err = s.visitEarlierVersions(func(version keyVersion) {
			if version.generation <= s.from {
				current.before, beforeDepth = version.value, version.depth
			} else if version.generation <= s.to {
				current.after, current.depth, found = version.value, version.depth, true
			}
		})
	}
	if cursor.generation <= s.to {
		current.after, current.depth, found = s.getEndState(&cursor.last), cursor.last.depth, true
	}
	found = found && err == nil && (s.keepsTransientKeys || current.before.isPresent() || current.after.isPresent())
	if s.isReversed {
		current.transition = transition{after: current.before, depth: beforeDepth}
	}
	return found, err
}

// visitEarlierVersions visits the versions of the cursor's key except the last, oldest first.
func (s *runSource) visitEarlierVersions(visit func(keyVersion)) error {
	run, cursor := s.run, &s.run.scan
	run.versions = slices.Grow(run.versions[:0], int(cursor.versions.length))[:cursor.versions.length]
	if err := run.streams[versionStream].ReadAt(cursor.versions.offset, run.versions); err != nil {
		return err
	}
	generation, offset := run.file.StartGeneration, cursor.earlier.offset
	for decoder := (entryDecoder{data: run.versions}); decoder.hasUnread(); {
		var state keyState
		generation += decoder.readUvarint()
		decoder.readKeyState(&state)
		if decoder.hasFailed() {
			return run.makeDecodeError("version list")
		}
		visit(keyVersion{s.makeValueRef(&state, earlierStream, offset), generation, state.depth})
		offset += uint64(state.size)
	}
	return nil
}

// appendVersions implements versionSource. The state in a base run is no version.
func (s *runSource) appendVersions(history *keyHistory, _ *change) error {
	cursor := &s.run.scan
	if s.run.file.Kind == baseRun {
		history.states = append(history.states, keyVersion{value: s.getEndState(&cursor.last), depth: cursor.last.depth})
		return nil
	}
	isFirst := len(history.states) == 0
	if isFirst {
		history.states = append(history.states, keyVersion{value: s.getEndState(&cursor.before), depth: cursor.before.depth})
	} else if s.run.file.Kind == undoRun {
		// This run stores the value of the previous source's last version.
		history.states[len(history.states)-1].value = s.getEndState(&cursor.before)
	}
	addVersion := func(version keyVersion) {
		if version.generation <= s.from && isFirst {
			history.states[0] = version
		} else if version.generation <= s.to {
			history.appendVersion(version)
		}
	}
	if err := s.visitEarlierVersions(addVersion); err != nil {
		return err
	}
	addVersion(keyVersion{s.getEndState(&cursor.last), cursor.generation, cursor.last.depth})
	return nil
}
