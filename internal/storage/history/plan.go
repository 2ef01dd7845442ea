package history

import (
	"math"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// plan selects the sources of a diff and merges them. It reuses its memory after reset.
type plan struct {
	merger
	lists   []listSource
	trees   treeSource
	hasRuns bool
	// sharedNodesRead counts the nodes that addSharedChanges has read.
	sharedNodesRead int
	// snapshotRange is nil, or contains all keys of a snapshot with prefixes.
	snapshotRange *tree.Range
	// These are as in runSource, and outlast reset.
	plansKeys, plansValues bool
}

func (p *plan) reset() {
	p.trees, p.hasRuns, p.sharedNodesRead, p.snapshotRange = treeSource{}, false, 0, nil
	clear(p.lists)
	clear(p.heads[:min(len(p.heads), len(p.sources))])
	clear(p.sources)
	p.lists, p.sources, p.ranks, p.entriesRead = p.lists[:0], p.sources[:0], p.ranks[:0], 0
}

func (p *plan) getNodesRead() int {
	if p.trees.diff == nil {
		return p.sharedNodesRead
	}
	return p.sharedNodesRead + p.trees.diff.NodesRead()
}

// addSnapshot adds the sources of the diff from the empty tree to a root.
func (p *plan) addSnapshot(r *reader, to locatedRoot) error {
	runs, baseIndex := r.view.runs, r.view.getBaseIndex()
	if len(runs) == 0 {
		return p.addFromTree(r, tree.Ref{}, r.view.findCheckpointBefore(to.number), to)
	}
	var base locatedRoot
	if baseIndex >= 0 {
		base.root = runs[baseIndex].End.Root
		if err := p.addRun(r, baseIndex, runSource{}); err != nil {
			return err
		}
	}
	// An older root is the base with the later changes undone, newest first.
	for index := baseIndex - 1; index >= r.view.findRunIndex(to.root.Generation); index-- {
		if err := p.addRun(r, index, runSource{from: to.root.Generation, to: math.MaxUint64, isReversed: true}); err != nil {
			return err
		}
	}
	return p.addDiff(r, base, to, false)
}

// addDiff adds the sources of the diff between two roots. mayShare allows addSharedChanges, which reads all keys.
func (p *plan) addDiff(r *reader, from, to locatedRoot, mayShare bool) error {
	if r.view.getMemtable(from.number) == nil {
		r.preloadFences(from, to)
	}
	start, err := p.addRuns(r, from, to, false)
	if err != nil || to.number < start.number {
		return err
	}
	if from.root.Generation < r.store.writeBackDeleteGeneration.Load() {
		return p.addChangeSets(r, start, to.point)
	}
	if mayShare && r.view.active.KeyCount <= r.store.environment.policy.maxCachedDiffKeys && start.number < to.number && r.view.getMemtable(start.number) == nil {
		return p.addSharedChanges(r, start, to)
	}
	return p.addSegments(r, start, to)
}

// preloadFences opens in parallel the files of a diff whose fences are not cached. Each takes several reads in turn.
// The sources repeat a failed load, and report its error.
func (r *reader) preloadFences(from, to locatedRoot) {
	var loads []func(*reader)
	current, environment := r.view, r.store.environment
	isCached := func(key cacheKey) bool {
		key.storeID = r.store.id
		_, found := environment.cache.GetEntryQuietly(key)
		return found
	}
	for index := current.findRunIndex(from.root.Generation); index < len(current.runs); index++ {
		if run := current.runs[index]; run.StartGeneration < to.root.Generation && !isCached(cacheKey{runID: run.GetID()}) {
			loads = append(loads, func(r *reader) { _ = r.loadFences(r.getRunReader(index)) })
		}
	}
	files := current.getRetainedFiles()
	for _, file := range files[:min(len(files), int(environment.policy.maxIndexedSegments))] {
		if number := file.End.Number; from.number <= number && number <= to.number && !isCached(file.getSectionKey(file.Fences)) {
			loads = append(loads, func(r *reader) { _, _ = r.readSection(file, file.Fences) })
		}
	}
	if len(loads) < 2 {
		return
	}
	environment.runInParallel(len(loads), func(index int) {
		loader := r.store.acquireReader(current)
		defer loader.release()
		loads[index](loader)
	})
}

// addRuns adds the part of a diff that lies in runs, and returns the point at which the rest starts.
func (p *plan) addRuns(r *reader, from, to locatedRoot, keepsTransientKeys bool) (rest point, err error) {
	current := r.view
	if from.number > current.getMergedNumber() {
		return from.point, nil
	}
	source := runSource{from: from.root.Generation, to: to.root.Generation, keepsTransientKeys: keepsTransientKeys}
	first, last, baseIndex := current.findRunIndex(source.from), current.findRunIndex(source.to), current.getBaseIndex()
	for index := first; index < len(current.runs) && source.from < source.to && err == nil; index++ {
		if index == baseIndex || current.runs[index].StartGeneration >= source.to {
			continue
		}
		// A run strictly between first and last that has the key supplies its state, so no search visits it.
		if index < baseIndex {
			source.searchRunNumber = uint16(max(index+1, min(last, baseIndex)) + 1)
		} else {
			source.searchRunNumber = uint16(min(index-1, max(first, baseIndex)) + 1)
		}
		err = p.addRun(r, index, source)
	}
	return point{number: current.getMergedNumber() + 1}, err
}

func (p *plan) addRun(r *reader, index int, source runSource) error {
	source.run, source.runNumber, source.skipCount = r.getRunReader(index), uint16(index+1), &p.entriesRead
	source.plansKeys, source.plansValues = p.plansKeys, p.plansValues
	cursor := &source.run.scan
	cursor.groupIndex, cursor.isValid, cursor.minGeneration = -1, false, 0
	if startGeneration := source.run.file.StartGeneration; source.from > startGeneration {
		cursor.minGeneration = source.from - startGeneration + 1
	}
	p.sources, p.hasRuns = append(p.sources, &source), true
	return r.loadFences(source.run)
}

// addSegments adds the sources of the diff between two points after the runs. Unless the change indexes
// cost less, whatever lies between two checkpoints is compared as trees, so only the two edges read change sets.
func (p *plan) addSegments(r *reader, from point, toRoot locatedRoot) error {
	to := toRoot.point
	first := r.view.findCheckpointAfter(from, to.number)
	if first == nil || r.prefersIndexes(from.number, to.number) {
		return p.addChangeSets(r, from, to)
	}
	last := r.view.findCheckpointBefore(to.number)
	if first.Number == last.Number {
		return p.addChangeSets(r, from, to)
	}
	if err := p.addChangeSets(r, from, point{number: first.Number + 1}); err != nil {
		return err
	}
	return p.addFromTree(r, first.getTreeRef(), last, toRoot)
}

// addSharedChanges is addSegments for a small tree. Consumers that return at different roots share all but the two edges of
// their diffs: the changes from the end of the first segment to the last aligned root.
func (p *plan) addSharedChanges(r *reader, from point, to locatedRoot) error {
	const alignmentSets, maxEntriesPerKey = 8, 4
	start, end := point{number: from.number + 1}, to
	end.ordinal -= end.ordinal % alignmentSets
	entry, err := r.readCached(cacheKey{locator: makeLocator(end.number, end.ordinal), firstSegmentNumber: start.number}, func() (cacheEntry, error) {
		var shared plan
		defer func() { p.entriesRead, p.sharedNodesRead = p.entriesRead+shared.entriesRead, shared.getNodesRead() }()
		if err := shared.addSegments(r, start, end); err != nil {
			return cacheEntry{}, err
		}
		// The limit is exceeded if the tree has been larger.
		changes, err := shared.collectChanges(tree.Range{}, int(maxEntriesPerKey*r.store.environment.policy.maxCachedDiffKeys))
		return cacheEntry{merged: changes}, err
	})
	if err != nil {
		return err
	}
	if entry.merged == nil {
		return p.addSegments(r, from, to)
	}
	if err := p.addChangeSets(r, from, start); err != nil {
		return err
	}
	p.sources = append(p.sources, &listSource{changeList: *entry.merged})
	return p.addChangeSets(r, end.point, to.point)
}

// collectChanges returns the changes in keyRange, or nil if they exceed maxCount.
func (p *plan) collectChanges(keyRange tree.Range, maxCount int) (*changeList, error) {
	changes, key, err := new(changeList), []byte(nil), p.seek(keyRange)
	for ; err == nil && p.hasNext(); key = key[:0] {
		if len(changes.entries) > maxCount {
			return nil, nil
		}
		var next change
		if next, err = p.next(&key); !next.isPlaceholder {
			changes.appendChange(next.key, next.transition)
		}
	}
	return changes, err
}

// prefersIndexes reports whether a range of unmerged segments is short, and has fewer changes than the tree has keys.
func (r *reader) prefersIndexes(firstNumber, lastNumber uint32) bool {
	current := r.view
	if len(current.runs) == 0 || lastNumber-firstNumber >= r.store.environment.policy.maxIndexedSegments {
		return false
	}
	var changeCount uint64
	for _, file := range current.files[current.findFileIndex(firstNumber):current.findFileIndex(lastNumber)] {
		changeCount += file.ChangeCount
	}
	return changeCount < current.active.KeyCount
}

// addFromTree adds the tree diff from origin to checkpoint, and the changes from there to a root after the runs.
func (p *plan) addFromTree(r *reader, origin tree.Ref, checkpoint *boundary, to locatedRoot) error {
	p.trees = treeSource{reader: r, from: origin, to: checkpoint.getTreeRef()}
	p.sources = append(p.sources, &p.trees)
	start, err := p.addRuns(r, locateBoundary(checkpoint), to, false)
	if err != nil {
		return err
	}
	return p.addChangeSets(r, start, to.point)
}

// canReadSnapshotFromTree reports whether a root follows the runs, and they have all changes since its last checkpoint.
func (v *view) canReadSnapshotFromTree(to locatedRoot) bool {
	if len(v.runs) == 0 || to.number <= v.getMergedNumber() {
		return false
	}
	baseIndex := v.getBaseIndex()
	return baseIndex < 0 || v.runs[baseIndex].End.Number <= v.findCheckpointBefore(to.number).Number
}

func (p *plan) addChangeSets(r *reader, from, to point) (err error) {
	if p.snapshotRange != nil && from.ordinal == 0 {
		if from.number, err = p.addSharedRange(r, from.number, to.number); err != nil {
			return err
		}
	}
	for number := from.number; number <= to.number; number++ {
		start, end := 0, math.MaxInt32
		if number == from.number {
			start = from.ordinal
		}
		if number == to.number {
			end = to.ordinal
		}
		if start == end {
			continue
		}
		if table := r.view.getMemtable(number); table != nil {
			// If the append moves p.lists, the sources added earlier keep using the old array.
			firstIndex, end := len(p.lists), min(end, len(table.sets))
			p.lists = table.appendSources(r, p.lists, start, end, end-start > maxUnmergedSets || p.snapshotRange != nil)
			for index := firstIndex; index < len(p.lists); index++ {
				p.sources = append(p.sources, &p.lists[index])
			}
			continue
		}
		source, err := p.makeIndexSource(r, number, start, end)
		if err != nil {
			return err
		}
		p.sources = append(p.sources, source)
	}
	return nil
}

func (p *plan) makeIndexSource(r *reader, number uint32, start, end int) (*indexSource, error) {
	file := r.view.files[r.view.findFileIndex(number)]
	fences, err := r.readSection(file, file.Fences)
	return &indexSource{
		readRecord: r.readRecord, prefetchRecord: file.PrefetchAt, number: number, start: uint32(start), end: uint32(end),
		fences: wire.NewDecoder(fences), unread: file.Changes, skipCount: &p.entriesRead,
	}, err
}
