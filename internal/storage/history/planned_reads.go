package history

import (
	"bytes"
	"math"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// The pages of a long diff come from several replicas, mostly from their disks. Reading ahead of a page would make each replica read
// the whole diff, and reading on demand would wait for one block after the other. So such a page plans its reads of runs. In each
// round it starts all of them together: the keys of its sources, the keys that locate values, and the values.
// A recent diff uses the last two rounds for its old values.

const (
	// maxPlannedGroupCount bounds the keys of one run that a page reads before it knows where it ends.
	maxPlannedGroupCount = 256
	// maxDeferredBytes bounds the values that a page compares together.
	maxDeferredBytes = 1 << 20
)

// planKeys starts the read of the groups of keyRange, which must have an end.
func (c *runCursor) planKeys(keyRange tree.Range) {
	first := c.skipOldGroups(c.findGroup(keyRange.Start))
	last := min(c.findGroup(keyRange.End), first+maxPlannedGroupCount, len(c.run.fences.offsets)-1)
	for index := first; index <= last; index++ {
		if c.run.fences.getGeneration(index) >= c.minGeneration {
			c.keys.PlanBlocks(uint64(index), uint64(index))
		}
	}
	c.keys.StartPlan()
}

// runRead is a value in a run, whose read is deferred.
type runRead struct {
	key         []byte
	value       valueRef
	extentIndex int
	source      segment.Location
	// The search for key visits at most these runs.
	firstRunIndex, lastRunIndex int
}

// readPlanned reads b.runReads, whose keys must ascend.
func (b *valueBatch) readPlanned(r *reader) (err error) {
	if err := b.planSearches(r); err != nil {
		return err
	}
	for index := range b.runReads {
		read := &b.runReads[index]
		if read.source, err = r.locateValue(read.key, read.value); err != nil {
			return err
		}
		read.source.Plan(int(read.value.size))
	}
	for _, run := range r.runs {
		run.streams[primaryStream].StartPlan()
		run.streams[earlierStream].StartPlan()
	}
	for index := range b.runReads {
		if err := b.readExtent(b.runReads[index].source, &b.extents[b.runReads[index].extentIndex]); err != nil {
			return err
		}
	}
	return nil
}

// planSearches starts the read of the groups that searchValue may visit.
func (b *valueBatch) planSearches(r *reader) error {
	baseIndex, firstIndex, lastIndex := max(r.view.getBaseIndex(), 0), math.MaxInt, -1
	for index := range b.runReads {
		read := &b.runReads[index]
		startIndex, needsSearch := r.findSearchStart(read.value)
		switch {
		case !needsSearch:
			read.firstRunIndex, read.lastRunIndex = math.MaxInt, -1
		case read.value.runNumber == 0: // The first run of the search has the key.
			read.firstRunIndex, read.lastRunIndex = startIndex, startIndex
		default:
			read.firstRunIndex, read.lastRunIndex = min(startIndex, baseIndex), max(startIndex, baseIndex)
		}
		firstIndex, lastIndex = min(firstIndex, read.firstRunIndex), max(lastIndex, read.lastRunIndex)
	}
	for runIndex := max(firstIndex, 0); runIndex <= min(lastIndex, len(r.view.runs)-1); runIndex++ {
		if err := b.planRunSearches(r, runIndex); err != nil {
			return err
		}
	}
	return nil
}

func (b *valueBatch) planRunSearches(r *reader, runIndex int) error {
	cursor := runCursor{groupIndex: -1}
	for index := range b.runReads {
		read := &b.runReads[index]
		if runIndex < read.firstRunIndex || runIndex > read.lastRunIndex {
			continue
		}
		if cursor.run == nil {
			cursor.run = r.getRunReader(runIndex)
			if err := r.loadFences(cursor.run); err != nil {
				return err
			}
		}
		if cursor.groupIndex = cursor.findGroup(read.key); cursor.groupIndex == len(cursor.run.fences.offsets) {
			break
		}
		cursor.run.lookup.keys.PlanBlocks(uint64(cursor.groupIndex), uint64(cursor.groupIndex))
	}
	if cursor.run != nil {
		cursor.run.lookup.keys.StartPlan()
	}
	return nil
}

// possibleRevert is a selected change whose values at both roots have the same size and fingerprint.
type possibleRevert struct {
	changeIndex int
	transition
}

// canDeferComparison reports whether next may be selected until dropReverts has compared its values.
func (b *pageBuilder) canDeferComparison(next *change) bool {
	return b.plansReads() && b.request.MaxChanges == math.MaxInt && next.before.isPresent() && next.before != next.after &&
		next.before.mayEqual(next.after) && b.comparedBytes+2*int(next.before.size) <= maxDeferredBytes
}

// deferComparison adds the change at changeIndex to b.possibleReverts.
func (b *pageBuilder) deferComparison(changeIndex int, values transition) {
	b.possibleReverts, b.comparedBytes = append(b.possibleReverts, possibleRevert{changeIndex, values}), b.comparedBytes+2*int(values.before.size)
}

// dropReverts removes the selected changes whose values are equal.
func (b *pageBuilder) dropReverts() error {
	if len(b.possibleReverts) == 0 {
		return nil
	}
	err := b.markReverts()
	b.changes = slices.DeleteFunc(b.changes, func(selected change) bool { return selected.isPlaceholder })
	return err
}

// markReverts sets isPlaceholder of each of b.possibleReverts whose values are equal.
func (b *pageBuilder) markReverts() error {
	defer b.values.clearValues()
	b.values.plansReads = true
	for _, revert := range b.possibleReverts {
		key := b.changes[revert.changeIndex].key
		b.values.add(b.reader, key, revert.before)
		b.values.add(b.reader, key, revert.after)
	}
	b.values.prefetchValues(b.reader)
	data, err := b.values.read(b.reader)
	if err != nil {
		return err
	}
	for _, revert := range b.possibleReverts {
		size := revert.before.size
		b.changes[revert.changeIndex].isPlaceholder, data = bytes.Equal(data[:size], data[size:2*size]), data[2*size:]
	}
	return nil
}
