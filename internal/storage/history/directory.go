package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

const (
	segmentSuffix   = ".segment"
	runSuffix       = ".run"
	temporarySuffix = ".tmp"
)

// pendingFile is a file that is being written. It gets its final name only after its fsync, so a file
// with such a name is complete or damaged, never torn.
type pendingFile struct {
	store  *Store
	path   string
	writer *segment.Writer
}

func (s *Store) createPendingFile(name string, category vfs.DiskWriteCategory) (*pendingFile, error) {
	filesystem := s.environment.config.FS
	path := filesystem.PathJoin(s.directory, name)
	handle, err := s.environment.createWritebackFile(path+temporarySuffix, category)
	if err != nil {
		return nil, err
	}
	return &pendingFile{s, path, segment.NewWriter(handle)}, nil
}

func (f *pendingFile) discard() error {
	return errors.Join(f.writer.Abandon(), f.store.environment.config.FS.Remove(f.path+temporarySuffix))
}

// commit durably adds the file to the store's directory, or removes it.
func (f *pendingFile) commit(encodedMetadata []byte) (file *segment.File, fileBytes int64, err error) {
	environment, filesystem := f.store.environment, f.store.environment.config.FS
	fileBytes, err = f.writer.Finish(encodedMetadata)
	if err == nil {
		err = filesystem.Rename(f.path+temporarySuffix, f.path)
	}
	if err != nil {
		return nil, 0, errors.Join(err, filesystem.Remove(f.path+temporarySuffix))
	}
	if err := environment.diskQueue.runOperation(func() error { return fsync.SyncDirectory(filesystem, f.store.directory) }); err != nil {
		// A later compaction may group its inputs differently, and must not overlap this file.
		return nil, 0, errors.Join(err, filesystem.Remove(f.path))
	}
	environment.bytesWritten.Add(uint64(fileBytes))
	return environment.files.NewFile(f.path, encodedMetadata), fileBytes, nil
}

// createFile durably adds a segment file. write supplies the contents and completes description.
func (s *Store) createFile(description metadata, category vfs.DiskWriteCategory, write func(*segment.Writer, *metadata) error) (*segmentFile, error) {
	output, err := s.createPendingFile(description.getFileName(), category)
	if err != nil {
		return nil, err
	}
	if err := write(output.writer, &description); err != nil {
		return nil, errors.Join(err, output.discard())
	}
	file, fileBytes, err := output.commit(description.encode())
	if err != nil {
		return nil, err
	}
	return &segmentFile{File: file, metadata: description, fileBytes: fileBytes}, nil
}

// deleteFiles needs no fsync: a file that reappears after a crash is deleted again by Open.
func (s *Store) deleteFiles(files []*segment.File) (err error) {
	for _, file := range files {
		file.Close()
		err = errors.Join(err, s.environment.diskQueue.runOperation(func() error { return s.environment.config.FS.Remove(file.GetPath()) }))
	}
	return err
}

func (e *Environment) readRunFile(path string) (*runFile, error) {
	encoded, fileBytes, err := segment.ReadMetadata(e.config.FS, path)
	if err != nil {
		return nil, err
	}
	description, err := decodeRunMetadata(encoded)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return &runFile{e.files.NewFile(path, encoded), description, fileBytes}, nil
}

// readFileName returns the name that belongs to the metadata of the file at path.
func (e *Environment) readFileName(path string) (string, error) {
	encoded, _, err := segment.ReadMetadata(e.config.FS, path)
	if err != nil {
		return "", err
	}
	if len(encoded) == runMetadataBytes {
		description, err := decodeRunMetadata(encoded)
		if err != nil {
			return "", err
		}
		return description.getFileName(), nil
	}
	description, err := decodeMetadata(encoded)
	return description.getFileName(), err
}

func (e *Environment) readSegmentFile(path string) (*segmentFile, error) {
	encoded, fileBytes, err := segment.ReadMetadata(e.config.FS, path)
	if err != nil {
		return nil, err
	}
	description, err := decodeMetadata(encoded)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return &segmentFile{File: e.files.NewFile(path, encoded), metadata: description, fileBytes: fileBytes}, nil
}

// loadDirectory returns a view of the files in directory. It deletes temporary files and the inputs
// of completed compactions, and leaves the directory durable. It reads the files whose paths are not in knownFiles.
func (e *Environment) loadDirectory(directory string, knownFiles map[string]*segmentFile) (*view, error) {
	loaded, obsoletePaths, err := e.readDirectory(directory, knownFiles, false)
	if err != nil {
		return nil, err
	}
	// The previous process may have ended between a rename and its fsync.
	if len(loaded.files) > 0 {
		if err := fsync.SyncDirectory(e.config.FS, directory); err != nil {
			return nil, err
		}
	}
	for _, path := range obsoletePaths {
		if err := e.config.FS.Remove(path); err != nil {
			return nil, err
		}
	}
	return loaded, nil
}

