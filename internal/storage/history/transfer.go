package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// An export is a header, each file preceded by its size, and a size of zero. The receiver derives
// the file names from the files' own metadata.

const exportMagic = 0x58484452 // "RDHX"

type exportHeader struct{ Magic, Version, FileCount uint32 }

// Export writes the last durable Flush with all retained history to w, and returns its state. It
// verifies every checksum first, so damage does not spread.
func (s *Store) Export(w io.Writer) (state []byte, err error) {
	s.viewMutex.Lock()
	s.exportCount++
	r := s.acquireReader(s.view.Load())
	s.viewMutex.Unlock()
	defer func() {
		r.release()
		s.viewMutex.Lock()
		s.exportCount--
		s.viewMutex.Unlock()
		// After Close the directory may hold another store's files under the same names.
		if s.isClosed.Load() {
			state, err = nil, ErrClosed
		}
	}()

	state, err = r.readState()
	if err != nil {
		return nil, err
	}
	files := r.view.listFiles()
	if err := binary.Write(w, binary.LittleEndian, exportHeader{exportMagic, r.view.getFormatVersion(), uint32(len(files))}); err != nil {
		return nil, err
	}
	for _, file := range files {
		if err := binary.Write(w, binary.LittleEndian, file.fileBytes); err != nil {
			return nil, err
		}
		if err := segment.CopyVerified(w, s.environment.config.FS, file.GetPath(), file.fileBytes); err != nil {
			return nil, err
		}
		if s.isClosed.Load() {
			return nil, ErrClosed
		}
	}
	return state, binary.Write(w, binary.LittleEndian, int64(0))
}

// Import reads exactly one export into directory, which must be absent or empty. The files are
// verified and durable on return. After a failure the directory is removed.
func (e *Environment) Import(directory string, r io.Reader) error {
	filesystem := e.config.FS
	if err := fsync.CreateDirectory(filesystem, directory); err != nil {
		return fmt.Errorf("import into %s: %w", directory, err)
	}
	names, err := filesystem.List(directory)
	if err != nil {
		return fmt.Errorf("import into %s: %w", directory, err)
	}
	if len(names) > 0 {
		return fmt.Errorf("import into %s: expected an empty directory, actual %d entries", directory, len(names))
	}
	if err := e.importFiles(directory, r); err != nil {
		return errors.Join(fmt.Errorf("import into %s: %w", directory, err), filesystem.RemoveAll(directory))
	}
	return nil
}

func (e *Environment) importFiles(directory string, r io.Reader) error {
	var header exportHeader
	if err := binary.Read(r, binary.LittleEndian, &header); err != nil {
		return fmt.Errorf("read header: %w", err)
	}
	if header.Magic != exportMagic {
		return fmt.Errorf("%w: expected magic %#x, actual %#x", ErrCorrupt, exportMagic, header.Magic)
	}
	if header.Version != formatVersion && header.Version != runFormatVersion {
		return fmt.Errorf("%w: expected an export version up to %d, actual %d", ErrUnsupportedVersion, runFormatVersion, header.Version)
	}
	for {
		var fileBytes int64
		if err := binary.Read(r, binary.LittleEndian, &fileBytes); err != nil {
			return fmt.Errorf("read file size: %w", err)
		}
		if fileBytes == 0 {
			break
		}
		err := e.ImportFile(directory, fileBytes, func(output io.Writer) error {
			_, err := io.CopyBuffer(output, io.LimitReader(r, fileBytes), make([]byte, writebackBytes))
			return err
		})
		if err != nil {
			return err
		}
	}
	loaded, err := e.loadDirectory(directory, nil)
	if err == nil && len(loaded.listFiles()) != int(header.FileCount) {
		err = fmt.Errorf("%w: expected %d files, actual %d", ErrCorrupt, header.FileCount, len(loaded.listFiles()))
	}
	return err
}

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
	handle, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	handle = vfs.NewSyncingFile(handle, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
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
