package history

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

func evictFiles(b *testing.B, store *Store) {
	for _, file := range store.view.Load().listFiles() {
		handle, err := os.Open(file.GetPath())
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(handle.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, handle.Close())
	}
}

// BenchmarkAgedReads reads a real-size shard that was loaded in random order and has taken an hour of writes.
func BenchmarkAgedReads(b *testing.B) {
	w := newDatasetWriters(b, newTestEnvironment(b, Config{}, defaultPolicy), 1, dataset.ShardRecordCount, 0)[0]
	w.loadRecords()
	from, writes, operations := w.getRoot(0), make([]Write, 1000), make([]dataset.Operation, 0, 1)
	for range dataset.ShardHourWriteCount / len(writes) {
		for index := range writes {
			w.setWrite(&writes[index], w.generator.DrawWrite(&dataset.AgingMix, operations)[0])
		}
		w.stageWrites(writes)
		w.publish()
	}
	w.finishMerges()
	b.Run("get", func(b *testing.B) {
		for b.Loop() {
			w.key = w.data.AppendKey(w.key[:0], w.random.Uint32N(dataset.ShardRecordCount))
			if _, _, _, err := w.store.Get(w.key); err != nil {
				b.Fatal(err)
			}
		}
	})
	for _, variant := range []struct {
		name    string
		request DiffRequest
		isCold  bool
	}{
		{"hour", DiffRequest{}, false},
		{"hour-old-values", DiffRequest{OldValues: true}, false},
		{"hour-cold", DiffRequest{}, true},
		{"prefix-cold", DiffRequest{Prefixes: [][]byte{w.data.GetPrefix(dataset.GateGroup)}}, true},
	} {
		b.Run(variant.name, func(b *testing.B) {
			variant.request.From, variant.request.To = &from, w.getRoot(0)
			var total DiffPage
			var duration time.Duration
			for b.Loop() {
				if variant.isCold {
					evictFiles(b, w.store)
				}
				start := time.Now()
				total = w.sumPages(variant.request)
				duration += time.Since(start)
			}
			b.ReportMetric(float64(duration.Nanoseconds())/float64(b.N), "ns/op")
			b.ReportMetric(float64(total.ChangeCount), "changes")
			b.ReportMetric(float64(total.BytesRead)/1e6, "read-MB")
			b.ReportMetric(float64(w.store.Stats().RunCount), "runs")
		})
	}
}
