package raftlog

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	benchmarkGroupCount = 300
	benchmarkEntryBytes = 7500
)

// newBenchmarkConfig puts the log in TMPDIR, which must be on the disk to measure.
func newBenchmarkConfig(b *testing.B) Config {
	directory := b.TempDir()
	return Config{Directory: filepath.Join(directory, "log"), MarkerPath: filepath.Join(directory, "marker"), GetFileSize: GetSystemFileSize}
}

// appendRoundRobin appends entries to all groups in turn, while proceed returns
// true, with maxInFlight unacknowledged. It returns the sorted latencies.
func appendRoundRobin(b *testing.B, log *Log, entryBytes, maxInFlight int, retainedCount uint64, proceed func() bool) []time.Duration {
	data := make([]byte, entryBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	inFlight := make(chan struct{}, maxInFlight)
	var latencies []time.Duration
	var batch Batch
	for count := uint64(0); proceed(); count++ {
		id, index := GroupID(count%benchmarkGroupCount), count/benchmarkGroupCount+1
		batch.AppendEntries(id, []*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: data}})
		if index%retainedCount == 0 {
			batch.Truncate(id, index)
		}
		inFlight <- struct{}{}
		start := time.Now()
		log.Append(&batch, func(error) {
			latencies = append(latencies, time.Since(start))
			<-inFlight
		})
	}
	require.NoError(b, log.Sync())
	slices.Sort(latencies)
	return latencies
}

func BenchmarkAppend(b *testing.B) {
	for _, load := range []struct {
		name                    string
		entryBytes, maxInFlight int
	}{{"quiet", 300, 1}, {"busy", benchmarkEntryBytes, 512}} {
		b.Run(load.name, func(b *testing.B) {
			b.SetBytes(int64(load.entryBytes))
			latencies := appendRoundRobin(b, openLog(b, newBenchmarkConfig(b)), load.entryBytes, load.maxInFlight, 100, b.Loop)
			b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
		})
	}
}

func BenchmarkRecoverFourGiB(b *testing.B) {
	config := newBenchmarkConfig(b)
	log := openLog(b, config)
	appendRoundRobin(b, log, benchmarkEntryBytes, 512, 1<<40, func() bool { return log.Stats().RetainedBytes < 4<<30 })
	for range log.Stats().FileCount {
		log.maintainFiles()
	}
	require.NoError(b, log.Close())
	recoverLog := func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, openLog(b, config).Close())
		}
	}
	b.Run("indexed", recoverLog)
	paths, err := filepath.Glob(filepath.Join(config.Directory, "*"+indexSuffix))
	require.NoError(b, err)
	for _, path := range paths {
		require.NoError(b, os.Remove(path))
	}
	// A log that is open indexes its files again.
	config.RetentionBytes = 1 << 40
	b.Run("unindexed", recoverLog)
}
