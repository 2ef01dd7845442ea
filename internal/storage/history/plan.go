package history

import (
	"math"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// plan selects the sources of a diff and merges them. It reuses its memory after reset.
type plan struct {
	merger
	lists []listSource
	trees treeSource
}

func (p *plan) reset() {
	p.trees = treeSource{}
	clear(p.lists)
	clear(p.heads[:min(len(p.heads), len(p.sources))])
	clear(p.sources)
	p.lists, p.sources, p.heap, p.entriesRead = p.lists[:0], p.sources[:0], p.heap[:0], 0
}

func (p *plan) getNodesRead() int {
	if p.trees.diff == nil {
		return 0
	}
	return p.trees.diff.NodesRead()
}

// addSnapshot adds the sources of the diff from the empty tree to a point.
func (p *plan) addSnapshot(r *reader, to point) error {
	return p.addFromTree(r, tree.Ref{}, r.view.findCheckpointBefore(to.number), to)
}

// addDiff adds the sources of the diff between two points. Whatever lies between two checkpoints is
// compared as trees, so only the two edges read change sets.
func (p *plan) addDiff(r *reader, from, to point) error {
	first := r.view.findCheckpointAfter(from, to.number)
	if first == nil {
		return p.addChangeSets(r, from, to)
	}
	last := r.view.findCheckpointBefore(to.number)
	if first.Number == last.Number {
		return p.addChangeSets(r, from, to)
	}
	if err := p.addChangeSets(r, from, point{number: first.Number + 1}); err != nil {
		return err
	}
	return p.addFromTree(r, first.getTreeRef(), last, to)
}

// addFromTree adds the tree diff from origin to checkpoint, and the change sets from there to a point.
func (p *plan) addFromTree(r *reader, origin tree.Ref, checkpoint *boundary, to point) error {
	p.trees = treeSource{reader: r, from: origin, to: checkpoint.getTreeRef()}
	p.sources = append(p.sources, &p.trees)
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
			p.lists = table.appendSources(r, p.lists, start, min(end, len(table.sets)))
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
