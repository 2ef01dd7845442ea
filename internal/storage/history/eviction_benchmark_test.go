package history

import (
	"encoding/binary"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/goheap"
)

// BenchmarkBeyondMemory is a twentieth of a node of `bench peak --records 50000000`: 15 stores of
// 100,000 keys, whose trees are the given multiple of their budget. Each phase writes as many keys as
// the stores have: the load in random order, then Zipf and uniform updates with 8% inserts and 4% deletes.
func BenchmarkBeyondMemory(b *testing.B) {
	const storeCount, keyCount, treeBytesPerKey = 15, 100_000, 110
	goheap.AdviseHugePages(1 << 30)
	for _, multiple := range []float64{0.5, 3, 6, 12, 30} {
		b.Run(fmt.Sprint(multiple, "x"), func(b *testing.B) {
			config := Config{MemoryBytes: defaultMemoryBytes / 20, TreeBytes: int64(storeCount * keyCount * treeBytesPerKey / multiple)}
			for b.Loop() {
				environment, directory := newTestEnvironment(b, config, defaultPolicy), b.TempDir()
				workloads := make([]*workload, storeCount)
				for index := range workloads {
					workloads[index] = newWorkload(b, environment, fmt.Sprint(directory, "/", index), keyCount)
				}
				for _, phase := range []string{"load", "zipf", "uniform"} {
					before, startCPUTime := environment.Stats(), getCPUTime(b)
					writePhase(workloads, phase)
					after, writeCount := environment.Stats(), float64(storeCount*keyCount)
					b.ReportMetric((getCPUTime(b)-startCPUTime).Seconds()*1e6/writeCount, phase+"-µs")
					b.ReportMetric(float64(after.BytesWritten-before.BytesWritten)/writeCount, phase+"-written-B")
					b.ReportMetric(float64(after.BytesRead-before.BytesRead)/writeCount, phase+"-read-B")
				}
				require.NoError(b, environment.Close())
			}
		})
	}
}

// writePhase lets the stores take turns with log entries of 25 writes, and two entries per root.
func writePhase(workloads []*workload, phase string) {
	writes, values, keyCount := make([]Write, 25), make([][]byte, 1024), workloads[0].keyCount
	for index := range values {
		values[index] = workloads[0].appendValue(nil)
	}
	for entry := range keyCount / len(writes) {
		for _, w := range workloads {
			w.isUniform = phase == "uniform"
			for index := range writes {
				write, keyIndex := &writes[index], entry*len(writes)+index
				switch percent := w.random.IntN(100); {
				case phase == "load":
				case percent < 4:
					keyIndex, write.IsDelete = w.random.IntN(keyCount), true
				case percent < 12:
					keyIndex, write.IsDelete = keyCount+w.random.IntN(1<<30), false
				default:
					keyIndex, write.IsDelete = w.drawKeyIndex(), false
				}
				write.Key, write.Value = appendParcelKey(write.Key[:0], keyIndex), append(write.Value[:0], values[w.random.IntN(len(values))]...)
				binary.LittleEndian.PutUint32(write.Value[9:], w.random.Uint32())
			}
			if w.stageWrites(writes); entry%2 == 1 {
				w.publish()
			}
		}
	}
	for _, w := range workloads {
		w.flush()
	}
}

func getCPUTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
