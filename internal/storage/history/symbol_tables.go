package history

import (
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/symbolcode"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// A flush codes each value with a symbol table, and merges copy those codes for as long as the table stays the same.
// A store therefore keeps its table until its values change in kind, and the stores of a node share their tables.

const (
	trainingBytes, evaluationBytes = 32 << 10, 8 << 10
	// maxSampleBytes is the part of one value that is sampled.
	maxSampleBytes = 1 << 10
	// A table fits samples whose ratio of coded to plain bytes is at most fitTolerance times that after its training.
	fitTolerance = 1.125
	// maxUsefulRatio is that above which values are left to MinLZ.
	maxUsefulRatio = 0.7
	// Training takes as long as the flush of 5 MiB. A node trains once per bytesPerTraining of values, after a burst of maxSharedTables.
	bytesPerTraining = 128 << 20
	maxSharedTables  = 8
)

// trainedTable is a symbol table and its ratio on samples like those of its training. The zero value is no table.
type trainedTable struct {
	table *symbolcode.Table
	ratio float64
}

func measureRatio(table *symbolcode.Table, samples [][]byte) float64 {
	plainBytes := 1
	for _, sample := range samples {
		plainBytes += len(sample)
	}
	return float64(segment.MeasureCodedBytes(table, samples)) / float64(plainBytes)
}

// symbolTables holds the tables that a node has trained last.
type symbolTables struct {
	mutex  sync.Mutex
	recent []trainedTable // newest first
	// debtBytes is the size of the values that must be flushed to pay for the past trainings.
	debtBytes int
}

// selectTable returns the table for valueBytes of values. drawSamples returns about byteCount of them, other ones for each phase in [0, 1).
func (t *symbolTables) selectTable(previous trainedTable, valueBytes int, drawSamples func(byteCount int, phase float64) [][]byte) trainedTable {
	samples := drawSamples(evaluationBytes, 0)
	t.mutex.Lock()
	t.debtBytes = max(t.debtBytes-valueBytes, 0)
	t.mutex.Unlock()
	if previous.table != nil && measureRatio(previous.table, samples) <= fitTolerance*previous.ratio {
		return previous
	}
	// Stores that flush together wait for one training, and then share its table.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	best, bestRatio := trainedTable{}, maxUsefulRatio
	for _, candidate := range append(slices.Clip(t.recent), previous) {
		if candidate.table == nil {
			continue
		}
		ratio := measureRatio(candidate.table, samples)
		if ratio <= fitTolerance*candidate.ratio {
			return candidate
		}
		if ratio < bestRatio {
			best, bestRatio = candidate, ratio
		}
	}
	if t.debtBytes > (maxSharedTables-1)*bytesPerTraining {
		return best
	}
	t.debtBytes += bytesPerTraining
	table := symbolcode.Train(drawSamples(trainingBytes, 0.5))
	if ratio := measureRatio(table, samples); ratio < bestRatio {
		best = trainedTable{table, ratio}
		t.recent = append([]trainedTable{best}, t.recent[:min(len(t.recent), maxSharedTables-1)]...)
	}
	return best
}

// listValues yields the key and the reference of each value that is not empty, in the order of m.records.
func (m *memtable) listValues(yield func(key []byte, value *valueRef) bool) {
	for ordinal := range m.sets {
		changes := m.getChanges(ordinal)
		for index := range changes.entries {
			if entry := &changes.entries[index]; entry.after.size > 0 && !yield(changes.getKey(entry), &entry.after) {
				return
			}
		}
	}
}

// listValueExtents is listValues with offsets and lengths.
func (m *memtable) listValueExtents(yield func(offset, length int) bool) {
	m.listValues(func(_ []byte, value *valueRef) bool {
		_, offset := splitLocator(value.locator)
		return yield(offset, int(value.size))
	})
}

// drawSamples returns the starts of one value in stride, from the one at firstIndex on. It takes one per key, so a table
// has only symbols that several keys share, and no part of a frequently written record outlasts its erasure.
func (m *memtable) drawSamples(firstIndex, stride int) (samples [][]byte) {
	isSampled, skipCount := map[string]bool{}, firstIndex
	for key, value := range m.listValues {
		if skipCount--; skipCount < 0 && !isSampled[string(key)] {
			_, offset := splitLocator(value.locator)
			sample := make([]byte, min(value.size, maxSampleBytes))
			m.records.CopyAt(sample, offset)
			samples, isSampled[string(key)], skipCount = append(samples, sample), true, stride-1
		}
	}
	return samples
}

// selectSymbolTable returns the table for the flush of a memtable, or nil. Only the running flush may call it.
func (s *Store) selectSymbolTable(table *memtable) *symbolcode.Table {
	valueBytes, sampledBytes := 0, 0
	for _, length := range table.listValueExtents {
		valueBytes, sampledBytes = valueBytes+length, sampledBytes+min(length, maxSampleBytes)
	}
	if valueBytes < s.environment.policy.minCodedBytes {
		return nil
	}
	s.symbolTable = s.environment.symbolTables.selectTable(s.symbolTable, valueBytes, func(byteCount int, phase float64) [][]byte {
		stride := max(sampledBytes/byteCount, 1)
		return table.drawSamples(int(phase*float64(stride)), stride)
	})
	return s.symbolTable.table
}

// readSymbolTable returns the table of the newest input that has one, or nil. If that is unreadable, so are its values.
func (j *mergeJob) readSymbolTable() *symbolcode.Table {
	current := j.reader.view
	var inputs []*segment.File
	for _, run := range current.runs[j.start:j.end] {
		inputs = append(inputs, run.File)
	}
	for _, file := range current.getRetainedFiles() {
		if file.End.Number <= j.last.Number {
			inputs = append(inputs, file.File)
		}
	}
	for _, input := range slices.Backward(inputs) {
		if table, _ := input.ReadSymbolTable(); table != nil {
			return table
		}
	}
	return nil
}
