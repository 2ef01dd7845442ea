package segment

import (
	"container/list"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/diskerror"
	"github.com/fourwinds-freight/rootdiff/internal/base/symbolcode"
)

const (
	copyBatchBytes = 256 << 10
	// A virtual disk reads prefetchChunkBytes in about twice the time of one block.
	prefetchChunkBytes = 128 << 10
)

// FileCache bounds the file descriptors and block tables of a set of Files. It evicts by the
// second-chance algorithm. Lock order: File.mutex, then FileCache.mutex.
type FileCache struct {
	fs            vfs.FS
	maxOpenFiles  int
	maxTableBytes int64
	bytesRead     atomic.Uint64
	lastFileID    atomic.Uint64

	mutex        sync.Mutex
	openFiles    list.List // of *File
	tableBytes   int64
	symbolTables map[string]*symbolcode.Table // by encoding
}

// NewFileCache returns a cache whose limits are exceeded only by files that are being read.
func NewFileCache(fs vfs.FS, maxOpenFiles int, maxTableBytes int64) *FileCache {
	return &FileCache{fs: fs, maxOpenFiles: maxOpenFiles, maxTableBytes: maxTableBytes}
}

// GetUsage returns the number of open files and the total of block bytes read.
func (c *FileCache) GetUsage() (openFileCount int, bytesRead uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.openFiles.Len(), c.bytesRead.Load()
}

// NewFile returns a File that opens path on demand. Reads return ErrCorrupt unless the file has expectedMetadata.
func (c *FileCache) NewFile(path string, expectedMetadata []byte) *File {
	return &File{cache: c, id: c.lastFileID.Add(1), path: path, metadataChecksum: crc32.Checksum(expectedMetadata, castagnoli)}
}

// insert registers file, whose mutex the caller holds, and evicts other files beyond the limits.
func (c *FileCache) insert(file *File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file.element = c.openFiles.PushBack(file)
	c.tableBytes += file.table.getMemoryBytes()
	for attempts := 2 * c.openFiles.Len(); attempts > 0 && (c.openFiles.Len() > c.maxOpenFiles || c.tableBytes > c.maxTableBytes); attempts-- {
		candidate := c.openFiles.Front().Value.(*File)
		if candidate.isReferenced.Swap(false) || !candidate.mutex.TryLock() {
			c.openFiles.MoveToBack(candidate.element)
			continue
		}
		c.evict(candidate)
		candidate.mutex.Unlock()
	}
}

// evict closes the descriptor of file. The caller holds both mutexes.
func (c *FileCache) evict(file *File) {
	c.openFiles.Remove(file.element)
	c.tableBytes -= file.table.getMemoryBytes()
	_ = file.handle.Close() // read-only
	file.handle, file.table, file.element = nil, blockTable{}, nil
}

// File is a finished file. It is safe for concurrent use.
type File struct {
	cache            *FileCache
	id               uint64
	path             string
	metadataChecksum uint32
	isReferenced     atomic.Bool
	symbolTable      atomic.Pointer[symbolcode.Table] // nil before its first use

	mutex    sync.RWMutex // held for reading during each read of handle
	handle   vfs.File     // nil while evicted
	table    blockTable
	element  *list.Element
	isClosed bool
	// chunkReadCounts has a counter for each prefetchChunkBytes of a file without streams. It outlives evictions.
	chunkReadCounts []atomic.Int32
}

// GetID returns a number that no other File of the cache has. Unlike an address, it is the same in each run of a simulation.
func (f *File) GetID() uint64 { return f.id }

// GetPath returns the path that was passed to NewFile.
func (f *File) GetPath() string { return f.path }

// GetMetadataChecksum returns the CRC-32C of the metadata that was passed to NewFile.
func (f *File) GetMetadataChecksum() uint32 { return f.metadataChecksum }

// Close waits for running reads and releases the descriptor. Later reads return ErrClosed.
func (f *File) Close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
	if f.handle != nil {
		f.cache.mutex.Lock()
		defer f.cache.mutex.Unlock()
		f.cache.evict(f)
	}
}

// acquire opens the file if necessary. On success it returns with mutex held for reading.
func (f *File) acquire() error {
	for {
		if !f.isReferenced.Load() {
			f.isReferenced.Store(true)
		}
		f.mutex.RLock()
		if f.handle != nil {
			return nil
		}
		f.mutex.RUnlock()
		if err := f.open(); err != nil {
			return err
		}
	}
}

