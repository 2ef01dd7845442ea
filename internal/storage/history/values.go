package history

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fourwinds-freight/rootdiff/tree"
)

// A batch with many values in files is read in parallel.
const (
	minReadsPerGoroutine = 256
	maxReadGoroutines    = 8
)

// valueBatch concatenates values. It reads those in segment files in locator order, so that each block
// is read once. It reads those in runs at once, so the keys should ascend.
type valueBatch struct {
	data      []byte
	fileReads []valueRead
	bytesRead int   // by additional readers
	err       error // the first failure to read from a run
}

type valueRead struct {
	locator      tree.Locator
	offset, size int // in data
}

func (b *valueBatch) clearValues() { b.data, b.fileReads, b.err = b.data[:0], b.fileReads[:0], nil }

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
	if r.isInRun(value) {
		b.err = r.readStoredValue(key, value, b.data[offset:])
	} else if !r.copyFromMemory(value.locator, b.data[offset:]) {
		b.fileReads = append(b.fileReads, valueRead{value.locator, offset, size})
	}
}

// prefetchValues starts the reads of the values in segment files, so that those that miss the page cache overlap.
func (b *valueBatch) prefetchValues(r *reader) {
	for _, read := range b.fileReads {
		r.prefetchRecord(read.locator, read.size)
	}
}

// read returns the added values, which are valid until clear.
func (b *valueBatch) read(r *reader) ([]byte, error) {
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
		if err := r.readRecord(read.locator, b.data[read.offset:][:read.size]); err != nil {
			return err
		}
	}
	return nil
}
