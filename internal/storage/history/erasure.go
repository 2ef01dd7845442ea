package history

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// Merges free expired history only once that is worth a copy of the live data, which in a quiet store is never. An erasure
// frees it regardless, by the same merges, and does nothing where those have come first.
//
// A replaced value is stored with the root that it was last in, and in the segment that first had it. So an erasure moves every
// expired root into the undo runs and drops it there, and then compacts the merged segments to their tree nodes.

// erasureState is written by the caller of AdvanceErasure, and by the store's maintenance.
type erasureState struct {
	// No root that was superseded before requiredMs may stay unless it is held. That has been verified up to erasedMs.
	requiredMs, erasedMs atomic.Uint64
	// checkpointNumber, unless 0, is a segment at or after which the erasure needs a checkpoint.
	checkpointNumber atomic.Uint32
	// requiredAt is when requiredMs last rose above erasedMs.
	requiredAt atomic.Pointer[time.Time]
	// targetMs is the limit of the last erasure that found garbage. It belongs to the store's maintenance.
	targetMs uint64
	periodMs atomic.Uint64
	// horizonsMs has the horizons of the last calls of AdvanceErasure, oldest first, and belongs to its caller.
	horizonsMs []uint64
}

// ErasureLagPeriods is the number of periods for which an expired root may wait for the ordinary merges.
const ErasureLagPeriods = 15

// AdvanceErasure must be called once per period. It starts to erase what had expired ErasureLagPeriods calls ago.
func (s *Store) AdvanceErasure(period time.Duration) {
	state, horizonMs, periodMs := &s.erasure, s.horizonMs.Load(), uint64(period.Milliseconds())
	for len(state.horizonsMs) < ErasureLagPeriods {
		ageMs := periodMs * uint64(ErasureLagPeriods-len(state.horizonsMs))
		if !s.HasSupersededRoots() { // The horizon has stood still for an unknown time.
			ageMs = 0
		}
		state.horizonsMs = append(state.horizonsMs, horizonMs-min(horizonMs, ageMs))
	}
	requiredMs := state.horizonsMs[0]
	state.horizonsMs = append(state.horizonsMs[1:], horizonMs)
	state.periodMs.Store(periodMs)
	if state.requiredMs.Load() <= state.erasedMs.Load() {
		state.requiredAt.Store(new(time.Now()))
	}
	state.requiredMs.Store(requiredMs)
}

// ScheduleErasures starts or continues the erasures that are due, since a short delay has no time for maintenanceInterval.
func (e *Environment) ScheduleErasures() {
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for store := range e.stores {
		if store.isErasureDue() {
			store.scheduleMaintenance(now)
		}
	}
}

// GetErasureAge returns for how long an erasure has been unfinished, or 0.
func (s *Store) GetErasureAge() time.Duration {
	if s.erasure.requiredMs.Load() <= s.erasure.erasedMs.Load() {
		return 0
	}
	return time.Since(*s.erasure.requiredAt.Load())
}

// isErasureDue is false for a store that awaits its replacement by a repair.
func (s *Store) isErasureDue() bool {
	runs := s.view.Load().runs
	isPartial := s.isPartial.Load() || len(runs) > 0 && runs[0].Level == omittedLevel
	return s.erasure.requiredMs.Load() > s.erasure.erasedMs.Load() && !isPartial && s.damage.Load() == nil
}

// NeedsErasureCheckpoint reports whether ShouldFlush is true for the sake of an erasure. A large checkpoint comes by itself, in steps.
func (s *Store) NeedsErasureCheckpoint() bool {
	number, current := s.erasure.checkpointNumber.Load(), s.view.Load()
	return number > 0 && !s.HasPendingCheckpoint() && current.findCheckpointBefore(current.active.Number).Number < number
}

// mayHaveValues is false for the output of a compaction of merged segments, and for a flush without changes.
func (f *segmentFile) mayHaveValues() bool {
	return f.Version != runFormatVersion && (f.Generation > 0 || f.ChangeCount > 0)
}

// garbageExtent locates the roots that an erasure must drop, and the values that are left in merged segments.
type garbageExtent struct {
	// undoRunCount covers the last undo run with such a root.
	undoRunCount int
	// forwardNumber is the end of the last forward run or segment with one, and mergedNumber the last merged segment
	// that may have such a value. Both are 0 for none.
	forwardNumber, mergedNumber uint32
}

func (g garbageExtent) hasRoots() bool { return g.undoRunCount > 0 || g.forwardNumber > 0 }

// hasUnheldRoot reports whether a root that no hold covers was superseded before limitMs.
func hasUnheldRoot(count int, getRoot func(int) (wire.Root, uint64, error), limitMs uint64, holds holdList) (bool, error) {
	for ordinal := range count {
		root, supersededMs, err := getRoot(ordinal)
		if err != nil || supersededMs >= limitMs {
			return false, err
		}
		if !holds.containsRoot(root.Generation, supersededMs) {
			return true, nil
		}
	}
	return false, nil
}

