package history

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// countingWriter also hides ReadFrom, whose buffer would make small writes.
type countingWriter struct {
	output    io.Writer
	byteCount int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	w.byteCount += int64(count)
	return count, err
}

// ImportFile adds to directory the file of another store that write supplies. The file is verified and synced
// before it gets its name. The caller must sync the directory.
func (e *Environment) ImportFile(directory string, fileBytes int64, write func(io.Writer) error) error {
	filesystem := e.config.FS
	path := filesystem.PathJoin(directory, "import"+segmentSuffix+temporarySuffix)
	handle, err := e.createWritebackFile(path, RequiredCategory)
	if err != nil {
		return err
	}
	output := &countingWriter{output: handle}
	err = write(output)
	if err == nil && output.byteCount != fileBytes {
		err = fmt.Errorf("%w: expected a file of %d bytes, actual %d", io.ErrUnexpectedEOF, fileBytes, output.byteCount)
	}
	if err == nil {
		err = handle.Sync()
	}
	err = cmp.Or(err, handle.Close())
	if err != nil {
		return err
	}
	e.bytesWritten.Add(uint64(fileBytes))
	if err := segment.CopyVerified(io.Discard, filesystem, path, fileBytes); err != nil {
		return err
	}
	name, err := e.readFileName(path)
	if err != nil {
		return err
	}
	return filesystem.Rename(path, filesystem.PathJoin(directory, name))
}

// ListImportedFiles returns the complete files in directory, which it creates if it is absent.
func (e *Environment) ListImportedFiles(directory string) (map[FileInfo]bool, error) {
	filesystem := e.config.FS
	if err := fsync.CreateDirectory(filesystem, directory); err != nil {
		return nil, err
	}
	names, err := filesystem.List(directory)
	files := map[FileInfo]bool{}
	for _, name := range names {
		if metadata, fileBytes, err := segment.ReadMetadata(filesystem, filesystem.PathJoin(directory, name)); err == nil {
			files[FileInfo{name, fileBytes, crc32.Checksum(metadata, castagnoliTable)}] = true
		}
	}
	return files, err
}

// KeepImportedFiles deletes all other files in directory.
func (e *Environment) KeepImportedFiles(directory string, keptNames []string) error {
	filesystem := e.config.FS
	names, err := filesystem.List(directory)
	for _, name := range names {
		if !slices.Contains(keptNames, name) {
			err = errors.Join(err, filesystem.Remove(filesystem.PathJoin(directory, name)))
		}
	}
	return err
}

// MarkPartial declares that the store lacks roots that other replicas retain. It then cannot tell an expired or
// unknown root from one of those, so its reads return unavailable in place of ErrRootNotRetained.
func (s *Store) MarkPartial() { s.isPartial.Store(true) }

func (s *Store) maskMissingRoot(err error) error {
	if err != nil && s.isPartial.Load() && errors.Is(err, ErrRootNotRetained) {
		return apierror.New(apierror.Unavailable, "this replica is still fetching its history: %v", err)
	}
	return err
}