// readDirectory changes nothing. If usesPlaceholders, a file that is missing or has damaged metadata is no error, and the caller
// must call completePlaceholders.
func (e *Environment) readDirectory(directory string, knownFiles map[string]*segmentFile, usesPlaceholders bool) (loaded *view, obsoletePaths []string, _ error) {
	filesystem := e.config.FS
	names, err := filesystem.List(directory)
	if err != nil {
		return nil, nil, err
	}
	var paths, runPaths []string
	for _, name := range names {
		switch path := filesystem.PathJoin(directory, name); {
		case strings.HasSuffix(name, segmentSuffix+temporarySuffix), strings.HasSuffix(name, runSuffix+temporarySuffix):
			obsoletePaths = append(obsoletePaths, path)
		case strings.HasSuffix(name, segmentSuffix):
			paths = append(paths, path)
		case strings.HasSuffix(name, runSuffix):
			runPaths = append(runPaths, path)
		}
	}
	files, runs, errs := make([]*segmentFile, len(paths)), make([]*runFile, len(runPaths)), make([]error, len(paths)+len(runPaths))
	e.runInParallel(len(errs), func(index int) {
		if runIndex := index - len(paths); runIndex >= 0 {
			runs[runIndex], errs[index] = e.readRunFile(runPaths[runIndex])
			if usesPlaceholders && errors.Is(errs[index], ErrCorrupt) {
				runs[runIndex], errs[index] = e.makeRunPlaceholder(runPaths[runIndex])
			}
			return
		}
		files[index] = knownFiles[paths[index]]
		if files[index] == nil {
			files[index], errs[index] = e.readSegmentFile(paths[index])
		}
		if usesPlaceholders && errors.Is(errs[index], ErrCorrupt) {
			files[index], errs[index] = e.makeSegmentPlaceholder(paths[index])
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, nil, err
	}
	if usesPlaceholders {
		files = e.addMissingSegments(directory, files)
	}
	loaded, replacedFiles, err := assembleView(files)
	if err != nil {
		return nil, nil, err
	}
	if usesPlaceholders {
		runs = e.addMissingRuns(directory, runs, loaded)
	}
	if err := loaded.assembleRuns(runs); err != nil {
		return nil, nil, err
	}
	for _, run := range runs {
		if !slices.Contains(loaded.runs, run) {
			obsoletePaths = append(obsoletePaths, run.GetPath())
		}
	}
	for _, file := range replacedFiles {
		obsoletePaths = append(obsoletePaths, file.GetPath())
	}
	return loaded, obsoletePaths, nil
}

// assembleView selects files that cover all segment numbers once. It prefers the widest file, and
// then the highest generation.
func assembleView(files []*segmentFile) (assembled *view, replacedFiles []*segmentFile, err error) {
	slices.SortFunc(files, func(a, b *segmentFile) int {
		return cmp.Or(cmp.Compare(a.FirstNumber, b.FirstNumber), cmp.Compare(b.End.Number, a.End.Number), cmp.Compare(b.Generation, a.Generation))
	})
	assembled = &view{}
	for _, file := range files {
		switch coveredNumber := assembled.getDurableNumber(); {
		case file.End.Number <= coveredNumber:
			replacedFiles = append(replacedFiles, file)
		case file.FirstNumber == coveredNumber+1:
			assembled.files, assembled.baseNumber = append(assembled.files, file), max(assembled.baseNumber, file.BaseNumber)
		default:
			return nil, nil, fmt.Errorf("%w: %s: expected first segment %d, actual %d", ErrCorrupt, file.GetPath(), coveredNumber+1, file.FirstNumber)
		}
	}
	if number := assembled.baseNumber; number > 0 {
		index := assembled.findFileIndex(number)
		if index == len(assembled.files) || assembled.files[index].End.Number != number || !assembled.files[index].End.IsCheckpoint {
			return nil, nil, fmt.Errorf("%w: the base checkpoint in segment %d is missing", ErrCorrupt, number)
		}
	}
	return assembled, replacedFiles, nil
}

// selectRuns selects the newest base, and undo and forward runs that cover the segments before and
// after its end once. A base merge takes effect with its base, so an undo run beyond that is unused.
func (v *view) selectRuns(runs []*runFile) error {
	var baseEnd, coveredNumber uint32
	for _, run := range runs {
		if run.Kind == baseRun {
			baseEnd = max(baseEnd, run.End.Number)
		}
	}
	slices.SortFunc(runs, func(a, b *runFile) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.FirstNumber, b.FirstNumber), cmp.Compare(b.End.Number, a.End.Number), cmp.Compare(b.Generation, a.Generation))
	})
	for _, run := range runs {
		switch {
		case run.Kind == baseRun && run.End.Number < baseEnd, run.Kind == undoRun && run.End.Number > baseEnd:
		case run.Kind != baseRun && run.End.Number <= coveredNumber:
		case run.Kind == baseRun && coveredNumber == baseEnd, run.Kind != baseRun && run.FirstNumber == coveredNumber+1:
			v.runs, coveredNumber = append(v.runs, run), run.End.Number
		default:
			return fmt.Errorf("%w: the run of segment %d is missing before %s", ErrCorrupt, coveredNumber+1, run.GetPath())
		}
	}
	return nil
}

// assembleRuns is selectRuns for a view that has its segment files.
func (v *view) assembleRuns(runs []*runFile) error {
	if err := v.selectRuns(runs); err != nil {
		return err
	}
	coveredNumber := v.getMergedNumber()
	needsRuns := len(v.runs) > 0 || v.dependsOnRuns()
	if needsRuns && (coveredNumber < v.baseNumber || coveredNumber > v.getDurableNumber()) {
		return fmt.Errorf("%w: expected the runs to end at a segment from %d to %d, actual %d", ErrCorrupt, v.baseNumber, v.getDurableNumber(), coveredNumber)
	}
	return nil
}

// dependsOnRuns reports whether a compaction has dropped values that only runs hold.
func (v *view) dependsOnRuns() bool {
	return slices.ContainsFunc(v.files, func(file *segmentFile) bool { return file.Version == runFormatVersion })
}