func (f *File) open() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return ErrClosed
	}
	if f.handle != nil {
		return nil
	}
	handle, footer, err := f.openExpectedFooter()
	if err != nil {
		return err
	}
	_, f.table, err = footer.readTable(handle)
	if err != nil {
		return errors.Join(err, handle.Close())
	}
	if footer.version == streamFormatVersion {
		// The kernel's read-ahead would read the extents of the other streams too.
		vfs.RandomReadsOption.Apply(handle)
		f.table.prefetchedAt = make([]atomic.Int64, len(f.table.byNumber))
	} else if f.chunkReadCounts == nil {
		f.chunkReadCounts = make([]atomic.Int32, footer.fileBytes/prefetchChunkBytes+1)
	}
	f.handle = handle
	f.cache.insert(f)
	return nil
}

func (f *File) openExpectedFooter() (vfs.File, footer, error) {
	handle, result, err := openFooter(f.cache.fs, f.path)
	if err != nil {
		return nil, footer{}, err
	}
	if actual := crc32.Checksum(result.metadata, castagnoli); actual != f.metadataChecksum {
		err := fmt.Errorf("%w: metadata of another file: expected checksum %#x, actual %#x", ErrCorrupt, f.metadataChecksum, actual)
		return nil, footer{}, errors.Join(err, handle.Close())
	}
	return handle, result, nil
}

// VerifyFooter checks the trailer and metadata without adding the file to the cache. After Close it returns nil.
func (f *File) VerifyFooter() error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.isClosed {
		return nil
	}
	handle, _, err := f.openExpectedFooter()
	if err != nil {
		return fmt.Errorf("verify %s: %w", f.path, err)
	}
	return handle.Close()
}

// prefetchChunk has the kernel read the chunk around offset, once per chunk, so a file that does not
// stay in the page cache is read at most once more. The caller holds mutex for reading.
func (f *File) prefetchChunk(offset int64, readCount int) {
	index := offset / prefetchChunkBytes
	if count := &f.chunkReadCounts[index]; count.Load() >= 0 && int(count.Add(1)) >= readCount {
		count.Store(math.MinInt32)
		_ = f.handle.Prefetch(index*prefetchChunkBytes, prefetchChunkBytes) // The read reports any error.
	}
}

// PrefetchAt has the kernel start to read the two blocks from address on, in a file without streams.
func (f *File) PrefetchAt(address uint64) { f.prefetchBlocks(address/BlockBytes, 2) }

// prefetchBlocks stops at the end of an extent, and returns the number of blocks. It ignores errors, which their read reports.
func (f *File) prefetchBlocks(number uint64, maxCount int) int {
	if f.acquire() != nil {
		return 0
	}
	defer f.mutex.RUnlock()
	first, extentEnd := f.table.findBlocks(number)
	count := min(maxCount, extentEnd-first)
	if count > 0 {
		start := f.table.getOffset(first)
		_ = f.handle.Prefetch(start, f.table.getOffset(first+count)-start)
	}
	return count
}

// readStoredBlock reads the stored form of one block into buffer.
func (f *File) readStoredBlock(number uint64, buffer *[maxStoredBlockBytes]byte, prefetchReadCount int) ([]byte, error) {
	if err := f.acquire(); err != nil {
		return nil, err
	}
	defer f.mutex.RUnlock()
	index, extentEnd := f.table.findBlocks(number)
	if index == extentEnd || f.table.getLength(index) > len(buffer) {
		return nil, fmt.Errorf("%w: block %#x is not stored", ErrCorrupt, number)
	}
	if prefetchReadCount > 0 && f.chunkReadCounts != nil {
		f.prefetchChunk(f.table.getOffset(index), prefetchReadCount)
	}
	stored := buffer[:f.table.getLength(index)]
	f.cache.bytesRead.Add(uint64(len(stored)))
	return stored, readExactly(f.handle, stored, f.table.getOffset(index))
}

func readExactly(handle vfs.File, destination []byte, offset int64) error {
	count, err := handle.ReadAt(destination, offset)
	if count == len(destination) {
		return nil
	}
	if err == nil || errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: expected %d bytes at offset %d, actual %d", ErrCorrupt, len(destination), offset, count)
	}
	return classifyReadError(err)
}

