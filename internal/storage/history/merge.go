package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// mergeKind is the operation of a merge. merge_policy.go decides when each runs.
type mergeKind uint8

const (
	// mergeSegments turns the oldest unmerged segments into a forward run.
	mergeSegments mergeKind = iota + 1
	// mergeRuns combines consecutive forward runs, or consecutive undo runs.
	mergeRuns
	// mergeIntoBase turns the base and the oldest forward runs into a new base and an undo run.
	mergeIntoBase
	// rebuildBase replaces all history up to a root by a snapshot of it, and an empty undo run. It is how
	// a store of format 1 gets its base, and needs no more disk space than the live data.
	rebuildBase
	// expireRuns replaces the oldest undo runs by one with only the held roots. Without any, it reads nothing.
	expireRuns
	mergeKindCount
)

// merge replaces view.runs[start:end], and the unmerged segments up to last.Number. Its output takes
// effect with the rename of one file, so a crash leaves either the inputs or the output in use.
type merge struct {
	kind       mergeKind
	start, end int
	last       boundary
	holds      holdList // those that expireRuns keeps
	// outputBytes estimates the disk space of the output.
	outputBytes uint64
	isForExpiry bool
}

// mergeCheckKeys is the number of keys between two checks for a failed write and for Close.
const mergeCheckKeys = 256

// snapshotBatchKeys is the number of values whose cache misses overlap in a rebuildBase.
const snapshotBatchKeys = 64

// mergeSliceDuration is the work between two calls of Config.Yield.
const mergeSliceDuration = 10 * time.Millisecond

// mergeJob is the state of a running merge.
type mergeJob struct {
	merge
	reader *reader
	plan   plan
	// history receives the versions and roots. base is set if the merge writes a base run.
	history, base *runWriter
	// keptRanges has the generations of the roots that expireRuns keeps.
	keptRanges []generationRange
	resumedAt  time.Time // the end of the last yield
}

type generationRange struct{ first, last uint64 }

func (s *Store) runMerge(current *view, task merge) error {
	job := &mergeJob{merge: task, reader: s.acquireReader(current), resumedAt: time.Now()}
	defer job.reader.release()
	outputs, err := job.writeOutputs()
	if err != nil {
		return fmt.Errorf("merge up to segment %d: %w", task.last.Number, err)
	}
	s.updateView(func(next *view) {
		next.runs = slices.Concat(next.runs[:task.start], outputs, next.runs[task.end:])
		next.compactionCount++
		next.dropMemtables(next.getMergedNumber())
		for _, input := range current.runs[task.start:task.end] {
			s.obsoleteFiles = append(s.obsoleteFiles, input.File)
			s.environment.cache.Invalidate(cacheKey{storeID: s.id, runID: input.GetID()})
		}
	})
	s.environment.mergeCount.Add(1)
	for _, file := range current.getRetainedFiles() {
		if file.End.Number <= task.last.Number {
			s.environment.mergeRate.mergedBytes.Add(int64(file.estimateHistoryBytes()))
		}
	}
	r := s.acquireReader(s.view.Load())
	defer r.release()
	if invariants.Enabled {
		reopened := view{files: r.view.files, baseNumber: r.view.baseNumber}
		err := reopened.assembleRuns(slices.Concat(outputs, current.runs))
		invariants.Assertf(err == nil && slices.Equal(reopened.runs, r.view.runs), "%s: a restart would select other runs than the merge: %v", s.directory, err)
	}
	// The outputs are in the page cache now, which spares the first reader the load of their fences from the disk.
	for index := range outputs {
		err = errors.Join(err, r.loadFences(r.getRunReader(task.start+index)))
	}
	return err
}

