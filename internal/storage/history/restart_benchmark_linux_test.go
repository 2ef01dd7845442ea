package history

import (
	"flag"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var checkpointRatio = flag.Uint64("restart.ratio", defaultPolicy.checkpointRatio, "policy.checkpointRatio of BenchmarkSmallRestart")

// BenchmarkSmallRestart restarts a store of the workload peak after each of its flushes, and then applies the six seconds of
// writes that the log would hold. Give -benchtime a count, such as 100x. In a CPU profile the restarts have the label phase=restart.
func BenchmarkSmallRestart(b *testing.B) {
	const keyCount, writesPerRoot, rootsPerFlush = 39_000, 35, 100
	limits := defaultPolicy
	limits.checkpointRatio = *checkpointRatio
	environment, writes := newTestEnvironment(b, Config{}, limits), make([]Write, writesPerRoot)
	w := newDatasetWriters(b, environment, 1, keyCount, 0.5)[0]
	w.loadRecords()
	w.finishMerges()
	before := environment.Stats()
	var openTime, replayTime, longestTime time.Duration
	for b.Loop() {
		require.NoError(b, w.store.Close())
		pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("phase", "restart")))
		startTime := measureProcessTime(b)
		w.workload = newWorkload(w.t, environment, w.store.directory, 0)
		openedTime := measureProcessTime(b)
		for range rootsPerFlush {
			w.drawWrites(writes)
			w.stageWrites(writes)
			w.publishWithoutFlush()
		}
		endTime := measureProcessTime(b)
		pprof.SetGoroutineLabels(b.Context())
		openTime, replayTime, longestTime = openTime+openedTime-startTime, replayTime+endTime-openedTime, max(longestTime, endTime-startTime)
		w.finishMerges()
	}
	after, count := environment.Stats(), float64(b.N)
	b.ReportMetric(openTime.Seconds()*1e3/count, "open-ms")
	b.ReportMetric(replayTime.Seconds()*1e3/count, "log-ms")
	b.ReportMetric(longestTime.Seconds()*1e3, "longest-ms")
	b.ReportMetric(float64(after.BytesWritten-before.BytesWritten)/count/(writesPerRoot*rootsPerFlush), "disk-B/write")
	b.ReportMetric(count/float64(max(after.CheckpointCount-before.CheckpointCount, 1)), "flushes/checkpoint")
}
