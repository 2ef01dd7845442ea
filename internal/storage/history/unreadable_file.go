package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A store with a file that is missing, or whose metadata is unreadable, cannot open, but its other files are still a source for repairs.
// OpenFrozen gives such a file a placeholder: the range in its name, the root at which its successor starts, and
// sections that are not empty. Every read that needs the file therefore opens it, and fails with ErrCorrupt.

// unknownRoot ends an unreadable file without a successor. It follows every real root.
var unknownRoot = wire.Root{Position: wire.Position{Epoch: math.MaxUint64, Generation: math.MaxUint64}}

// parseFileName returns the fields of a name from getFileName.
func (e *Environment) parseFileName(path string) (firstNumber uint32, end boundary, generation uint32, suffix string, err error) {
	if _, err := fmt.Sscanf(e.config.FS.PathBase(path), "%d-%d-%d.%s", &firstNumber, &end.Number, &generation, &suffix); err != nil {
		return 0, end, 0, "", fmt.Errorf("%w: %s has neither valid metadata nor a valid name: %w", ErrCorrupt, path, err)
	}
	end.Root, end.IsCheckpoint, end.RootLocator = unknownRoot, true, makeLocator(end.Number, 0)
	return firstNumber, end, generation, suffix, nil
}

func (e *Environment) makeSegmentPlaceholder(path string) (*segmentFile, error) {
	firstNumber, end, generation, _, err := e.parseFileName(path)
	description := metadata{
		Version: formatVersion, FirstNumber: firstNumber, Generation: generation, End: end,
		State: extent{0, 1}, Changes: extent{0, 1}, Fences: extent{0, 1}, Roots: extent{0, rootRecordBytes}, HashPrefixes: extent{0, hashPrefixBytes},
	}
	if generation > 0 {
		description.BaseNumber = end.Number
	}
	return &segmentFile{File: e.files.NewFile(path, nil), metadata: description}, err
}

func (e *Environment) makeRunPlaceholder(path string) (*runFile, error) {
	firstNumber, end, generation, suffix, err := e.parseFileName(path)
	kind := slices.Index(runKindNames[:], strings.TrimSuffix(suffix, runSuffix))
	if err == nil && kind < 0 {
		err = fmt.Errorf("%w: %s has neither valid metadata nor a known kind", ErrCorrupt, path)
	}
	description := runMetadata{FirstNumber: firstNumber, Generation: generation, Kind: runKind(kind), End: end, GroupCount: 1, FenceBytes: 1}
	if description.Kind != baseRun {
		description.RootCount = 1
	}
	return &runFile{File: e.files.NewFile(path, nil), runMetadata: description}, err
}

// addMissingSegments adds placeholders for the segment numbers that no file covers, up to the last that one does.
func (e *Environment) addMissingSegments(directory string, files []*segmentFile) []*segmentFile {
	slices.SortFunc(files, func(a, b *segmentFile) int { return cmp.Compare(a.FirstNumber, b.FirstNumber) })
	var coveredNumber, baseNumber uint32
	for _, file := range files {
		baseNumber = max(baseNumber, file.BaseNumber)
	}
	for _, file := range files {
		for coveredNumber+1 < file.FirstNumber {
			// A file ends at the base, and only files up to the base hold several segments.
			missing := metadata{FirstNumber: coveredNumber + 1, End: boundary{Number: max(coveredNumber+1, min(baseNumber, file.FirstNumber-1))}}
			placeholder, _ := e.makeSegmentPlaceholder(e.config.FS.PathJoin(directory, missing.getFileName())) // The name is valid.
			files, coveredNumber = append(files, placeholder), missing.End.Number
		}
		coveredNumber = max(coveredNumber, file.End.Number)
	}
	return files
}

// addMissingRuns adds placeholders for the base and for the segments up to the base of loaded that no undo or forward run covers.
func (e *Environment) addMissingRuns(directory string, runs []*runFile, loaded *view) []*runFile {
	var baseEnd, undoEnd, coveredNumber uint32
	firstForwardNumber := uint32(math.MaxUint32)
	for _, run := range runs {
		switch run.Kind {
		case baseRun:
			baseEnd = max(baseEnd, run.End.Number)
		case undoRun:
			undoEnd = max(undoEnd, run.End.Number)
		case forwardRun:
			firstForwardNumber = min(firstForwardNumber, run.FirstNumber)
		}
	}
	addPlaceholder := func(kind runKind, firstNumber, endNumber uint32) {
		missing := runMetadata{FirstNumber: firstNumber, Kind: kind, End: boundary{Number: endNumber}}
		placeholder, _ := e.makeRunPlaceholder(e.config.FS.PathJoin(directory, missing.getFileName())) // The name is valid.
		runs = append(runs, placeholder)
	}
	// After a crash within a base merge, the inputs of the last undo run still exist.
	if undoEnd > baseEnd && firstForwardNumber > undoEnd {
		baseEnd = undoEnd
		addPlaceholder(baseRun, 1, baseEnd)
	}
	fillGap := func(endNumber uint32) {
		if undoGapEnd := min(endNumber, baseEnd); coveredNumber < undoGapEnd {
			addPlaceholder(undoRun, coveredNumber+1, undoGapEnd)
			coveredNumber = undoGapEnd
		}
		if coveredNumber < endNumber {
			addPlaceholder(forwardRun, coveredNumber+1, endNumber)
		}
	}
	for _, run := range slices.SortedFunc(slices.Values(runs), func(a, b *runFile) int { return cmp.Compare(a.FirstNumber, b.FirstNumber) }) {
		if run.Kind == forwardRun || run.Kind == undoRun && run.End.Number <= baseEnd {
			fillGap(run.FirstNumber - 1)
			coveredNumber = max(coveredNumber, run.End.Number)
		}
	}
	if len(runs) > 0 || loaded.dependsOnRuns() {
		fillGap(max(baseEnd, loaded.baseNumber))
	}
	return runs
}

// completePlaceholders sets the roots at the ends of the placeholders in r's view, which is not shared yet. If the
// successor's first root is unreadable too, a placeholder ends at the successor's last position, which only makes more reads fail.
func (r *reader) completePlaceholders() {
	files, runs := r.view.files, r.view.runs
	for index := len(files) - 2; index >= 0; index-- {
		if file, next := files[index], files[index+1]; file.End.Root == unknownRoot {
			file.End.Root = wire.Root{Position: next.End.Root.Position}
			if roots, err := r.readSection(next, next.Roots); err == nil && len(roots) > 0 {
				file.End.Root, _ = rootTable(roots).getRoot(0)
			}
		}
	}
	for index, run := range slices.Backward(runs) {
		switch {
		case run.End.Root != unknownRoot:
		case index == len(runs)-1:
			run.End.Root = r.view.getBoundary(run.End.Number).Root
		case runs[index+1].RootCount == 0:
			run.End.Root = runs[index+1].End.Root
		default:
			run.End.Root = wire.Root{Position: runs[index+1].End.Root.Position}
			if root, _, err := r.getRunReader(index + 1).readRoot(0); err == nil {
				run.End.Root = root
			}
		}
	}
	for index, run := range runs {
		switch {
		case index == 0 || run.Version != 0:
		case run.Kind == baseRun:
			run.End.Root = runs[index-1].End.Root
		default:
			run.StartGeneration = runs[index-1].End.Root.Generation
		}
	}
}
