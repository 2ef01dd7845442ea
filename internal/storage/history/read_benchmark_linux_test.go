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

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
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
	measureSplitDiffs(b, w, from)
	measureLiveDiffs(b, w)
}

// measureLiveDiffs reads new writes with their old values, as a push and as a page.
func measureLiveDiffs(b *testing.B, w *datasetWriter) {
	var diff LiveDiff
	operations := make([]dataset.Operation, 0, 1)
	for variant := range 8 {
		writes, isCold, isPage := make([]Write, []int{50, 1000}[variant&1]), variant&2 != 0, variant&4 != 0
		b.Run(fmt.Sprintf("live/page=%t/cold=%t/writes=%d", isPage, isCold, len(writes)), func(b *testing.B) {
			for _, file := range w.store.view.Load().listFiles() {
				_, _ = os.ReadFile(file.GetPath()) // A merge may have deleted it.
			}
			var durations []time.Duration
			for b.Loop() {
				for index := range writes {
					w.setWrite(&writes[index], w.generator.DrawWrite(&dataset.AgingMix, operations)[0])
				}
				w.stageWrites(writes)
				w.publishWithoutFlush()
				if isCold {
					evictFiles(b, w.store)
				}
				from, start := w.getRoot(1), time.Now()
				if isPage {
					w.sumPages(DiffRequest{From: &from, To: w.getRoot(0), OldValues: true})
				} else {
					require.NoError(b, w.store.ReadLiveDiff(LiveDiffRequest{From: from, To: w.getRoot(0), MaxVersionCount: len(writes), Select: selectOldValues}, &diff))
				}
				durations = append(durations, time.Since(start))
			}
			slices.Sort(durations)
			b.ReportMetric(float64(durations[len(durations)/2])/float64(len(writes)), "ns/write")
			b.ReportMetric(float64(w.store.Stats().RunCount), "runs")
		})
	}
}

// measureSplitDiffs reads every third range of an hour, as one of three replicas does.
func measureSplitDiffs(b *testing.B, w *datasetWriter, from wire.Root) {
	var buffer []byte
	request := DiffRequest{From: &from, To: w.getRoot(0), MaxBytes: wire.MaxPageBytes, AcceptsBundle: true, Allocate: func(byteCount int) []byte {
		buffer = slices.Grow(buffer[:0], byteCount)
		return buffer
	}}
	for variant := range 8 {
		isCold := variant&2 != 0
		request.MayBeSplit, request.OldValues, request.AfterKey, request.EndKey = variant&1 != 0, variant&4 != 0, nil, nil
		var endKeys [][]byte
		for first, isDone := request, false; !isDone; {
			first.MaxBytes = wire.RangeBytes
			page, err := w.store.ReadDiffPage(first)
			require.NoError(b, err)
			endKeys, first.AfterKey, isDone = append(endKeys, page.LastKey), page.LastKey, page.Done
		}
		b.Run(fmt.Sprintf("third/old-values=%t/cold=%t/planned=%t", request.OldValues, isCold, request.MayBeSplit), func(b *testing.B) {
			var before, after unix.Rusage
			var duration time.Duration
			keyCount := 0.0
			require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
			for b.Loop() {
				if isCold {
					evictFiles(b, w.store)
				}
				start := time.Now()
				for index := 1; index < len(endKeys); index += 3 {
					request.AfterKey, request.EndKey = endKeys[index-1], endKeys[index]
					page, err := w.store.ReadDiffPage(request)
					require.NoError(b, err)
					keyCount += float64(page.ChangeCount)
				}
				duration += time.Since(start)
			}
			require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
			b.ReportMetric(float64(duration.Nanoseconds())/keyCount, "ns/key")
			b.ReportMetric(512*float64(after.Inblock-before.Inblock)/keyCount, "disk-B/key")
		})
	}
}