// writeOutputs returns durable runs in the order of view.runs. After a failure it leaves no file.
func (j *mergeJob) writeOutputs() (outputs []*runFile, err error) {
	store := j.reader.store
	var unfinished []*runWriter
	table, category := j.readSymbolTable(), MergeCategory
	if j.isForExpiry {
		category = ExpiryCategory
	}
	for _, description := range j.describeOutputs() {
		var writer *runWriter
		writer, err = store.createRunWriter(description, table, category)
		if err != nil {
			break
		}
		unfinished = append(unfinished, writer)
	}
	if err == nil {
		j.history = unfinished[0]
		if len(unfinished) > 1 {
			j.base = unfinished[1]
		}
		err = j.copyContents()
	}
	for _, writer := range unfinished {
		if err != nil {
			err = errors.Join(err, writer.output.discard())
			continue
		}
		var output *runFile
		output, err = writer.commit()
		if err == nil {
			outputs = append(outputs, output)
		}
	}
	if err != nil && len(outputs) > 0 {
		err = errors.Join(err, store.environment.config.FS.Remove(outputs[0].GetPath()))
	}
	return outputs, err
}

func (j *mergeJob) describeOutputs() []runMetadata {
	current := j.reader.view
	inputs, history := current.runs[j.start:j.end], runMetadata{FirstNumber: 1, Kind: undoRun, End: j.last}
	for _, input := range inputs {
		history.Generation = max(history.Generation, input.Generation+1)
		// A hold may cover omitted roots beyond the horizon.
		if input.Level == omittedLevel {
			history.Level = omittedLevel
		}
	}
	base := runMetadata{FirstNumber: 1, Kind: baseRun, Generation: history.Generation, End: j.last}
	switch j.kind {
	case mergeSegments:
		start := current.getBoundary(current.getMergedNumber())
		history.Kind, history.FirstNumber, history.StartGeneration = forwardRun, start.Number+1, start.Root.Generation
	case mergeRuns:
		first := inputs[0]
		history.Kind, history.FirstNumber, history.StartGeneration, history.Level = first.Kind, first.FirstNumber, first.StartGeneration, first.Level+1
	case mergeIntoBase:
		first := current.runs[current.getBaseIndex()+1]
		history.FirstNumber, history.StartGeneration = first.FirstNumber, first.StartGeneration
		return []runMetadata{history, base}
	case rebuildBase:
		history.IsExpired = true
		return []runMetadata{history, base}
	case expireRuns:
		history.IsExpired, history.HoldCount = true, uint32(len(j.holds))
	}
	return []runMetadata{history}
}

func (j *mergeJob) copyContents() error {
	r := j.reader
	r.startScan()
	if j.last.Number > r.view.getMergedNumber() {
		r.blocks.RetainBlocks()
	}
	if j.kind == rebuildBase {
		return j.copySnapshot()
	}
	if j.kind == expireRuns && len(j.holds) == 0 {
		return nil
	}
	if err := j.copyRoots(); err != nil {
		return err
	}
	if j.kind == mergeIntoBase && r.view.runs[j.start].Kind == baseRun {
		if err := j.plan.addRun(r, j.start, runSource{}); err != nil {
			return err
		}
	}
	from := locatedRoot{point: point{number: j.history.description.FirstNumber}}
	from.root.Generation = j.history.description.StartGeneration
	if err := j.plan.addVersionSources(r, from, locateBoundary(&j.last)); err != nil {
		return err
	}
	return j.copyKeys()
}

func (j *mergeJob) copyRoots() error {
	current, isPreviousKept := j.reader.view, false
	addRoot := func(root wire.Root, supersededMs uint64) {
		isKept := j.kind != expireRuns || j.holds.containsRoot(root.Generation, supersededMs)
		if isKept {
			j.history.addRoot(root, supersededMs)
			if !isPreviousKept {
				j.keptRanges = append(j.keptRanges, generationRange{first: root.Generation})
			}
			j.keptRanges[len(j.keptRanges)-1].last = root.Generation
		}
		isPreviousKept = isKept
	}
	for index := j.start; index < j.end; index++ {
		run := j.reader.getRunReader(index)
		for ordinal := range int(run.file.RootCount) {
			root, supersededMs, err := run.readRoot(ordinal)
			if err != nil {
				return err
			}
			addRoot(root, supersededMs)
		}
	}
	for number := current.getMergedNumber() + 1; number <= j.last.Number; number++ {
		roots, err := j.reader.readRootTable(number)
		if err != nil {
			return err
		}
		for ordinal := range len(roots) / rootRecordBytes {
			addRoot(roots.getRoot(ordinal))
		}
	}
	return nil
}

