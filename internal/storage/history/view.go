package history

import (
	"cmp"
	"slices"
	"sort"

	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// view is an immutable snapshot of a store's history. The memtables have consecutive numbers, and
// the oldest may also be the last of the files.
type view struct {
	// runs cover the segments from 1 to the merged number, oldest first: undo runs, the base run, which
	// ends where they end, and forward runs. Those segments serve only as storage of tree nodes.
	runs   []*runFile
	files  []*segmentFile
	sealed []*memtable
	active memtable
	// baseNumber is the segment that ends at the oldest retained checkpoint. It and its predecessors
	// hold no retained roots. If there are runs, it does not exceed the merged number.
	baseNumber uint32
	// compactionCount tells a reader whose file has disappeared that a newer view may succeed.
	compactionCount int
}

// point is the state after the first ordinal change sets of a segment. A root in a run has the zero point.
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
	// Each of the newest files holds one segment.
	if index := len(v.files) - 1 - int(v.getDurableNumber()-number); number <= v.getDurableNumber() && index >= 0 && v.files[index].End.Number == number {
		return index
	}
	index, _ := slices.BinarySearchFunc(v.files, number, func(file *segmentFile, number uint32) int {
		return cmp.Compare(file.End.Number, number)
	})
	return index
}

// getFirstRetainedNumber returns the first segment whose roots and change sets are in use.
func (v *view) getFirstRetainedNumber() uint32 { return max(v.baseNumber, v.getMergedNumber()) + 1 }

// getRetainedFiles returns the files from that segment on. Each holds one segment with all sections.
func (v *view) getRetainedFiles() []*segmentFile {
	return v.files[v.findFileIndex(v.getFirstRetainedNumber()):]
}

// getMergedNumber returns the last segment that runs cover, or 0.
func (v *view) getMergedNumber() uint32 {
	if len(v.runs) == 0 {
		return 0
	}
	return v.runs[len(v.runs)-1].End.Number
}

func (v *view) getFormatVersion() uint32 {
	if len(v.runs) > 0 {
		return runFormatVersion
	}
	return formatVersion
}

// getBaseIndex returns the index of the base run, or -1. The forward runs follow it.
func (v *view) getBaseIndex() int {
	return sort.Search(len(v.runs), func(index int) bool { return v.runs[index].Kind == forwardRun }) - 1
}

// findLiveRunIndex returns the index of the base or forward run that covers a merged segment.
func (v *view) findLiveRunIndex(number uint32) int {
	return sort.Search(len(v.runs), func(index int) bool { return v.runs[index].Kind != undoRun && v.runs[index].End.Number >= number })
}

// findRunIndex returns the index of the undo or forward run with the first change after generation, or len(v.runs).
func (v *view) findRunIndex(generation uint64) int {
	return sort.Search(len(v.runs), func(index int) bool { return v.runs[index].End.Root.Generation > generation })
}

func (v *view) sumRunBytes() (byteCount uint64) {
	for _, run := range v.runs {
		byteCount += uint64(run.fileBytes)
	}
	return byteCount
}

// storedFile is a file of any kind.
type storedFile struct {
	*segment.File
	fileBytes int64
}

// listFiles returns the files of the last durable flush.
func (v *view) listFiles() []storedFile {
	files := make([]storedFile, 0, len(v.runs)+len(v.files))
	for _, run := range v.runs {
		files = append(files, storedFile{run.File, run.fileBytes})
	}
	for _, file := range v.files {
		files = append(files, storedFile{file.File, file.fileBytes})
	}
	return files
}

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
