package idempotency

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// Selection describes the records of one block in terms that do not depend on a replica's division into runs. All
// bounds are inclusive. Its fields are exported for encoding/binary.
type Selection struct {
	FirstPrefix, LastPrefix uint64
	OldestMs, NewestMs      uint64
}

func (s Selection) containsRecord(key *Fingerprint, record *Record) bool {
	return s.FirstPrefix <= key.getPrefix() && key.getPrefix() <= s.LastPrefix && s.OldestMs <= record.ClockMs && record.ClockMs <= s.NewestMs
}

// getLastPrefix returns the highest prefix that scalePrefix maps to blockIndex or below.
func (r *run) getLastPrefix(blockIndex uint64) uint64 {
	prefix, _ := bits.Div64(blockIndex, math.MaxUint64, r.getBlockCount())
	return prefix
}

// ReadSelection returns every selected record of a decoded state, in the encoding of AppendRecords. It reads only
// the blocks that may hold them, so it succeeds in spite of damage elsewhere.
func (t *Table) ReadSelection(filesystem vfs.FS, shardPath string, selection Selection) ([]byte, error) {
	if selection.OldestMs < t.expiredBeforeMs {
		return nil, fmt.Errorf("expected a selection from %d ms on, actual %d ms: older idempotency keys have expired", t.expiredBeforeMs, selection.OldestMs)
	}
	var selected Table
	addRecord := func(key *Fingerprint, record Record) {
		if selection.containsRecord(key, &record) {
			selected.Insert(*key, record)
		}
	}
	for _, source := range t.runs {
		if source.newestMs < selection.OldestMs || source.oldestMs > selection.NewestMs {
			continue
		}
		firstIndex, _ := bits.Mul64(selection.FirstPrefix, source.getBlockCount())
		lastIndex, _ := bits.Mul64(selection.LastPrefix, source.getBlockCount())
		for blockIndex := firstIndex; blockIndex <= lastIndex; blockIndex++ {
			entries, err := newDirectory(filesystem, shardPath).readBlock(source, blockIndex)
			if err != nil {
				return nil, err
			}
			for ; len(entries) > 0; entries = entries[getEntryBytes(entries):] {
				decoder := wire.NewDecoder(entries[entryHeaderBytes:])
				addRecord(getEntryKey(entries), readRecord(&decoder))
			}
		}
	}
	for key, record := range t.memtable {
		addRecord(&key, record)
	}
	return selected.AppendRecords(nil), nil
}

func (d directory) readBlock(source *run, blockIndex uint64) ([]byte, error) {
	file, err := d.openFile(source)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	entries, err := source.readBlock(file, blockIndex, nil)
	if errors.Is(err, segment.ErrCorrupt) {
		copied, copyErr := source.readBlock(io.NewSectionReader(file, source.getCopyOffset(), int64(source.getFileBytes())), blockIndex, nil)
		if copyErr == nil {
			return copied, nil
		}
	}
	return entries, err
}

// RewriteDamagedRuns replaces each damaged run of a state that was decoded at position by a new file, which takes
// effect once the state is stored again. fetch returns the result of another replica's ReadSelection.
func (t *Table) RewriteDamagedRuns(filesystem vfs.FS, shardPath string, position wire.Position, fetch func(Selection) ([]byte, error)) (isChanged bool, _ error) {
	d := newDirectory(filesystem, shardPath)
	for index, file := range t.ListRunFiles() {
		err := file.Verify(filesystem, shardPath, io.Discard)
		if errors.Is(err, segment.ErrCorrupt) {
			damaged, output := t.runs[index], *t.runs[index]
			output.number, output.blockBytes = t.findHighestNumber()+1, 0
			var blockIndex uint64
			reader := &runReader{readEntries: func() (entries []byte, err error) {
				for ; len(entries) == 0 && err == nil && blockIndex < damaged.getBlockCount(); blockIndex++ {
					entries, err = d.readBlock(damaged, blockIndex)
					if errors.Is(err, segment.ErrCorrupt) {
						entries, err = t.fetchBlock(damaged, blockIndex, position, fetch)
					}
				}
				return entries, err
			}}
			err = d.createFile(output.number, func(writer *bufio.Writer) error { return mergeEntries(writer, &output, []*runReader{reader}) })
			t.runs[index], isChanged = &output, true
		}
		if err != nil {
			return false, err
		}
	}
	return isChanged, nil
}

// fetchBlock omits the records past position, which later entries of the same millisecond have inserted. Such an
// entry's record at position is harmless: its transaction changed nothing, so skipping it gives the same result.
func (t *Table) fetchBlock(damaged *run, blockIndex uint64, position wire.Position, fetch func(Selection) ([]byte, error)) ([]byte, error) {
	selection := Selection{LastPrefix: damaged.getLastPrefix(blockIndex), OldestMs: max(damaged.oldestMs, t.expiredBeforeMs), NewestMs: damaged.newestMs}
	if blockIndex > 0 {
		selection.FirstPrefix = damaged.getLastPrefix(blockIndex-1) + 1
	}
	if selection.OldestMs > selection.NewestMs {
		return nil, nil
	}
	data, err := fetch(selection)
	if err != nil {
		return nil, fmt.Errorf("block %d of idempotency run %d: %w", blockIndex, damaged.number, err)
	}
	var fetched Table
	decoder := wire.NewDecoder(data)
	fetched.DecodeRecords(&decoder)
	for key, record := range fetched.memtable {
		if record.Position.Compare(position) > 0 {
			delete(fetched.memtable, key)
		}
	}
	return newMemtableReader(fetched.memtable).entries, decoder.Err()
}
