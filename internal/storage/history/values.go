package history

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/symbolcode"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// A batch with many values in files is read in parallel.
const (
	minReadsPerGoroutine = 256
	maxReadGoroutines    = 8
)

// valueBatch concatenates values. It reads those in segment files in locator order, so that each block
// is read once. It reads those in runs in the order of their keys, which should ascend.
type valueBatch struct {
	data      []byte
	fileReads []valueRead
	// extents has the position of each value that is read from a file. With keepsCodes, those that are stored as symbol codes stay coded.
	extents    []symbolcode.Extent
	keepsCodes bool
	// With plansReads, the values in runs wait in runReads, which refers to their keys.
	plansReads bool
	runReads   []runRead
	bytesRead  int   // by additional readers
	err        error // the first failure to read from a run
}

type valueRead struct {
	locator     tree.Locator
	extentIndex int
}

func (b *valueBatch) clearValues() {
	b.data, b.fileReads, b.extents, b.keepsCodes, b.err = b.data[:0], b.fileReads[:0], b.extents[:0], false, nil
	clear(b.runReads)
	b.runReads, b.plansReads = b.runReads[:0], false
}

func (b *valueBatch) reset() {
	b.clearValues()
	b.bytesRead = 0
}

// addWithLength adds value as wire.AppendBytes would.
func (b *valueBatch) addWithLength(r *reader, key []byte, value valueRef) {
	b.data = binary.AppendUvarint(b.data, uint64(value.size))
	b.add(r, key, value)
}

func (b *valueBatch) add(r *reader, key []byte, value valueRef) {
	offset, size := len(b.data), int(value.size)
	if size == 0 || b.err != nil {
		return
	}
	b.data = slices.Grow(b.data, size)[:offset+size]
	isInRun := r.isInRun(value)
	if !isInRun && r.copyFromMemory(value.locator, b.data[offset:]) {
		return
	}
	b.extents = append(b.extents, symbolcode.Extent{Offset: offset, Length: size})
	if !isInRun {
		b.fileReads = append(b.fileReads, valueRead{value.locator, len(b.extents) - 1})
		return
	}
	if b.plansReads {
		b.runReads = append(b.runReads, runRead{key: key, value: value, extentIndex: len(b.extents) - 1})
		return
	}
	var source segment.Location
	if source, b.err = r.locateValue(key, value); b.err == nil {
		b.err = b.readExtent(source, &b.extents[len(b.extents)-1])
	}
}

func (b *valueBatch) readExtent(source segment.Location, extent *symbolcode.Extent) (err error) {
	destination := b.data[extent.Offset:][:extent.Length]
	if !b.keepsCodes {
		return source.Read(destination)
	}
	extent.Table, extent.CodeLength, err = source.ReadCode(destination)
	return err
}

func (b *valueBatch) hasCodes() bool {
	return slices.ContainsFunc(b.extents, func(extent symbolcode.Extent) bool { return extent.Table != nil })
}

// prefetchValues starts the reads of the values in segment files, so that those that miss the page cache overlap.
func (b *valueBatch) prefetchValues(r *reader) {
	for _, read := range b.fileReads {
		r.prefetchRecord(read.locator, b.extents[read.extentIndex].Length)
	}
}

// read returns the added values, which are valid until clear.
func (b *valueBatch) read(r *reader) ([]byte, error) {
	if b.err == nil && len(b.runReads) > 0 {
		b.err = b.readPlanned(r)
	}
	if b.err != nil {
		return nil, b.err
	}
	slices.SortFunc(b.fileReads, func(a, b valueRead) int { return cmp.Compare(a.locator, b.locator) })
	partCount := min(len(b.fileReads)/minReadsPerGoroutine, maxReadGoroutines)
	if partCount <= 1 {
		return b.data, b.readPart(r, b.fileReads)
	}
	var errs [maxReadGoroutines]error
	var bytesRead [maxReadGoroutines]int
	r.store.environment.runInParallel(partCount, func(index int) {
		partReader := r.store.acquireReader(r.view)
		defer partReader.release()
		partReader.blocks.PrefetchReadCount, partReader.blocks.Shared = r.blocks.PrefetchReadCount, r.blocks.Shared
		errs[index] = b.readPart(partReader, b.fileReads[index*len(b.fileReads)/partCount:(index+1)*len(b.fileReads)/partCount])
		bytesRead[index] = partReader.blocks.BytesRead
	})
	for _, count := range bytesRead {
		b.bytesRead += count
	}
	return b.data, cmp.Or(errs[:]...)
}

func (b *valueBatch) readPart(r *reader, reads []valueRead) error {
	for _, read := range reads {
		source, err := r.locateRecord(read.locator)
		if err == nil {
			err = b.readExtent(source, &b.extents[read.extentIndex])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
