package history

import (
	"flag"
	"fmt"
	"os"
	"slices"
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

var agedHourCount = flag.Int("aged.hours", 1, "hours of writes of BenchmarkAgedReads")

// BenchmarkAgedReads reads a real-size shard that was loaded in random order and has taken hours of writes.
func BenchmarkAgedReads(b *testing.B) {
	w := newDatasetWriters(b, newTestEnvironment(b, Config{}, defaultPolicy), 1, dataset.ShardRecordCount, 0)[0]
	w.loadRecords()
	from, writes, operations := w.getRoot(0), make([]Write, 1000), make([]dataset.Operation, 0, 1)
	for count := range *agedHourCount * dataset.ShardHourWriteCount / len(writes) {
		if count == (*agedHourCount-1)*dataset.ShardHourWriteCount/len(writes) {
			from = w.getRoot(0)
		}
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
	for name, read := range map[string]func() error{
		"get-at": func() error {
			root, err := w.store.FindRootAt(w.random.Uint64N(w.store.view.Load().active.ClockMs))
			if err == nil {
				_, _, err = w.store.GetAt(w.key, root)
			}
			return err
		},
		"key-history": func() error {
			_, _, err := w.store.ReadKeyChanges(KeyChangesRequest{Key: w.key, MaxVersions: 4096, MaxBytes: 1 << 20})
			return err
		},
	} {
		for _, isCold := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/cold=%t", name, isCold), func(b *testing.B) {
				var durations []time.Duration
				for b.Loop() {
					if isCold {
						evictFiles(b, w.store)
					}
					w.key = w.data.AppendKey(w.key[:0], w.random.Uint32N(dataset.ShardRecordCount))
					start := time.Now()
					require.NoError(b, read())
					durations = append(durations, time.Since(start))
				}
				slices.Sort(durations)
				b.ReportMetric(float64(durations[len(durations)/2]), "ns/op")
				b.ReportMetric(float64(durations[len(durations)*99/100]), "p99-ns")
				b.ReportMetric(float64(w.store.Stats().RunCount), "runs")
				b.ReportMetric(float64(len(w.store.view.Load().getRetainedFiles())), "segments")
			})
		}
	}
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
