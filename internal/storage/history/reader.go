package history

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/maypok86/otter/v2"

	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// A stored node is preceded by its length.
	nodeHeaderBytes = 4
	maxNodeBytes    = 16 << 20
)

// reader reads the records of one view, on one goroutine.
type reader struct {
	store  *Store
	view   *view
	blocks segment.Reader
	buffer []byte

	runs        []*runReader // by index in view.runs
	hasUsedRuns bool
	runUsage    segment.StreamUsage
}

var readerPool = sync.Pool{New: func() any { return new(reader) }}

func (s *Store) acquireReader(current *view) *reader {
	r := readerPool.Get().(*reader)
	r.store, r.view, r.blocks.PrefetchReadCount = s, current, 0
	return r
}

func (r *reader) release() {
	r.store, r.view = nil, nil
	r.blocks.Reset()
	r.releaseRuns()
	r.runUsage = segment.StreamUsage{}
	readerPool.Put(r)
}

// releaseRuns drops the positions in all runs.
func (r *reader) releaseRuns() {
	if r.hasUsedRuns {
		for _, run := range r.runs {
			if run.file != nil {
				run.selectFile(nil, nil)
			}
		}
	}
	r.hasUsedRuns = false
}

// read runs operation on the current view. Views pin no files, so operation fails if a compaction
// deletes one that it needs; read then repeats it on the new view. Files are immutable and their
// names are not reused, so an operation that succeeds has read exactly the view that it was given.
func (s *Store) read(operation func(*reader) error) error {
	for !s.isClosed.Load() {
		current := s.view.Load()
		r := s.acquireReader(current)
		err := operation(r)
		r.release()
		if s.isClosed.Load() {
			break
		}
		if err == nil || s.view.Load().compactionCount == current.compactionCount {
			return s.maskMissingRoot(err)
		}
	}
	return ErrClosed
}

// startScan makes the kernel read ahead of r, which is about to read much of the files that it uses.
func (r *reader) startScan() { r.runUsage.IsScan, r.blocks.PrefetchReadCount = true, 1 }

// copyFromMemory fills destination if the record is in a memtable.
func (r *reader) copyFromMemory(locator tree.Locator, destination []byte) bool {
	number, offset := splitLocator(locator)
	table := r.view.getMemtable(number)
	if table == nil || offset+len(destination) > table.records.Len() {
		return false
	}
	table.records.CopyAt(destination, offset)
	return true
}

func (r *reader) readRecord(locator tree.Locator, destination []byte) error {
	if r.copyFromMemory(locator, destination) {
		return nil
	}
	source, err := r.locateRecord(locator)
	if err != nil {
		return err
	}
	return source.Read(destination)
}

// prefetchRecord has the kernel start to read a record, if it is in a file.
func (r *reader) prefetchRecord(locator tree.Locator, size int) {
	number, _ := splitLocator(locator)
	if index := r.view.findFileIndex(number); index < len(r.view.files) {
		r.blocks.Prefetch(r.view.files[index].File, uint64(locator), size)
	}
}

// locateRecord requires a record of a durable segment.
func (r *reader) locateRecord(locator tree.Locator) (segment.Location, error) {
	file, err := r.view.findRecordFile(locator)
	return r.blocks.Locate(file, uint64(locator)), err
}

func (v *view) findRecordFile(locator tree.Locator) (*segment.File, error) {
	number, _ := splitLocator(locator)
	index := v.findFileIndex(number)
	if index == len(v.files) {
		return nil, fmt.Errorf("%w: locator %#x is past the last segment %d", ErrCorrupt, locator, v.getDurableNumber())
	}
	return v.files[index].File, nil
}

// readTemporary returns a record that is valid until the next call.
func (r *reader) readTemporary(locator tree.Locator, size int) ([]byte, error) {
	r.buffer = slices.Grow(r.buffer[:0], size)[:size]
	return r.buffer, r.readRecord(locator, r.buffer)
}

