//go:build unix

package history

import (
	"runtime/pprof"
	"testing"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/node/goheap"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// BenchmarkApply reports the time of Prepare, Stage and Publish for one write on one replica, without the background
// work. A leader applies each entry, and a follower all entries of a root together. The shapes are those of the workload
// peak at 1,000,000 and 300,000 writes/s. Give -benchtime a count, such as 4000000x. In a CPU profile the measured part has
// the label phase=apply.
func BenchmarkApply(b *testing.B) {
	goheap.AdviseHugePages(3 << 30)
	mix := dataset.Mix{Insert: 8, Delete: 4, Revert: 2, Rewrite: 1}
	for _, size := range []struct {
		name                 string
		storeCount, keyCount int
		treeBytesPerKey      int64
	}{
		{"peak", 100, 39_000, 400},
		{"real", 1, dataset.ShardRecordCount, 200},
		{"evicted", 1, dataset.ShardRecordCount, 16},
	} {
		b.Run(size.name, func(b *testing.B) {
			config := Config{MemoryBytes: defaultMemoryBytes / 3, TreeBytes: 1 << 40}
			environment := newTestEnvironment(b, config, defaultPolicy)
			writers := newDatasetWriters(b, environment, size.storeCount, size.keyCount, 0.5)
			for _, w := range writers {
				w.loadRecords()
				w.finishMerges()
			}
			keyCount := int64(size.storeCount * size.keyCount)
			b.Logf("%d bytes per key when loaded", environment.treeBytes.Load()/keyCount)
			limitTrees(b, writers, size.treeBytesPerKey*keyCount)
			for _, shape := range []struct {
				name                           string
				writesPerEntry, entriesPerRoot int
			}{{"follower=200", 200, 1}, {"leader=40x5", 40, 5}, {"follower=60", 60, 1}, {"leader=12x5", 12, 5}} {
				b.Run(shape.name, func(b *testing.B) {
					measureApply(b, writers, &mix, shape.writesPerEntry, shape.entriesPerRoot)
				})
			}
		})
	}
}

// limitTrees lowers the budget of the writers' trees to treeBytes, and evicts down to it.
func limitTrees(b *testing.B, writers []*datasetWriter, treeBytes int64) {
	environment := writers[0].store.environment
	environment.config.TreeBytes = treeBytes
	for environment.getTreeBudget().isExceeded() {
		for _, w := range writers {
			w.publish()
		}
	}
	for _, w := range writers {
		w.finishMerges()
	}
}

func measureApply(b *testing.B, writers []*datasetWriter, mix *dataset.Mix, writesPerEntry, entriesPerRoot int) {
	writes, operations := make([]Write, writesPerEntry), make([]dataset.Operation, 0, 1)
	labeled := pprof.WithLabels(b.Context(), pprof.Labels("phase", "apply"))
	var staging, publishing time.Duration
	b.ReportAllocs()
	for writeCount := 0; b.Loop(); writeCount++ {
		entryCount := writeCount / len(writes)
		storeIndex := entryCount % len(writers)
		w := writers[storeIndex]
		w.setWrite(&writes[writeCount%len(writes)], w.generator.DrawWrite(mix, operations)[0])
		if writeCount%len(writes) < len(writes)-1 {
			continue
		}
		pprof.SetGoroutineLabels(labeled)
		startedAt := time.Now()
		w.stageWrites(writes)
		stagedAt := time.Now()
		staging += stagedAt.Sub(startedAt)
		isPublishPoint := (entryCount/len(writers)+storeIndex+1)%entriesPerRoot == 0
		if isPublishPoint {
			w.publishWithoutFlush()
			publishing += time.Since(stagedAt)
		}
		pprof.SetGoroutineLabels(b.Context())
		if isPublishPoint {
			w.flushIfDue()
		}
	}
	for _, w := range writers {
		w.publish()
		w.flush()
	}
	b.ReportMetric(float64(staging)/float64(b.N), "stage-ns/op")
	b.ReportMetric(float64(publishing)/float64(b.N), "publish-ns/op")
	b.ReportMetric(float64(staging+publishing)/float64(b.N), "apply-ns/op")
}
