package idempotency

import (
	"errors"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// mergeRecordCount is the memtable size that starts a merge.
var mergeRecordCount = failpoint.SelectLimit(4096, 8)

const (
	// maxMemtableRecordCount is the size at which Maintain waits for a running merge.
	maxMemtableRecordCount = 1 << 17
	// minMergeRecordCount is the memtable size that starts a merge beyond Environment.MaxMemtableBytes.
	minMergeRecordCount = 512
	// memtableRecordBytes is the mean memory of a map entry, including unused slots.
	memtableRecordBytes = 128
	// A merge takes no further run beyond these. They bound its duration, and how long a run outlives its oldest record.
	maxRunRecordCount = 1 << 22
	maxRunSpanMs      = 3 * 60_000
)

// Environment is shared by the Tables of a node.
type Environment struct {
	FS vfs.FS
	// MaxIndexBytes bounds the memory of all filters and block offsets, which take 1.6 bytes per key.
	MaxIndexBytes int64
	// MaxMemtableBytes is the memory of all memtables beyond which smaller ones are merged. 0 means no limit.
	MaxMemtableBytes int64
	// StoresRunsTwice suits a node whose shards have no other replica from which a damaged block could be fetched.
	StoresRunsTwice bool
	// IsDiskLow may be nil. While it returns true, Open adds no second copy, because reads would wait for that space.
	IsDiskLow func() bool

	indexBytes, memtableBytes atomic.Int64
}

// GetIndexBytes returns the memory that is charged to MaxIndexBytes.
func (e *Environment) GetIndexBytes() int64 { return e.indexBytes.Load() }

// Table maps the idempotency keys of a shard to their Records. Unless a method says otherwise, it is not
// safe for concurrent use. Before Open it supports no operation on runs.
type Table struct {
	memtable map[Fingerprint]Record
	// runs is ordered by age, oldest first.
	runs []*run
	// expiredBeforeMs hides the records that are older.
	expiredBeforeMs uint64

	environment *Environment
	directory   directory
	lastNumber  uint64
	// merge is nil unless one has started and is not installed.
	merge *merge
	// droppedNumbers are the runs that have left runs since the last call of PrepareFlush.
	droppedNumbers []uint64
	garbage        garbage
	blockBuffer    []byte
	// chargedBytes is this Table's part of environment.memtableBytes.
	chargedBytes int64
}

// merge writes a sealed memtable and the last inputCount runs to output, in the background.
type merge struct {
	sealed     map[Fingerprint]Record
	inputCount int
	output     *run
	done       chan error
}

// Open connects a decoded Table to its files in the shard directory at shardPath.
func (t *Table) Open(environment *Environment, shardPath string) error {
	t.environment, t.directory = environment, newDirectory(environment.FS, shardPath)
	t.lastNumber = t.findHighestNumber()
	if err := t.directory.keepOnly(t.runs); err != nil {
		return err
	}
	// An imported or rewritten run has no copy yet. A damaged one may expire before any write needs it.
	for _, existing := range t.runs {
		if environment.IsDiskLow != nil && environment.IsDiskLow() {
			break
		}
		if err := t.appendCopy(existing); err != nil && !errors.Is(err, segment.ErrCorrupt) {
			return err
		}
	}
	return nil
}

func (t *Table) findHighestNumber() (number uint64) {
	for _, existing := range t.runs {
		number = max(number, existing.number)
	}
	return number
}

// Close waits for a running merge, and leaves the directory alone from then on.
func (t *Table) Close() {
	if t.merge != nil {
		_ = t.installMerge() // No state names the output.
	}
	t.dropRuns(0, len(t.runs))
	t.chargeMemtable(0)
	t.garbage.mutex.Lock()
	defer t.garbage.mutex.Unlock()
	t.garbage.isClosed = true
}

// GetMemtableCount returns the number of records that no merge has taken. Without Maintain that is all.
func (t *Table) GetMemtableCount() int { return len(t.memtable) }

// Find returns the unexpired record of key.
func (t *Table) Find(key Fingerprint) (record Record, found bool, err error) {
	record, found = t.memtable[key]
	if !found && t.merge != nil {
		record, found = t.merge.sealed[key]
	}
	if found && record.ClockMs >= t.expiredBeforeMs {
		return record, true, nil
	}
	for _, candidate := range t.runs {
		if candidate.mayContain(&key) {
			record, found, err = t.findInRun(candidate, &key)
			if found || err != nil {
				return record, found, err
			}
		}
	}
	return Record{}, false, nil
}

func (t *Table) findInRun(candidate *run, key *Fingerprint) (record Record, found bool, err error) {
	file, err := t.directory.openFile(candidate)
	if err != nil {
		return record, false, err
	}
	defer file.Close()
	if candidate.index == nil {
		if err := t.loadIndex(candidate, file); err != nil {
			return record, false, err
		}
	}
	t.blockBuffer, err = candidate.readBlock(file, scalePrefix(key, candidate.getBlockCount()), t.blockBuffer)
	if err != nil {
		return record, false, err
	}
	record, found = findEntry(t.blockBuffer, key, t.expiredBeforeMs)
	return record, found, nil
}

// loadIndex does nothing if the index would exceed the budget.
func (t *Table) loadIndex(target *run, file vfs.File) (err error) {
	size := int64(target.getIndexBytes())
	if t.environment.indexBytes.Add(size) <= t.environment.MaxIndexBytes {
		var index []byte
		index, err = target.readIndex(file)
		if err == nil {
			target.index = index
			return nil
		}
	}
	t.environment.indexBytes.Add(-size)
	return err
}

// Insert adds the record of a key that Find did not find.
func (t *Table) Insert(key Fingerprint, record Record) {
	if t.memtable == nil {
		t.memtable = map[Fingerprint]Record{}
	}
	t.memtable[key] = record
}

// Expire forgets the records whose ClockMs is below beforeMs.
func (t *Table) Expire(beforeMs uint64) {
	t.expiredBeforeMs = max(t.expiredBeforeMs, beforeMs)
	maps.DeleteFunc(t.memtable, func(_ Fingerprint, record Record) bool { return record.ClockMs < beforeMs })
	if len(t.memtable) == 0 {
		t.memtable = nil
	}
}

// Maintain installs a finished merge, drops expired runs, and starts a merge if one is due. It reports
// whether the last run has just expired, after which only a flush deletes the files.
func (t *Table) Maintain() (isFlushDue bool, err error) {
	if t.merge != nil {
		if len(t.merge.done) == 0 && len(t.memtable) < maxMemtableRecordCount {
			return false, nil
		}
		if err := t.installMerge(); err != nil {
			return false, err
		}
	}
	for len(t.runs) > 0 && t.runs[0].newestMs < t.expiredBeforeMs {
		t.dropRuns(0, 1)
		isFlushDue = len(t.runs) == 0
	}
	isOverBudget := t.chargeMemtable(len(t.memtable))
	if len(t.memtable) >= mergeRecordCount || isOverBudget && len(t.memtable) >= minMergeRecordCount {
		t.startMerge()
		t.chargeMemtable(0)
	}
	return isFlushDue, nil
}

// chargeMemtable sets chargedBytes for recordCount records. It reports whether they changed while the budget is exceeded.
func (t *Table) chargeMemtable(recordCount int) (isOverBudget bool) {
	addedBytes := int64(recordCount)*memtableRecordBytes - t.chargedBytes
	if addedBytes == 0 {
		return false
	}
	t.chargedBytes += addedBytes
	return t.environment.memtableBytes.Add(addedBytes) > t.environment.MaxMemtableBytes && t.environment.MaxMemtableBytes > 0
}

// startMerge takes along each recent run that is not much larger than the output so far. A record is
// thus rewritten a logarithmic number of times, and a lookup tests a logarithmic number of recent runs.
func (t *Table) startMerge() {
	t.lastNumber++
	output := &run{number: t.lastNumber, recordCount: uint64(len(t.memtable)), oldestMs: math.MaxUint64}
	for _, record := range t.memtable {
		output.oldestMs, output.newestMs = min(output.oldestMs, record.ClockMs), max(output.newestMs, record.ClockMs)
	}
	started := &merge{sealed: t.memtable, output: output, done: make(chan error, 1)}
	for _, input := range slices.Backward(t.runs) {
		if 2*input.recordCount > 3*output.recordCount || input.recordCount+output.recordCount > maxRunRecordCount || output.newestMs > input.oldestMs+maxRunSpanMs {
			break
		}
		output.recordCount, output.oldestMs = output.recordCount+input.recordCount, input.oldestMs
		started.inputCount++
	}
	inputs := slices.Clone(t.runs[len(t.runs)-started.inputCount:])
	t.memtable, t.merge = nil, started
	go func() {
		err := t.directory.writeRun(output, started.sealed, inputs)
		if err == nil {
			err = t.appendCopy(output)
		}
		started.done <- err
	}()
}

// installMerge waits for the merge. After a failure the Table is unusable.
func (t *Table) installMerge() error {
	finished := t.merge
	t.merge = nil
	if err := <-finished.done; err != nil {
		return err
	}
	t.dropRuns(len(t.runs)-finished.inputCount, len(t.runs))
	t.runs = append(t.runs, finished.output)
	return nil
}

func (t *Table) dropRuns(start, end int) {
	for _, dropped := range t.runs[start:end] {
		t.environment.indexBytes.Add(-int64(len(dropped.index)))
		t.droppedNumbers = append(t.droppedNumbers, dropped.number)
	}
	t.runs = slices.Delete(t.runs, start, end)
}

// PrepareFlush is called when the state is encoded for a flush. onDurable, which any goroutine may call
// once that state is durable, deletes the files that it no longer names.
func (t *Table) PrepareFlush() (onDurable func()) {
	numbers := t.droppedNumbers
	t.droppedNumbers = nil
	return func() { t.collectGarbage(0, numbers) }
}

// AppendRecords appends the records that are in no run. That is all of a version 1 shard state's.
func (t *Table) AppendRecords(buffer []byte) []byte {
	tables := []map[Fingerprint]Record{t.memtable}
	if t.merge != nil {
		// DecodeRecords lets a key's later record replace an expired one.
		tables = []map[Fingerprint]Record{t.merge.sealed, t.memtable}
	}
	recordCount := 0
	for _, table := range tables {
		recordCount += len(table)
	}
	buffer = wire.AppendUvarints(slices.Grow(buffer, 48*recordCount), uint64(recordCount))
	for _, table := range tables {
		for key, record := range table {
			buffer = appendRecord(append(buffer, key[:]...), &record)
		}
	}
	return buffer
}

// DecodeRecords is the inverse of AppendRecords.
func (t *Table) DecodeRecords(decoder *wire.Decoder) {
	for count := decoder.ReadUvarint(); count > 0 && decoder.Err() == nil; count-- {
		t.Insert(readFingerprint(decoder), readRecord(decoder))
	}
}

// AppendRuns appends the expiry time and the descriptions of the runs.
func (t *Table) AppendRuns(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, t.expiredBeforeMs, uint64(len(t.runs)))
	for _, r := range t.runs {
		buffer = wire.AppendUvarints(buffer, r.number, r.recordCount, r.oldestMs, r.newestMs, r.blockBytes)
	}
	return buffer
}

// DecodeRuns is the inverse of AppendRuns.
func (t *Table) DecodeRuns(decoder *wire.Decoder) {
	t.expiredBeforeMs = decoder.ReadUvarint()
	for count := decoder.ReadUvarint(); count > 0 && decoder.Err() == nil; count-- {
		t.runs = append(t.runs, &run{
			number: decoder.ReadUvarint(), recordCount: decoder.ReadUvarint(),
			oldestMs: decoder.ReadUvarint(), newestMs: decoder.ReadUvarint(), blockBytes: decoder.ReadUvarint(),
		})
	}
}
