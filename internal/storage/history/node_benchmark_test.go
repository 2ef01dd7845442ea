package history

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/goheap"
)

// BenchmarkBusyNode measures one write on a node whose 300 stores of 10,000 keys take turns: Zipf
// updates with 8% inserts and 4% deletes, and 100 writes per root. Run it with -cpu 1 to
// include the flushes. The "diffs" variant reads every third store's changes with and without old values.
// The "large" variant is a tenth of a node with ten times the keys, whose trees exceed their budget.
func BenchmarkBusyNode(b *testing.B) {
	goheap.AdviseHugePages(4 << 30)
	const sampleCount = 1 << 12
	for _, variant := range []struct {
		name                       string
		storeCount, writesPerEntry int
	}{{"entry=10", 300, 10}, {"entry=100", 300, 100}, {"diffs", 300, 20}, {"large", 30, 20}} {
		b.Run(variant.name, func(b *testing.B) {
			writesPerEntry, entriesPerRoot := variant.writesPerEntry, 100/variant.writesPerEntry
			storeCount, keyCount := variant.storeCount, 3_000_000/variant.storeCount
			environment, directory := newTestEnvironment(b, Config{MemoryBytes: defaultMemoryBytes / 300 * int64(storeCount)}, defaultPolicy), b.TempDir()
			workloads, insertCounts := make([]*workload, storeCount), make([]int, storeCount)
			for index := range workloads {
				workloads[index] = newWorkload(b, environment, fmt.Sprint(directory, "/", index), keyCount)
				workloads[index].loadKeys()
				workloads[index].flush()
			}
			var values [sampleCount][]byte
			var keyIndexes [sampleCount * 64]int32
			for index := range keyIndexes {
				keyIndexes[index] = int32(workloads[0].drawKeyIndex())
			}
			for index := range values {
				values[index] = workloads[0].appendValue(nil)
			}
			random, writes := rand.New(rand.NewPCG(3, 4)), make([]Write, writesPerEntry)
			before, writeCount := environment.Stats(), 0
			b.ReportAllocs()
			for ; b.Loop(); writeCount++ {
				entryCount, write := writeCount/writesPerEntry, &writes[writeCount%writesPerEntry]
				storeIndex, keyIndex, percent := entryCount%storeCount, int(keyIndexes[writeCount%len(keyIndexes)]), random.IntN(100)
				write.IsDelete = percent < 4
				if write.IsDelete {
					keyIndex = random.IntN(keyCount + insertCounts[storeIndex])
				} else if percent < 12 {
					keyIndex = keyCount + insertCounts[storeIndex]
					insertCounts[storeIndex]++
				}
				write.Key, write.Value = appendParcelKey(write.Key[:0], keyIndex), append(write.Value[:0], values[writeCount%sampleCount]...)
				if binary.LittleEndian.PutUint32(write.Value[9:], uint32(writeCount)); writeCount%writesPerEntry < writesPerEntry-1 {
					continue
				}
				w := workloads[storeIndex]
				w.stageWrites(writes)
				if (entryCount/storeCount+storeIndex)%entriesPerRoot != 0 {
					continue
				}
				if w.publish(); variant.name == "diffs" && storeIndex%3 == 0 {
					from := w.getRoot(1)
					w.sumPages(DiffRequest{From: &from, To: w.getRoot(0)})
					w.sumPages(DiffRequest{From: &from, To: w.getRoot(0), OldValues: true})
				}
			}
			for _, w := range workloads {
				w.publish()
				w.flush()
			}
			b.ReportMetric(float64(environment.Stats().BytesWritten-before.BytesWritten)/float64(writeCount), "disk-B/op")
		})
	}
}

// BenchmarkRandomLoad inserts 3.9 million keys in random order, with the budget of a node limited to 448 MiB.
func BenchmarkRandomLoad(b *testing.B) {
	const keyCount = 3_900_000
	goheap.AdviseHugePages(1 << 30)
	writes := make([]Write, 2000)
	for b.Loop() {
		w := newWorkload(b, newTestEnvironment(b, Config{MemoryBytes: 232 << 20}, defaultPolicy), b.TempDir(), keyCount)
		for keyIndex := range keyCount {
			write := &writes[keyIndex%len(writes)]
			write.Key, write.Value = appendParcelKey(write.Key[:0], keyIndex), w.appendValue(write.Value[:0])
			if keyIndex%len(writes) == len(writes)-1 {
				w.stageWrites(writes)
				w.publish()
			}
		}
		w.flush()
		b.ReportMetric(float64(w.store.Stats().DiskBytes)/keyCount, "disk-B/key")
		b.ReportMetric(w.longestPublish.Seconds()*1e3, "stall-ms")
	}
}

// BenchmarkOpenManyFiles opens a store with one file for every 10 seconds of a day.
func BenchmarkOpenManyFiles(b *testing.B) {
	environment, directory := newTestEnvironment(b, Config{}, defaultPolicy), b.TempDir()
	w := newWorkload(b, environment, directory, 10_000)
	w.loadKeys()
	for range 8640 {
		w.write(writesPerRoot)
		w.flush()
	}
	for b.Loop() {
		require.NoError(b, w.store.Close())
		w = newWorkload(b, environment, directory, 0)
	}
}

func (w *workload) stageWrites(writes []Write) {
	if err := w.store.Prepare(writes); err != nil {
		require.NoError(w.t, err)
	}
	for index := range writes {
		w.store.Stage(&writes[index], 0)
	}
}
