package history

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A store with a file whose metadata is unreadable cannot open, but its other files are still a source for repairs.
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
