//go:build unix

package history

import (
	"encoding/binary"
	"fmt"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/goheap"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

func measureProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// datasetWriter writes the records of the benchmark workloads to one store. Its values come from a list that is made in advance.
type datasetWriter struct {
	*workload
	data      *dataset.Dataset
	generator *dataset.Generator
	values    [][]byte
}

func newDatasetWriters(b *testing.B, environment *Environment, storeCount, keyCount int, zipfShare float64) (writers []*datasetWriter) {
	data, values := dataset.New(dataset.Config{Seed: 1, ShardCount: 1, DepotCount: 4}), make([][]byte, 1<<12)
	for index := range values {
		values[index] = data.AppendValue(nil, uint32(index), 1)
	}
	directory := b.TempDir()
	for index := range storeCount {
		generator := data.NewGenerators(dataset.Traffic{RecordCount: keyCount + index, ZipfShare: zipfShare, Shards: []uint32{0}}, 1)[0]
		writers = append(writers, &datasetWriter{newWorkload(b, environment, fmt.Sprint(directory, "/", index), 0), data, generator, values})
	}
	return writers
}

func (w *datasetWriter) setWrite(write *Write, operation dataset.Operation) {
	write.Key, write.IsDelete = w.data.AppendKey(write.Key[:0], operation.Number), operation.Version == 0
	write.Value = append(write.Value[:0], w.values[scatterIndex(int(operation.Number+operation.Version))>>32%uint64(len(w.values))]...)
	binary.LittleEndian.PutUint32(write.Value[8:], operation.Version)
}

func (w *datasetWriter) loadRecords() {
	writes, count := make([]Write, 2000), 0
	for operation := range w.generator.ListRecords() {
		w.setWrite(&writes[count], operation)
		count = (count + 1) % len(writes)
		if count == 0 {
			w.stageWrites(writes)
			w.publish()
		}
	}
	w.stageWrites(writes[:count])
	w.publish()
}

func (w *datasetWriter) finishMerges() {
	w.flush()
	for w.store.maintenance.isRunning.Load() || w.store.hasDueWork() {
		time.Sleep(10 * time.Millisecond)
	}
}

// BenchmarkWritePath reports the CPU time of a write on one replica, with its flushes and merges. "peak" is a
// third of a node of that workload, of whose stores a third serve live diffs with old values. "sustained" has its shards at
// 750,000 writes/s with a retention and an erasure delay of 60 s, and no diffs. "aged" is a real-size shard.
// Give -benchtime a count, such as 6000000x. In a CPU profile the measured part has the label phase=write.
func BenchmarkWritePath(b *testing.B) {
	goheap.AdviseHugePages(3 << 30)
	for _, shape := range []struct {
		name                                                 string
		storeCount, keyCount, writesPerEntry, entriesPerRoot int
		zipfShare                                            float64
		mix                                                  dataset.Mix
		retentionMs                                          uint64
	}{
		{"peak", 100, 39_000, 12, 3, 0.5, dataset.Mix{Insert: 8, Delete: 4, Revert: 2, Rewrite: 1}, 0},
		{"sustained", 25, 39_000, 36, 1, 0.5, dataset.Mix{Insert: 8, Delete: 4, Revert: 2, Rewrite: 1}, 60_000},
		{"aged", 1, dataset.ShardRecordCount, 1000, 4, 0, dataset.AgingMix, 0},
	} {
		b.Run(shape.name, func(b *testing.B) {
			config := Config{MemoryBytes: defaultMemoryBytes / 3, ExtraTreeBytes: 1 << 30}
			if shape.storeCount == 1 {
				config.MemoryBytes = defaultMemoryBytes
			}
			limits := defaultPolicy
			if shape.retentionMs > 0 {
				// The shard clock runs faster than the real one. A node's budget is that of 307 stores.
				config.UnflushedBytes, limits.maintenanceInterval = defaultMemoryBytes/4*int64(shape.storeCount)/307, 100*time.Millisecond
			}
			environment, startTime := newTestEnvironment(b, config, limits), measureProcessTime(b)
			writers := newDatasetWriters(b, environment, shape.storeCount, shape.keyCount, shape.zipfShare)
			forEachWriter := func(action func(*datasetWriter)) (diskBytes int64) {
				for _, w := range writers {
					action(w)
					diskBytes += w.store.Stats().DiskBytes
				}
				return diskBytes
			}
			forEachWriter((*datasetWriter).loadRecords)
			recordCount, loadedBytes := float64(shape.storeCount*shape.keyCount), forEachWriter((*datasetWriter).finishMerges)
			loadTime, before := measureProcessTime(b), environment.Stats()

			pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("phase", "write")))
			writes, operations, writeCount := make([]Write, shape.writesPerEntry), make([]dataset.Operation, 0, 1), 0
			b.ReportAllocs()
			for ; b.Loop(); writeCount++ {
				entryCount := writeCount / len(writes)
				storeIndex := entryCount % len(writers)
				w := writers[storeIndex]
				w.setWrite(&writes[writeCount%len(writes)], w.generator.DrawWrite(&shape.mix, operations)[0])
				if writeCount%len(writes) < len(writes)-1 {
					continue
				}
				w.stageWrites(writes)
				if (entryCount/len(writers)+storeIndex+1)%shape.entriesPerRoot != 0 {
					continue
				}
				w.publish()
				if clockMs := w.store.view.Load().active.ClockMs; shape.retentionMs > 0 {
					w.store.SetHorizon(clockMs - min(clockMs, shape.retentionMs))
					if periodMs := shape.retentionMs * 4 / 5 / (ErasureLagPeriods + 1); clockMs%periodMs == 0 {
						w.store.AdvanceErasure(time.Duration(periodMs) * time.Millisecond)
					}
				} else if storeIndex%3 == 2 {
					w.sumPages(DiffRequest{From: new(w.getRoot(1)), To: w.getRoot(0), OldValues: true})
				}
			}
			forEachWriter((*datasetWriter).publish)
			diskBytes := forEachWriter((*datasetWriter).finishMerges)
			b.ReportMetric(float64((measureProcessTime(b)-loadTime).Nanoseconds())/float64(writeCount), "cpu-ns/op")
			b.ReportMetric(float64((loadTime-startTime).Nanoseconds())/recordCount, "cpu-ns/record")
			b.ReportMetric(float64(loadedBytes)/recordCount, "disk-B/record")
			b.ReportMetric(float64(diskBytes-loadedBytes)/float64(writeCount), "disk-B/op")
			b.ReportMetric(float64(environment.Stats().BytesWritten-before.BytesWritten)/float64(writeCount), "written-B/op")
		})
	}
}

