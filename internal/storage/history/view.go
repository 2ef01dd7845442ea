package history

import (
	"cmp"
	"slices"
)

// view is an immutable snapshot of a store's history. The memtables have consecutive numbers, and
// the oldest may also be the last of the files.
type view struct {
	files  []*segmentFile
	sealed []*memtable
	active memtable
	// baseNumber is the segment that ends at the oldest retained checkpoint. It and its predecessors
	// hold no retained roots.
	baseNumber uint32
	// compactionCount tells a reader whose file has disappeared that a newer view may succeed.
	compactionCount int
}

// point is the state after the first ordinal change sets of a segment.
type point struct {
	number  uint32
	ordinal int
}

func (v *view) getDurableNumber() uint32 {
	if len(v.files) == 0 {
		return 0
	}
	return v.files[len(v.files)-1].End.Number
}

// getMemtable returns nil if the segment is not in memory.
func (v *view) getMemtable(number uint32) *memtable {
	switch distance := v.active.Number - number; {
	case distance == 0:
		return &v.active
	case distance <= uint32(len(v.sealed)):
		return v.sealed[len(v.sealed)-int(distance)]
	}
	return nil
}

// findFileIndex returns the index of the file that covers number, or len(v.files).
func (v *view) findFileIndex(number uint32) int {
	index, _ := slices.BinarySearchFunc(v.files, number, func(file *segmentFile, number uint32) int {
		return cmp.Compare(file.End.Number, number)
	})
	return index
}

// getRetainedFiles returns the files after the base. Each holds one segment with all sections.
func (v *view) getRetainedFiles() []*segmentFile { return v.files[v.findFileIndex(v.baseNumber+1):] }

// getBoundary requires a number from the base to the active memtable.
func (v *view) getBoundary(number uint32) *boundary {
	if number == 0 {
		return &initialBoundary
	}
	if table := v.getMemtable(number); table != nil {
		return &table.boundary
	}
	return &v.files[v.findFileIndex(number)].End
}

// findCheckpointBefore returns the last checkpoint that precedes the given segment. The search ends
// at the base at the latest.
func (v *view) findCheckpointBefore(number uint32) *boundary {
	for {
		number--
		if end := v.getBoundary(number); end.IsCheckpoint {
			return end
		}
	}
}

// findCheckpointAfter returns the first checkpoint at or after from that precedes the segment
// numbered limit, or nil.
func (v *view) findCheckpointAfter(from point, limit uint32) *boundary {
	number := from.number
	if from.ordinal == 0 {
		number--
	}
	for ; number < limit; number++ {
		if end := v.getBoundary(number); end.IsCheckpoint {
			return end
		}
	}
	return nil
}
