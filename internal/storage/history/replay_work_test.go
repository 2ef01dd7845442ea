package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestSmallWritesOfManyStoresAreFlushedBeforeTheyDelayARestart(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const storeCount, keyCount = 10, 1000
		limits := defaultPolicy
		limits.maxReplayWork, limits.maintenanceInterval = 3500, time.Hour
		environment := newTestEnvironment(t, Config{FS: vfs.NewMem()}, limits)
		var workloads []*workload
		for index := range storeCount {
			w := newWorkload(t, environment, fmt.Sprint("/shards/", index), keyCount)
			w.loadKeys()
			workloads = append(workloads, w)
		}
		flushDueStores := func() (flushCount int) {
			for _, w := range workloads {
				require.Equal(t, w.store.HasExcessReplayWork(), w.store.ShouldFlush())
				if w.store.ShouldFlush() {
					w.flush()
					flushCount++
				}
			}
			return flushCount
		}
		require.Zero(t, flushDueStores(), "a busy node flushes no store more often than every minReplayWorkAge")
		time.Sleep(limits.minReplayWorkAge)
		require.Equal(t, storeCount-3, flushDueStores())
		require.Zero(t, flushDueStores())

		for _, w := range workloads {
			require.NoError(t, w.store.Close())
		}
		require.Zero(t, environment.replayWork.Load())
	})
}
