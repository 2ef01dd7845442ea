package history

import (
	"math"

	"github.com/fourwinds-freight/rootdiff/internal/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// The costs of reading a tree node and of opening a change index, in index entries.
	entriesPerNodeRead  = 20
	entriesPerIndexSeek = 1000
)

// plan selects the sources of a diff and merges them. It reuses its memory after reset.
type plan struct {
	merger
	lists []listSource
}

func (p *plan) reset() {
	clear(p.lists)
	clear(p.heads[:min(len(p.heads), len(p.sources))])
	clear(p.sources)
	p.lists, p.sources, p.heap, p.entriesRead = p.lists[:0], p.sources[:0], p.heap[:0], 0
}

// addSnapshot adds the sources of the diff from the empty tree to a point.
func (p *plan) addSnapshot(r *reader, to point) error {
	return p.addFromTree(r, tree.Ref{}, r.view.findCheckpointBefore(to.number), to)
}

// addDiff adds the sources of the diff between two points.
func (p *plan) addDiff(r *reader, from, to point) error {
	if r.view.getMemtable(from.number) == nil {
		first, last := r.view.findCheckpointAfter(from, to.number), r.view.findCheckpointBefore(to.number)
		if first != nil && first.Number < last.Number && !r.areIndexesCheaper(first.Number, last.Number) {
			if err := p.addChangeSets(r, from, point{number: first.Number + 1}); err != nil {
				return err
			}
			return p.addFromTree(r, first.getTreeRef(), last, to)
		}
	}
	return p.addChangeSets(r, from, to)
}

// areIndexesCheaper reports whether merging the change indexes between two checkpoints costs less
// than their tree diff, as it does for a few scattered changes per leaf in a large tree. It assumes
// only that the tree diff reads the nodes of the largest checkpoint between them and their
// predecessors, so the work that it admits is bounded by one checkpoint, whatever the write count.
func (r *reader) areIndexesCheaper(firstNumber, lastNumber uint32) bool {
	if lastNumber-firstNumber > r.store.environment.policy.maxMergedIndexes {
		return false
	}
	var entryCount, maxNodeCount uint64
	for _, file := range r.view.files[r.view.findFileIndex(firstNumber+1):] {
		if file.End.Number > lastNumber {
			break
		}
		entryCount, maxNodeCount = entryCount+file.EntryCount+entriesPerIndexSeek, max(maxNodeCount, file.NodeCount)
	}
	return entryCount <= 2*maxNodeCount*entriesPerNodeRead
}

// addFromTree adds the tree diff from origin to checkpoint, and the change sets from there to a point.
func (p *plan) addFromTree(r *reader, origin tree.Ref, checkpoint *boundary, to point) error {
	p.sources = append(p.sources, &treeSource{reader: r, from: origin, to: checkpoint.getTreeRef()})
	return p.addChangeSets(r, point{number: checkpoint.Number + 1}, to)
}

func (p *plan) addChangeSets(r *reader, from, to point) error {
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
			firstIndex := len(p.lists)
			p.lists = table.appendSources(p.lists, start, min(end, len(table.sets)))
			for index := firstIndex; index < len(p.lists); index++ {
				p.sources = append(p.sources, &p.lists[index])
			}
			continue
		}
		file := r.view.files[r.view.findFileIndex(number)]
		fences, err := r.readSection(file, file.Fences)
		if err != nil {
			return err
		}
		p.sources = append(p.sources, &indexSource{
			readRecord: r.readRecord, number: number, start: uint32(start), end: uint32(end),
			fences: wire.NewDecoder(fences), unread: file.Changes, skipCount: &p.entriesRead,
		})
	}
	return nil
}