func (s *Store) hasDueWork() bool {
	base, merges := s.listDueWork(s.view.Load())
	return base != nil || len(merges) > 0
}

// BenchmarkDiffsFromDifferentRoots has the shards of the workload catch-up: 390 keys, each written ten times within 20 s.
func BenchmarkDiffsFromDifferentRoots(b *testing.B) {
	const rootCount = 780
	writers := newDatasetWriters(b, newTestEnvironment(b, Config{}, defaultPolicy), 1, 390, 0)
	for len(writers) < 100 {
		writers = append(writers, newDatasetWriters(b, writers[0].store.environment, 1, 390, 0)...)
	}
	writes, operations := make([]Write, 5), make([]dataset.Operation, 0, 1)
	for _, w := range writers {
		w.loadRecords()
		for range rootCount {
			for index := range writes {
				w.setWrite(&writes[index], w.generator.DrawWrite(&dataset.Mix{}, operations)[0])
			}
			w.stageWrites(writes)
			w.publish()
			for w.store.runningFlushCount.Load() > 0 {
				time.Sleep(time.Millisecond)
			}
		}
		releaseMemtables(w.store)
	}
	var changeCount int
	var buffer []byte
	allocate := func(byteCount int) []byte {
		buffer = slices.Grow(buffer[:0], byteCount)
		return buffer
	}
	for count := 0; b.Loop(); count++ {
		w := writers[count%len(writers)]
		changeCount += w.sumPages(DiffRequest{From: new(w.getRoot(rootCount - w.random.IntN(rootCount/2))), To: w.getRoot(0), Allocate: allocate}).ChangeCount
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(changeCount), "ns/key")
}
