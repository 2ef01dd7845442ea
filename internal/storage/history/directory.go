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

// writebackBytes is how much of a segment is passed to the disk at once. One fsync of a whole segment
// would delay the log's fsyncs by 10 to 30 ms.
const writebackBytes = 256 << 10

const (
	segmentSuffix   = ".segment"
	temporarySuffix = ".tmp"
)

// createFile durably adds a file to the store's directory. write supplies the contents and completes
// description. The file gets its final name only after its fsync, so a file with such a name is
// complete or damaged, never torn.
func (s *Store) createFile(description metadata, write func(*segment.Writer, *metadata) error) (*segmentFile, error) {
	filesystem := s.environment.config.FS
	description.Version = formatVersion
	path := filesystem.PathJoin(s.directory, description.getFileName())
	handle, err := filesystem.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	writer := segment.NewWriter(vfs.NewSyncingFile(handle, vfs.SyncingFileOptions{BytesPerSync: writebackBytes}))
	writeErr := write(writer, &description)
	encoded := description.encode()
	fileBytes, err := writer.Finish(encoded)
	if err = cmp.Or(writeErr, err); err == nil {
		err = filesystem.Rename(path+temporarySuffix, path)
	}
	if err != nil {
		return nil, errors.Join(err, filesystem.Remove(path+temporarySuffix))
	}
	if err := fsync.SyncDirectory(filesystem, s.directory); err != nil {
		// A later compaction may group its inputs differently, and must not overlap this file.
		return nil, errors.Join(err, filesystem.Remove(path))
	}
	s.environment.bytesWritten.Add(uint64(fileBytes))
	return &segmentFile{s.environment.files.NewFile(path, encoded), description, fileBytes}, nil
}

// deleteFiles needs no fsync: a file that reappears after a crash is deleted again by Open.
func (s *Store) deleteFiles(files []*segmentFile) (err error) {
	for _, file := range files {
		file.Close()
		err = errors.Join(err, s.environment.config.FS.Remove(file.GetPath()))
	}
	return err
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
	return &segmentFile{e.files.NewFile(path, encoded), description, fileBytes}, nil
}

// loadDirectory returns a view of the files in directory. It deletes temporary files and the inputs
// of completed compactions, and leaves the directory durable. It reads the files whose paths are not in knownFiles.
func (e *Environment) loadDirectory(directory string, knownFiles map[string]*segmentFile) (*view, error) {
	filesystem := e.config.FS
	names, err := filesystem.List(directory)
	if err != nil {
		return nil, err
	}
	var paths, obsoletePaths []string
	for _, name := range names {
		path := filesystem.PathJoin(directory, name)
		if strings.HasSuffix(name, segmentSuffix+temporarySuffix) {
			obsoletePaths = append(obsoletePaths, path)
		} else if strings.HasSuffix(name, segmentSuffix) {
			paths = append(paths, path)
		}
	}
	files, errs := make([]*segmentFile, len(paths)), make([]error, len(paths))
	e.runInParallel(len(paths), func(index int) {
		if files[index] = knownFiles[paths[index]]; files[index] == nil {
			files[index], errs[index] = e.readSegmentFile(paths[index])
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	loaded, replacedFiles, err := assembleView(files)
	if err != nil {
		return nil, err
	}
	// The previous process may have ended between a rename and its fsync.
	if len(files) > 0 {
		if err := fsync.SyncDirectory(filesystem, directory); err != nil {
			return nil, err
		}
	}
	for _, file := range replacedFiles {
		obsoletePaths = append(obsoletePaths, file.GetPath())
	}
	for _, path := range obsoletePaths {
		if err := filesystem.Remove(path); err != nil {
			return nil, err
		}
	}
	return loaded, nil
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
