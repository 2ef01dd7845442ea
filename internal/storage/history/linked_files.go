package history

import "slices"

// A store may begin with links to the files of another directory, which keeps them for as long as the store is open.
// Rewriting those frees nothing, and nothing expires in such a store. Its maintenance is therefore limited to what
// leaves its writer more disk space. The next Open does the rest.

// OpenLinked is Open for a directory whose files another one may link too.
func (e *Environment) OpenLinked(directory string) (store *Store, state []byte, err error) {
	return e.openStore(directory, true)
}

// selectSpaceSavingWork filters the results of listDueWork, if the store has linked files. It defers the merges of at most
// as many bytes as the state has, which bounds the files that a later read must merge.
func (s *Store) selectSpaceSavingWork(current *view, base *segmentFile, merges []merge) (*segmentFile, []merge) {
	if s.lastLinkedNumber == 0 {
		return base, merges
	}
	var linkedBytes, addedBytes, overheadBytes uint64
	for _, run := range current.runs[current.getBaseIndex()+1:] {
		if run.FirstNumber > s.lastLinkedNumber {
			addedBytes += run.PayloadBytes
		}
	}
	for _, file := range current.getRetainedFiles() {
		if historyBytes := file.estimateHistoryBytes(); file.End.Number <= s.lastLinkedNumber {
			linkedBytes += historyBytes
		} else {
			addedBytes, overheadBytes = addedBytes+historyBytes, overheadBytes+file.PayloadBytes-historyBytes
		}
	}
	if addedBytes > current.active.estimateBaseBytes() {
		return base, merges
	}
	if base != nil && base.End.Number <= s.lastLinkedNumber {
		base = nil
	}
	// Segments are merged in order, so the linked ones must be copied before any later one loses its overhead.
	return base, slices.DeleteFunc(merges, func(task merge) bool {
		return task.kind == mergeRuns || task.kind == mergeIntoBase || overheadBytes < linkedBytes+task.outputBytes
	})
}