func (r *reader) findGarbage(limitMs uint64, holds holdList) (garbage garbageExtent, err error) {
	current := r.view
	for index, run := range current.runs {
		found, err := hasUnheldRoot(int(run.RootCount), r.getRunReader(index).readRoot, limitMs, holds)
		switch {
		case err != nil:
			return garbage, err
		case found && run.Kind == undoRun:
			garbage.undoRunCount = index + 1
		case found:
			garbage.forwardNumber = run.End.Number
		}
	}
	first := current.getFirstRetainedNumber()
	for number := first; number <= current.active.Number && (number == first || current.getBoundary(number-1).ClockMs < limitMs); number++ {
		roots, err := r.readRootTable(number)
		if err != nil {
			return garbage, err
		}
		if found, _ := hasUnheldRoot(len(roots)/rootRecordBytes, roots.readRoot, limitMs, holds); found {
			garbage.forwardNumber = number
		}
	}
	for index, file := range current.files[:current.findFileIndex(first)] {
		if file.mayHaveValues() && (index == 0 || current.files[index-1].End.ClockMs < limitMs) {
			garbage.mergedNumber = file.End.Number
		}
	}
	return garbage, nil
}

// runErasureStep follows all other due work. hasWorked is false at the end, and while it waits for a checkpoint or for disk space.
func (s *Store) runErasureStep(current *view) (hasWorked bool, err error) {
	if !s.isErasureDue() || len(current.runs) == 0 && current.baseNumber > 0 { // The second waits for its first base run.
		return false, nil
	}
	p := mergePlanner{view: current, limits: &s.environment.policy, baseIndex: current.getBaseIndex(), batchJitter: 1}
	p.horizonMs, p.holds = s.getStoredRetention()
	limitMs := min(max(s.erasure.requiredMs.Load(), s.erasure.targetMs), p.horizonMs)
	r := s.acquireReader(current)
	garbage, err := r.findGarbage(limitMs, p.holds)
	if err == nil && garbage.hasRoots() && s.erasure.targetMs <= s.erasure.erasedMs.Load() {
		limitMs = p.selectErasureTarget(limitMs)
		s.erasure.targetMs = limitMs
		garbage, err = r.findGarbage(limitMs, p.holds)
	}
	r.release()
	if err != nil {
		return false, err
	}
	// The base may not pass the last durable checkpoint, and a compaction ends at a merged one.
	number := max(garbage.forwardNumber, garbage.mergedNumber)
	checkpointIndex := current.findFileIndex(number)
	for checkpointIndex < len(current.files) && (!current.files[checkpointIndex].End.IsCheckpoint || current.files[checkpointIndex].End.Number < current.baseNumber) {
		checkpointIndex++
	}
	var task merge
	switch {
	case number > 0 && checkpointIndex == len(current.files):
		s.erasure.checkpointNumber.Store(number)
		return false, nil
	case number > 0:
		task = p.planErasureMerge(garbage, checkpointIndex)
	}
	switch s.erasure.checkpointNumber.Store(0); {
	case task.kind != 0:
	case garbage.undoRunCount > 0:
		task = p.planErasureExpiry(garbage.undoRunCount)
	case garbage.mergedNumber > 0:
		return true, s.compactFiles(current.files[:checkpointIndex+1], true)
	default:
		s.erasure.erasedMs.Store(limitMs)
		return false, nil
	}
	if !s.environment.reserveDiskSpace(s.directory, &task) {
		return false, nil
	}
	defer s.environment.reservedDiskBytes.Add(-int64(task.outputBytes))
	return true, s.runMerge(current, task)
}

// selectErasureTarget returns how far to erase once requiredMs needs it: as far as possible, so that the next erasure is a whole
// lag away. It stops at the last expired checkpoint if a snapshot of that suffices.
func (p *mergePlanner) selectErasureTarget(requiredMs uint64) uint64 {
	for _, file := range slices.Backward(p.getRetainedFiles()) {
		if end := &file.End; end.IsCheckpoint && end.ClockMs >= requiredMs && p.isExpired(end) && !p.holds.startsBefore(end.Root.Generation) {
			return end.ClockMs
		}
	}
	return p.horizonMs
}

// planErasureMerge merges the segments up to a checkpoint, and then the garbage into the base. It returns the zero value after that.
func (p *mergePlanner) planErasureMerge(garbage garbageExtent, checkpointIndex int) merge {
	checkpoint := &p.files[checkpointIndex].End
	switch isMerged := checkpoint.Number <= p.getMergedNumber(); {
	case !isMerged && garbage.forwardNumber > 0 && p.isExpired(checkpoint) && !p.holds.startsBefore(checkpoint.Root.Generation):
		return p.makeBaseRebuild(checkpoint)
	case !isMerged:
		return p.makeSegmentMerge(p.files[p.findFileIndex(p.getFirstRetainedNumber()) : checkpointIndex+1])
	case garbage.forwardNumber > 0:
		return p.makeMerge(mergeIntoBase, max(p.baseIndex, 0), p.findLiveRunIndex(garbage.forwardNumber)+1)
	}
	return merge{}
}

// planErasureExpiry cuts the first runCount runs at the horizon. The roots after it stay as if they were held.
func (p *mergePlanner) planErasureExpiry(runCount int) merge {
	task := p.makeMerge(expireRuns, 0, runCount)
	if task.holds = p.holds.selectCovering(&task.last); !p.isExpired(&task.last) {
		task.holds = append(task.holds, Hold{ToGeneration: math.MaxUint64, HorizonMs: p.horizonMs})
	}
	if len(task.holds) == 0 {
		task.outputBytes = 0
	}
	return task
}

// readRoot is getRoot with the signature of a run's.
func (t rootTable) readRoot(ordinal int) (root wire.Root, supersededMs uint64, _ error) {
	root, supersededMs = t.getRoot(ordinal)
	return root, supersededMs, nil
}
