package history

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The catalog repeats the metadata of a store's flushed files, so that opening the store does not read
// thousands of footers. It is a cache: it is never synced, and any part of it may be lost.
const catalogFileName = "catalog"

var (
	metadataBytes = binary.Size(metadata{})
	// A record is a file's metadata, its size, and a checksum of these and of all earlier records.
	catalogRecordBytes = metadataBytes + 8 + crc32.Size
	castagnoliTable    = crc32.MakeTable(crc32.Castagnoli)
)

// catalogEnd describes the valid prefix of a catalog. The zero value has the catalog written anew.
type catalogEnd struct {
	recordCount          int
	lastNumber, checksum uint32
}

// loadCatalog returns the files that the catalog in directory describes, by path. Some may have been deleted.
func (e *Environment) loadCatalog(directory string) (files map[string]*segmentFile, end catalogEnd) {
	filesystem := e.config.FS
	var data []byte
	handle, err := filesystem.Open(filesystem.PathJoin(directory, catalogFileName))
	if err == nil {
		data, err = io.ReadAll(handle)
		err = errors.Join(err, handle.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		e.config.Logger.Warn("reading the catalog failed", "directory", directory, "error", err)
	}
	files = make(map[string]*segmentFile, len(data)/catalogRecordBytes)
	var last *segmentFile
	for ; len(data) >= catalogRecordBytes; data = data[catalogRecordBytes:] {
		fields := data[:catalogRecordBytes-crc32.Size]
		checksum := crc32.Update(end.checksum, castagnoliTable, fields)
		description, err := decodeMetadata(fields[:metadataBytes])
		if err != nil || checksum != binary.LittleEndian.Uint32(data[len(fields):]) {
			break
		}
		path := filesystem.PathJoin(directory, description.getFileName())
		last = &segmentFile{File: e.files.NewFile(path, fields[:metadataBytes]), metadata: description, fileBytes: int64(binary.LittleEndian.Uint64(fields[metadataBytes:]))}
		files[path], end = last, catalogEnd{end.recordCount + 1, description.End.Number, checksum}
	}
	// A copied directory can pair a catalog with other files of the same names. The checksums chain the
	// records, so the last one nearly always differs from its file then. Otherwise, reads return ErrCorrupt.
	if last != nil {
		if actual, err := e.readSegmentFile(last.GetPath()); err == nil && actual.metadata == last.metadata && actual.fileBytes == last.fileBytes {
			return files, end
		}
	}
	return nil, catalogEnd{}
}

// verifyFooters finds the damage that Open would have found in files without the catalog.
func (s *Store) verifyFooters(files []*segmentFile) {
	for _, file := range files {
		select {
		case <-s.environment.footerTicker.C:
		case <-s.closed:
			return
		}
		if err := file.VerifyFooter(); err != nil {
			s.environment.config.Logger.Warn("verifying a segment file failed", "directory", s.directory, "error", err)
			s.RecordDamage(err)
		}
	}
}

// updateCatalog appends the retained files that the catalog lacks, once they are a batch. It starts
// anew if most records describe deleted files. Only the running flush may call it.
func (s *Store) updateCatalog() {
	current, end := s.view.Load(), s.catalogEnd
	if end.recordCount > 2*(len(current.files)-current.findFileIndex(current.baseNumber+1)) {
		end = catalogEnd{}
	}
	files := current.files[current.findFileIndex(max(end.lastNumber, current.baseNumber)+1):]
	if len(files) < s.environment.policy.catalogBatchFiles {
		return
	}
	offset, data := int64(end.recordCount*catalogRecordBytes), make([]byte, 0, len(files)*catalogRecordBytes)
	for _, file := range files {
		fields := binary.LittleEndian.AppendUint64(file.encode(), uint64(file.fileBytes))
		end = catalogEnd{end.recordCount + 1, file.End.Number, crc32.Update(end.checksum, castagnoliTable, fields)}
		data = binary.LittleEndian.AppendUint32(append(data, fields...), end.checksum)
	}
	if err := s.writeCatalog(data, offset); err != nil {
		s.environment.config.Logger.Warn("writing the catalog failed", "directory", s.directory, "error", err)
		end = catalogEnd{}
	}
	s.catalogEnd = end
}

func (s *Store) writeCatalog(data []byte, offset int64) (err error) {
	filesystem := s.environment.config.FS
	var handle vfs.File
	if path := filesystem.PathJoin(s.directory, catalogFileName); offset == 0 {
		handle, err = filesystem.Create(path, vfs.WriteCategoryUnspecified)
	} else {
		handle, err = filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	_, err = handle.WriteAt(data, offset)
	return errors.Join(err, handle.Close())
}