// classifyReadError makes the errors with which a disk or a filesystem reports lost data match ErrCorrupt.
func classifyReadError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || diskerror.IsDataLoss(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// footer is the verified metadata and trailer of a file.
type footer struct {
	encoded, metadata      []byte
	fileBytes, tableBytes  int64
	tableChecksum, version uint32
}

func openFooter(filesystem vfs.FS, path string) (vfs.File, footer, error) {
	handle, err := filesystem.Open(path)
	if err != nil {
		return nil, footer{}, classifyReadError(err)
	}
	result, err := readFooter(handle)
	if err != nil {
		return nil, footer{}, errors.Join(err, handle.Close())
	}
	return handle, result, nil
}

func readFooter(handle vfs.File) (footer, error) {
	info, err := handle.Stat()
	if err != nil {
		return footer{}, classifyReadError(err)
	}
	fileBytes := info.Size()
	if fileBytes < trailerBytes {
		return footer{}, fmt.Errorf("%w: expected at least %d bytes, actual %d", ErrCorrupt, trailerBytes, fileBytes)
	}
	var trailer [trailerBytes]byte
	if err := readExactly(handle, trailer[:], fileBytes-trailerBytes); err != nil {
		return footer{}, err
	}
	getField := func(index int) uint32 { return binary.LittleEndian.Uint32(trailer[4*index:]) }
	tableBytes, metadataBytes := int64(getField(0)), int64(getField(2))
	if getField(4) != magic || tableBytes+metadataBytes+trailerBytes > fileBytes {
		return footer{}, fmt.Errorf("%w: invalid trailer %x", ErrCorrupt, trailer)
	}
	encoded := make([]byte, metadataBytes+trailerBytes)
	if err := readExactly(handle, encoded, fileBytes-int64(len(encoded))); err != nil {
		return footer{}, err
	}
	if actual := crc32.Checksum(encoded[:len(encoded)-4], castagnoli); actual != getField(5) {
		return footer{}, fmt.Errorf("%w: trailer: expected checksum %#x, actual %#x", ErrCorrupt, getField(5), actual)
	}
	if version := getField(3); version != addressFormatVersion && version != streamFormatVersion {
		return footer{}, fmt.Errorf("%w: expected a file version up to %d, actual %d", ErrUnsupportedVersion, streamFormatVersion, version)
	}
	return footer{encoded, encoded[:metadataBytes], fileBytes, tableBytes, getField(1), getField(3)}, nil
}

func (f *footer) readTable(handle vfs.File) (encoded []byte, table blockTable, err error) {
	encoded = make([]byte, f.tableBytes)
	offset := f.fileBytes - int64(len(f.encoded)) - f.tableBytes
	if err := readExactly(handle, encoded, offset); err != nil {
		return nil, table, err
	}
	if actual := crc32.Checksum(encoded, castagnoli); actual != f.tableChecksum {
		return nil, table, fmt.Errorf("%w: block table: expected checksum %#x, actual %#x", ErrCorrupt, f.tableChecksum, actual)
	}
	table, err = decodeBlockTable(encoded, offset)
	return encoded, table, err
}

// ReadMetadata returns the metadata that was passed to Writer.Finish, and the size of the file.
func ReadMetadata(filesystem vfs.FS, path string) (metadata []byte, fileBytes int64, err error) {
	handle, footer, err := openFooter(filesystem, path)
	if err != nil {
		return nil, 0, fmt.Errorf("read %s: %w", path, err)
	}
	return footer.metadata, footer.fileBytes, handle.Close()
}

// CopyVerified copies the file at path, which must have expectedBytes bytes, to destination. It
// writes no byte whose checksum it has not verified.
func CopyVerified(destination io.Writer, filesystem vfs.FS, path string, expectedBytes int64) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("copy %s: %w", path, err)
		}
	}()
	handle, footer, err := openFooter(filesystem, path)
	if err != nil {
		return err
	}
	defer handle.Close()
	if footer.fileBytes != expectedBytes {
		return fmt.Errorf("%w: expected %d bytes, actual %d", ErrCorrupt, expectedBytes, footer.fileBytes)
	}
	encodedTable, table, err := footer.readTable(handle)
	if err != nil {
		return err
	}
	buffer := make([]byte, min(copyBatchBytes, footer.fileBytes))
	for first := 0; first < table.getBlockCount(); {
		start, end := table.offsets[first], first+1
		for end < table.getBlockCount() && table.offsets[end+1]-start <= copyBatchBytes {
			end++
		}
		batch := buffer[:table.offsets[end]-start]
		if err := readExactly(handle, batch, table.getOffset(first)); err != nil {
			return err
		}
		for ; first < end; first++ {
			if err := verifyBlock(table.getNumber(first), batch[table.offsets[first]-start:table.offsets[first+1]-start]); err != nil {
				return err
			}
		}
		if _, err := destination.Write(batch); err != nil {
			return err
		}
	}
	_, err = destination.Write(append(encodedTable, footer.encoded...))
	return err
}
