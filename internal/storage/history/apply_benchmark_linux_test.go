package history

import (
	"os"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fourwinds-freight/rootdiff/internal/node/goheap"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// applyShape is one measurement of BenchmarkApply. A leader applies each entry, and a follower all entries of a root together.
type applyShape struct {
	name                           string
	writesPerEntry, entriesPerRoot int
	// treeBytesPerKey, unless 0, is the budget of the trees from this shape on.
	treeBytesPerKey int64
	// isUncached removes the segment files from the page cache after each root.
	isUncached bool
}

// BenchmarkApply reports the time of Prepare, Stage and Publish for one write on one replica, without the background
// work. The shapes are those of the workload peak at 1,000,000 and 300,000 writes/s. Give -benchtime a count, such as
// 3000000x. In a CPU profile the measured part has the label phase=apply.
func BenchmarkApply(b *testing.B) {
	goheap.AdviseHugePages(3 << 30)
	for _, size := range []struct {
		name                 string
		storeCount, keyCount int
		shapes               []applyShape
	}{
		{"peak", 100, 39_000, []applyShape{
			{"follower=200", 200, 1, 0, false}, {"leader=40x5", 40, 5, 0, false}, {"follower=60", 60, 1, 0, false}, {"leader=12x5", 12, 5, 0, false},
		}},
		{"real", 1, dataset.ShardRecordCount, []applyShape{{"loaded", 40, 5, 0, false}, {"evicted", 40, 5, 16, false}, {"uncached", 40, 5, 16, true}}},
	} {
		b.Run(size.name, func(b *testing.B) {
			environment := newTestEnvironment(b, Config{MemoryBytes: defaultMemoryBytes / 3, TreeBytes: 1 << 40}, defaultPolicy)
			writers := newDatasetWriters(b, environment, size.storeCount, size.keyCount, 0.5)
			for _, w := range writers {
				w.loadRecords()
				w.finishMerges()
			}
			keyCount := int64(size.storeCount * size.keyCount)
			for _, shape := range size.shapes {
				b.Run(shape.name, func(b *testing.B) {
					if treeBytes := shape.treeBytesPerKey * keyCount; treeBytes != 0 && treeBytes != environment.config.TreeBytes {
						limitTrees(writers, treeBytes)
					}
					measureApply(b, writers, shape)
					b.ReportMetric(float64(environment.treeBytes.Load())/float64(keyCount), "tree-B/key")
				})
			}
		})
	}
}

var applyMix = dataset.Mix{Insert: 8, Delete: 4, Revert: 2, Rewrite: 1}

// limitTrees lowers the budget of the writers' trees to treeBytes, and writes until the eviction is in a steady state.
func limitTrees(writers []*datasetWriter, treeBytes int64) {
	writers[0].store.environment.config.TreeBytes = treeBytes
	writes := make([]Write, 1000)
	for _, w := range writers {
		for range w.store.active.KeyCount / 4 / uint64(len(writes)) {
			w.drawWrites(writes)
			w.stageWrites(writes)
			w.publish()
		}
		w.finishMerges()
	}
}

func (w *datasetWriter) drawWrites(writes []Write) {
	operations := make([]dataset.Operation, 0, 1)
	for index := range writes {
		w.setWrite(&writes[index], w.generator.DrawWrite(&applyMix, operations)[0])
	}
}

func (w *datasetWriter) evictSegmentFiles() {
	for _, file := range w.store.view.Load().files {
		if handle, err := os.Open(file.GetPath()); err == nil { // A compaction may have deleted it.
			require.NoError(w.t, unix.Fadvise(int(handle.Fd()), 0, 0, unix.FADV_DONTNEED))
			require.NoError(w.t, handle.Close())
		}
	}
}

// BenchmarkRestart opens a real-size store whose last checkpoint is 100,000 writes old. Give -benchtime a count, such as 3x.
func BenchmarkRestart(b *testing.B) {
	const writeCount = 100_000
	goheap.AdviseHugePages(3 << 30)
	environment, writes := newTestEnvironment(b, Config{}, defaultPolicy), make([]Write, 200)
	w := newDatasetWriters(b, environment, 1, dataset.ShardRecordCount, 0.5)[0]
	w.loadRecords()
	// Checkpoints of a few writes each scatter the leaves over the files.
	for range 8 {
		for range writeCount / len(writes) {
			w.drawWrites(writes)
			w.stageWrites(writes)
			w.publish()
		}
		w.store.interval.checkpoint.isFinished = true
		w.finishMerges()
	}
	for range writeCount / len(writes) {
		w.drawWrites(writes)
		w.stageWrites(writes)
		w.publish()
	}
	w.finishMerges()
	for _, cache := range []string{"cached", "uncached"} {
		b.Run(cache, func(b *testing.B) {
			pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("phase", cache)))
			startTime := measureProcessTime(b)
			for b.Loop() {
				if cache == "uncached" {
					evictFiles(b, w.store)
				}
				require.NoError(b, w.store.Close())
				w.workload = newWorkload(w.t, environment, w.store.directory, 0)
			}
			b.ReportMetric(float64(measureProcessTime(b)-startTime)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(w.store.interval.changeCount), "changes/op")
		})
	}
}

// threadUsage is what the calling thread has used.
type threadUsage struct{ elapsed, cpu, deviceBytes int64 }

func (u *threadUsage) addUsage(b *testing.B, sign int64) {
	var usage unix.Rusage
	var cpu unix.Timespec
	if unix.Getrusage(unix.RUSAGE_THREAD, &usage) != nil || unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &cpu) != nil {
		b.Fatal("cannot read the usage of the thread")
	}
	u.elapsed, u.cpu, u.deviceBytes = u.elapsed+sign*time.Now().UnixNano(), u.cpu+sign*cpu.Nano(), u.deviceBytes+sign*512*usage.Inblock
}

func measureApply(b *testing.B, writers []*datasetWriter, shape applyShape) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	environment, writes := writers[0].store.environment, make([]Write, shape.writesPerEntry)
	labeled, before := pprof.WithLabels(b.Context(), pprof.Labels("phase", "apply")), environment.Stats()
	var usage threadUsage
	b.ReportAllocs()
	for writeCount := 1; b.Loop(); writeCount++ {
		if writeCount%len(writes) != 0 {
			continue
		}
		entryCount := writeCount / len(writes)
		storeIndex := entryCount % len(writers)
		w, isPublishPoint := writers[storeIndex], (entryCount/len(writers)+storeIndex+1)%shape.entriesPerRoot == 0
		w.drawWrites(writes)
		usage.addUsage(b, -1)
		pprof.SetGoroutineLabels(labeled)
		if w.stageWrites(writes); isPublishPoint {
			w.publishWithoutFlush()
		}
		pprof.SetGoroutineLabels(b.Context())
		if usage.addUsage(b, +1); isPublishPoint {
			if w.flushIfDue(); shape.isUncached {
				w.evictSegmentFiles()
			}
		}
	}
	for _, w := range writers {
		w.publish()
		w.flush()
	}
	after := environment.Stats()
	for unit, total := range map[string]float64{
		"apply-ns/op": float64(usage.elapsed), "cpu-ns/op": float64(usage.cpu), "device-B/op": float64(usage.deviceBytes),
		"blocks-read/op": float64(after.BytesRead-before.BytesRead) / segment.BlockBytes, "written-B/op": float64(after.BytesWritten - before.BytesWritten),
	} {
		b.ReportMetric(total/float64(b.N), unit)
	}
}