func (j *mergeJob) copyKeys() error {
	var history keyHistory
	err := j.plan.seek(tree.Range{})
	for keyCount := 1; err == nil && j.plan.hasNext(); keyCount++ {
		err = j.plan.readNextHistory(&history)
		if err == nil {
			err = j.copyKey(&history)
		}
		if err == nil && keyCount%mergeCheckKeys == 0 {
			err = j.checkProgress()
		}
	}
	return err
}

func (j *mergeJob) copyKey(history *keyHistory) error {
	states := history.states
	if j.kind == expireRuns {
		states = j.dropUnheldStates(states)
	}
	if len(states) > 1 {
		if err := j.history.addKey(j.reader, history.key, states); err != nil {
			return err
		}
	}
	if j.base != nil && len(states) > 0 && states[len(states)-1].value.isPresent() {
		return j.base.addKey(j.reader, history.key, states[len(states)-1:])
	}
	return nil
}

// dropUnheldStates keeps the states of the kept roots, and the last state, at which the next run starts.
func (j *mergeJob) dropUnheldStates(states []keyVersion) []keyVersion {
	kept := states[:0]
	for index, state := range states {
		isKept := index == len(states)-1 || slices.ContainsFunc(j.keptRanges, func(roots generationRange) bool {
			return roots.first < states[index+1].generation && (index == 0 || roots.last >= state.generation)
		})
		if isKept {
			kept = append(kept, state)
		}
	}
	return kept
}

func (j *mergeJob) copySnapshot() error {
	err := j.plan.addSnapshot(j.reader, locateBoundary(&j.last))
	if err == nil {
		err = j.plan.seek(tree.Range{})
	}
	var keys []byte
	batch := make([]change, 0, snapshotBatchKeys)
	for err == nil && j.plan.hasNext() {
		keys, batch = keys[:0], batch[:0]
		for err == nil && j.plan.hasNext() && len(batch) < cap(batch) {
			var next change
			next, err = j.plan.next(&keys)
			batch = append(batch, next)
		}
		if err == nil {
			err = j.copyLiveKeys(batch)
		}
	}
	return err
}

func (j *mergeJob) copyLiveKeys(batch []change) error {
	for index := range batch {
		if value := &batch[index].after; value.runNumber == 0 {
			j.reader.blocks.PrefetchRetained(uint64(value.locator), int(value.size))
		}
	}
	for index := range batch {
		if next := &batch[index]; next.after.isPresent() {
			if err := j.base.addKey(j.reader, next.key, []keyVersion{{value: next.after, depth: next.depth}}); err != nil {
				return err
			}
		}
	}
	return j.checkProgress()
}

func (j *mergeJob) checkProgress() error {
	if j.reader.store.isClosed.Load() {
		return ErrClosed
	}
	j.yieldIfDue()
	if j.base != nil && j.base.output.writer.Err() != nil {
		return j.base.output.writer.Err()
	}
	return j.history.output.writer.Err()
}

// yieldIfDue lets other work go first, unless the store needs the merge to free disk space or has a backlog.
func (j *mergeJob) yieldIfDue() {
	store, worked := j.reader.store, time.Since(j.resumedAt)
	config := &store.environment.config
	if worked < mergeSliceDuration || config.Yield == nil {
		return
	}
	canWait := func() bool { return !store.hasUrgentMerges() && !config.IsDiskLow() && !store.isClosed.Load() }
	if canWait() {
		config.Yield(context.Background(), worked)
	}
	for store.environment.areFlushesBehind() && canWait() {
		time.Sleep(flushSpreadDuration)
	}
	j.resumedAt = time.Now()
}
