package idempotency

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
)

// ioBufferBytes is also how much of a run is passed to the disk at once, so that its fsync does not delay the log's.
const ioBufferBytes = 256 << 10

// runReader reads the entries of a run, or of a sorted memtable, in order.
type runReader struct {
	// entries is the rest of the current block. After fill it is empty only at the end.
	entries []byte
	run     *run
	input   io.Reader
	// offsets is the rest of the run's block offsets.
	offsets []byte
	buffer  []byte
	// readEntries, unless it is nil, replaces input. It returns the next entries, and none at the end.
	readEntries func() ([]byte, error)
}

func newRunReader(source *run, file io.ReaderAt) (*runReader, error) {
	index, err := source.readIndex(file)
	if err != nil {
		return nil, err
	}
	input := bufio.NewReaderSize(io.NewSectionReader(file, 0, int64(source.blockBytes)), ioBufferBytes)
	return &runReader{run: source, input: input, offsets: index[:source.getFilterOffset()]}, nil
}

func newMemtableReader(records map[Fingerprint]Record) *runReader {
	type location struct {
		prefix uint64
		offset int
	}
	unsorted, locations := make([]byte, 0, 48*len(records)), make([]location, 0, len(records))
	for key, record := range records {
		locations = append(locations, location{key.getPrefix(), len(unsorted)})
		unsorted = appendEntry(unsorted, &key, &record)
	}
	slices.SortFunc(locations, func(a, b location) int { return cmp.Compare(a.prefix, b.prefix) })
	sorted := make([]byte, 0, len(unsorted))
	for _, location := range locations {
		entry := unsorted[location.offset:]
		sorted = append(sorted, entry[:getEntryBytes(entry)]...)
	}
	return &runReader{entries: sorted}
}

// fill reads blocks until there is an entry.
func (r *runReader) fill() (err error) {
	if r.readEntries != nil {
		r.entries, err = r.readEntries()
		return err
	}
	for ; len(r.entries) == 0 && len(r.offsets) > offsetBytes; r.offsets = r.offsets[offsetBytes:] {
		offset, size, err := r.run.parseExtent(r.offsets)
		if err != nil {
			return err
		}
		r.buffer = slices.Grow(r.buffer[:0], size)[:size]
		if _, err := io.ReadFull(r.input, r.buffer); err != nil {
			return classifyReadError(err)
		}
		r.entries, err = r.run.verifySection(offset, r.buffer)
		if err != nil {
			return err
		}
	}
	return nil
}

// mergeEntries writes the blocks and the index of output, and sets its blockBytes.
func mergeEntries(writer *bufio.Writer, output *run, readers []*runReader) error {
	index, blockCount := make([]byte, output.getIndexBytes()), output.getBlockCount()
	var block []byte
	var blockIndex uint64
	finishBlocks := func(nextIndex uint64) {
		for ; blockIndex < nextIndex; blockIndex++ {
			block = binary.LittleEndian.AppendUint32(block, computeChecksum(output.blockBytes, block))
			_, _ = writer.Write(block) // Flush returns the error.
			output.blockBytes, block = output.blockBytes+uint64(len(block)), block[:0]
			binary.LittleEndian.PutUint32(index[(blockIndex+1)*offsetBytes:], uint32(output.blockBytes))
		}
	}
	for {
		var first *runReader
		for _, reader := range readers {
			if len(reader.entries) == 0 {
				if err := reader.fill(); err != nil {
					return err
				}
			}
			if len(reader.entries) > 0 && (first == nil || getEntryKey(reader.entries).getPrefix() < getEntryKey(first.entries).getPrefix()) {
				first = reader
			}
		}
		if first == nil {
			break
		}
		key, size := getEntryKey(first.entries), getEntryBytes(first.entries)
		finishBlocks(scalePrefix(key, blockCount))
		output.addToFilter(index, key)
		block, first.entries = append(block, first.entries[:size]...), first.entries[size:]
	}
	finishBlocks(blockCount)
	if output.blockBytes > math.MaxUint32 {
		return fmt.Errorf("%d bytes exceed the 32-bit offsets of a run", output.blockBytes)
	}
	index = index[:len(index)-checksumBytes]
	_, _ = writer.Write(binary.LittleEndian.AppendUint32(index, computeChecksum(output.blockBytes, index)))
	return nil
}

// createFile durably adds the file of run number. A torn one is named by no state, so Open deletes it.
func (d directory) createFile(number uint64, write func(*bufio.Writer) error) error {
	if _, err := d.fs.Stat(d.path); err != nil {
		if err := fsync.CreateDirectory(d.fs, d.path); err != nil {
			return err
		}
	}
	file, err := d.fs.Create(d.getPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: ioBufferBytes})
	writer := bufio.NewWriterSize(file, ioBufferBytes)
	if err := errors.Join(write(writer), writer.Flush(), file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", d.getPath(number), err)
	}
	return fsync.SyncDirectory(d.fs, d.path)
}

// writeRun merges records and inputs into the file of output.
func (d directory) writeRun(output *run, records map[Fingerprint]Record, inputs []*run) error {
	readers := []*runReader{newMemtableReader(records)}
	for _, input := range inputs {
		file, err := d.openFile(input)
		if err != nil {
			return err
		}
		defer file.Close()
		reader, err := newRunReader(input, file)
		if err != nil {
			return err
		}
		readers = append(readers, reader)
	}
	return d.createFile(output.number, func(writer *bufio.Writer) error { return mergeEntries(writer, output, readers) })
}