// readValue returns a copy of a value after verifying its hash.
func (r *reader) readValue(key []byte, value tree.Value) ([]byte, error) {
	data := make([]byte, value.Size)
	if err := r.readStoredValue(key, makeValueRef(value), data); err != nil {
		return nil, err
	}
	if actual := tree.HashValue(data); actual != value.Hash {
		return nil, fmt.Errorf("%w: value at %#x: expected hash %s, actual %s", ErrCorrupt, value.Locator, value.Hash, actual)
	}
	return data, nil
}

// readExtent returns a copy of a section of file.
func (r *reader) readExtent(file *segmentFile, section extent) ([]byte, error) {
	data := make([]byte, section.Length)
	return data, r.blocks.ReadAt(file.File, uint64(makeLocator(file.End.Number, int(section.Offset))), data)
}

func (f *segmentFile) getSectionKey(section extent) cacheKey {
	return cacheKey{locator: makeLocator(f.End.Number, int(section.Offset))}
}

// readSection returns a section of file from the shared cache. The caller must not modify it.
func (r *reader) readSection(file *segmentFile, section extent) ([]byte, error) {
	if section.Length == 0 {
		return nil, nil
	}
	entry, err := r.readCached(file.getSectionKey(section), func() (entry cacheEntry, err error) {
		entry.section, err = r.readExtent(file, section)
		return entry, err
	})
	return entry.section, err
}

func (r *reader) readCached(key cacheKey, load func() (cacheEntry, error)) (cacheEntry, error) {
	environment := r.store.environment
	key.storeID = r.store.id
	if entry, found := environment.cache.GetIfPresent(key); found {
		environment.cacheHits.Add(1)
		return entry, nil
	}
	environment.cacheMisses.Add(1)
	entry, err := load()
	if err == nil {
		environment.cache.Set(key, entry)
	}
	return entry, err
}

// readCachedOnce is readCached for a large entry. Concurrent readers share one load, also if the cache cannot keep it.
func (r *reader) readCachedOnce(key cacheKey, load func() (cacheEntry, error)) (cacheEntry, error) {
	key.storeID = r.store.id
	return r.readCached(key, func() (cacheEntry, error) {
		return r.store.environment.cache.Get(context.Background(), key, otter.LoaderFunc[cacheKey, cacheEntry](func(context.Context, cacheKey) (cacheEntry, error) { return load() }))
	})
}

// ReadNode implements tree.NodeReader for the internal nodes of diffs. It relies on block checksums.
func (r *reader) ReadNode(ref tree.Ref) (*tree.Node, error) {
	entry, err := r.readCached(cacheKey{locator: ref.Locator}, func() (entry cacheEntry, err error) {
		entry.node, err = tree.DecodeNode(r, ref.Locator)
		return entry, classifyTreeError(err)
	})
	return entry.node, err
}

// ReadRecord implements tree.RecordReader.
func (r *reader) ReadRecord(locator tree.Locator) ([]byte, error) {
	return readNodeRecord(r.readTemporary, locator)
}

// readNodeRecord returns the record that follows the length at locator.
func readNodeRecord(read func(tree.Locator, int) ([]byte, error), locator tree.Locator) ([]byte, error) {
	header, err := read(locator, nodeHeaderBytes)
	if err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(header))
	if size == 0 || size > maxNodeBytes {
		return nil, fmt.Errorf("%w: node at %#x: invalid size %d", ErrCorrupt, locator, size)
	}
	return read(locator+nodeHeaderBytes, size)
}

// readVerifiedNode also checks the node's hash. It is used for nodes from which new data is derived.
func readVerifiedNode(records tree.RecordReader, ref tree.Ref) (*tree.Node, error) {
	node, err := tree.DecodeNode(records, ref.Locator)
	if err != nil {
		return nil, fmt.Errorf("node at %#x: %w", ref.Locator, classifyTreeError(err))
	}
	if actual := node.Hash(); actual != ref.Hash {
		return nil, fmt.Errorf("%w: node at %#x: expected hash %s, actual %s", ErrCorrupt, ref.Locator, ref.Hash, actual)
	}
	return node, nil
}
