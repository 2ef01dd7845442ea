package raftlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/directio"
	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
)

const (
	formatVersion = 1
	fileMagic     = 0x676f6c7466617264 // "draftlog" on disk
	// The header's size, magic, version field and checksum are the same in every
	// version, so that an unknown version is never mistaken for damage.
	fileHeaderBytes = 56

	logSuffix  = ".log"
	freeSuffix = ".free"

	// maxPrewriteBytes is the largest file that is filled with zeros on creation,
	// which spares each fdatasync a filesystem journal commit. Larger files occur
	// under heavy load, where that would double the disk traffic; they get the same
	// benefit when they are recycled.
	maxPrewriteBytes = 4 << 20
	// A file above Config.MaxFileBytes/directFileDivisor is written without the page cache. A fresh page costs more than
	// the write, and nothing reads a busy log unless a replica lags or restarts.
	directFileDivisor = 16
)

// logFile is an open file of the log. It is immutable once it is in Log.files, except that replaceFileLocked changes
// handle while it holds syncMutex, handleMutex and readMutex.
type logFile struct {
	handle vfs.File
	// inode is getInode of handle, and changes with it.
	inode atomic.Uint64
	// appender, unless nil, writes the frames. syncMutex guards it.
	appender *directio.Appender
	// indexBuilder is set for a file that bypasses the page cache, whose index would otherwise be read from the device.
	// syncMutex guards it until the next file has a durable frame, and then maintenanceMutex.
	indexBuilder *indexBuilder
	lineage      uint64 // random; chosen when the log is created
	number       uint64
	salt         uint64
	// capacity is the offset at which the file should be sealed.
	capacity int64
	// startPosition is the log position of the first frame. Positions count the
	// frame bytes since the oldest file at Open, and are never stored.
	startPosition int64
	// isRetired, after damage or for erasure, ends the file at its next frame and keeps it from being recycled.
	// Log.mutex and maintenanceMutex guard it.
	isRetired bool
}

func (file *logFile) getOffset(position int64) int64 {
	return position - file.startPosition + fileHeaderBytes
}

func (log *Log) getPath(number uint64, suffix string) string {
	return log.config.FS.PathJoin(log.config.Directory, fmt.Sprintf("%016x%s", number, suffix))
}

func generateRandomUint64() uint64 {
	var buffer [8]byte
	rand.Read(buffer[:])
	return getField(buffer[:], 0)
}

// createFile durably turns the free file at freePath, which it creates if
// necessary, into an empty log file.
func (log *Log) createFile(freePath string, lineage, number uint64, capacity int64) (_ *logFile, err error) {
	handle, err := log.config.FS.OpenReadWrite(freePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file := &logFile{handle: handle, lineage: lineage, number: number, salt: generateRandomUint64(), capacity: capacity}
	defer func() {
		if err != nil {
			err = errors.Join(err, file.close())
		}
	}()
	info, err := handle.Stat()
	if err != nil {
		return nil, err
	}
	size := info.Size()
	if capacity <= maxPrewriteBytes {
		zeros := make([]byte, 64<<10)
		for size < capacity {
			count, err := handle.WriteAt(zeros[:min(int64(len(zeros)), capacity-size)], size)
			if err != nil {
				return nil, err
			}
			size += int64(count)
		}
	}
	header := make([]byte, fileHeaderBytes)
	putFields(header, fileMagic, formatVersion, lineage, number, file.salt, uint64(capacity))
	putTrailingChecksum(header)
	if err := writeDurably(handle, header, 0); err != nil {
		return nil, err
	}
	if capacity > log.config.MaxFileBytes/directFileDivisor {
		directHandle, err := log.config.FS.OpenReadWrite(freePath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		file.appender, file.indexBuilder = directio.NewAppender(directHandle, header), new(indexBuilder)
	}
	if err := log.config.FS.Rename(freePath, log.getPath(number, logSuffix)); err != nil {
		return nil, err
	}
	file.inode.Store(getInode(handle))
	return file, fsync.SyncDirectory(log.config.FS, log.config.Directory)
}

// appendDurably writes a frame at the end of the file's frames, which is at offset.
func (file *logFile) appendDurably(frame []byte, offset int64, buffer *directio.Buffer) error {
	if file.appender == nil {
		return writeDurably(file.handle, frame, offset)
	}
	invariants.Assertf(file.appender.GetEndOffset() == offset, "a frame does not follow its predecessor")
	if err := file.appender.Append(frame, buffer); err != nil {
		return err
	}
	return file.appender.SyncData()
}

// closeAppender leaves any further frames to handle.
func (file *logFile) closeAppender() error {
	appender := file.appender
	if appender == nil {
		return nil
	}
	file.appender = nil
	return appender.Close()
}

func (file *logFile) close() error { return errors.Join(file.closeAppender(), file.handle.Close()) }

// decodeHeader fills in the file's identity from the start of data.
func (file *logFile) decodeHeader(data []byte) error {
	if len(data) < fileHeaderBytes || !hasTrailingChecksum(data[:fileHeaderBytes]) || getField(data, 0) != fileMagic {
		return fmt.Errorf("%w: invalid file header", ErrDamaged)
	}
	if version := getField(data, 1); version != formatVersion {
		return fmt.Errorf("%w: expected %d, actual %d", ErrUnsupportedVersion, formatVersion, version)
	}
	if number := getField(data, 3); number != file.number {
		return fmt.Errorf("%w: expected file number %d, actual %d", ErrDamaged, file.number, number)
	}
	file.lineage, file.salt, file.capacity = getField(data, 2), getField(data, 4), int64(getField(data, 5))
	return nil
}

func findFile(files []*logFile, position int64) *logFile {
	return files[sort.Search(len(files), func(i int) bool { return files[i].startPosition > position })-1]
}

func readEntryData(files []*logFile, location entryLocation) ([]byte, error) {
	if location.length == 0 {
		return nil, nil
	}
	file := findFile(files, location.position)
	offset := file.getOffset(location.position)
	data := make([]byte, location.length)
	if _, err := file.handle.ReadAt(data, offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read log file %d at offset %d: %w", file.number, offset, classifyReadError(err))
	}
	if actual := computeDataChecksum(data); actual != location.checksum {
		return nil, fmt.Errorf("%w: file %d, offset %d: expected checksum %08x, actual %08x",
			ErrDamaged, file.number, offset, location.checksum, actual)
	}
	return data, nil
}

func writeDurably(handle vfs.File, data []byte, offset int64) error {
	if _, err := handle.WriteAt(data, offset); err != nil {
		return err
	}
	return handle.SyncData()
}
