package history

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Leaves split and merge here while they are evicted, so several deltas share a base that compaction
// must keep. Batches are large enough to load leaves in parallel.
func TestTreeBeyondBudgetEqualsModel(t *testing.T) {
	t.Parallel()
	for seed, treeBytes := range []int64{8 << 10, 48 << 10, 120 << 10} {
		t.Run(fmt.Sprint(treeBytes), func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, uint64(seed), Config{FS: vfs.NewCrashableMem(), TreeBytes: treeBytes}, smallPolicy)
			h.keyCount = 6000
			h.writeBatch(3000)
			var compactionCount uint64
			for round := range 120 {
				h.writeBatch([]int{20, 5, 300}[round%3])
				h.publish()
				require.LessOrEqual(t, h.store.treeBytes, treeBytes)
				if h.checkGet(h.drawKey()); round%4 == 0 {
					h.flush()
					releaseMemtables(h.store)
				}
				if round%20 == 18 {
					h.checkDiff(len(h.roots)-12, len(h.roots)-1, DiffRequest{OldValues: true})
					h.expireBefore(len(h.roots) - 8)
					require.NoError(t, h.store.compact())
					compactionCount += h.environment.Stats().CompactionCount
					h.crashDuringBackgroundWork()
				}
			}
			require.NotZero(t, compactionCount)
			h.checkDiff(-1, len(h.roots)-1, DiffRequest{})
		})
	}
}

func (h *harness) writeBatch(count int) {
	writes := make([]Write, count)
	for index := range writes {
		key, value := h.drawKey(), fmt.Sprintf("%0200d", h.random.Uint32())
		if writes[index] = (Write{Key: []byte(key), Value: []byte(value), IsDelete: h.random.IntN(4) == 0}); writes[index].IsDelete {
			delete(h.contents, key)
		} else {
			h.contents[key] = value
		}
	}
	require.NoError(h.t, h.store.Prepare(writes))
	for index := range writes {
		h.store.Stage(&writes[index], 0)
	}
}

func TestTreeBeyondBudgetWritesLittleMore(t *testing.T) {
	t.Parallel()
	const keyCount = 20_000
	countWrittenBytes := func(treeBytes int64) uint64 {
		environment := newTestEnvironment(t, Config{FS: vfs.NewMem(), TreeBytes: treeBytes, UnflushedBytes: 256 << 10}, defaultPolicy)
		w := newWorkload(t, environment, testDirectory, keyCount)
		writePhase([]*workload{w}, "load")
		writePhase([]*workload{w}, "uniform")
		return environment.Stats().BytesWritten
	}
	require.Less(t, countWrittenBytes(keyCount*110/3), countWrittenBytes(1<<30)*2)
}

func TestIdleStoreReturnsMemoryBeyondItsShare(t *testing.T) {
	t.Parallel()
	const treeBytes = 1 << 20
	environment := newTestEnvironment(t, Config{FS: vfs.NewMem(), TreeBytes: treeBytes}, smallPolicy)
	idle := newWorkload(t, environment, "/data/idle", 8000)
	idle.loadKeys()
	for range smallPolicy.maxIntervalSegments {
		idle.flush()
	}
	newWorkload(t, environment, "/data/busy", 8000).loadKeys()
	require.Greater(t, environment.treeBytes.Load(), int64(treeBytes))
	idle.store.shrinkTree()
	require.LessOrEqual(t, environment.treeBytes.Load(), int64(treeBytes))
}

// Readers evict and load leaves of the writer's tree between its Prepare and its Publish.
func TestGetsDuringEvictions(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1, Config{FS: vfs.NewMem(), TreeBytes: 32 << 10}, smallPolicy)
	h.keyCount = 4000
	for index := range 500 {
		h.put(fmt.Sprint("parcel/", index, "/constant"), fmt.Sprint(index))
	}
	h.publish()
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for count := range 3000 {
				value, _, _, err := h.store.Get(fmt.Append(nil, "parcel/", count*7%500, "/constant"))
				if expected := fmt.Sprint(count * 7 % 500); err != nil || string(value) != expected {
					t.Errorf("expected value %q, actual %q and error %v", expected, value, err)
					return
				}
				h.store.shrinkTree()
			}
		})
	}
	for round := range 100 {
		h.writeBatch(60)
		if h.publish(); round%5 == 0 {
			h.flush()
			releaseMemtables(h.store)
		}
	}
	readers.Wait()
	h.checkDiff(-1, len(h.roots)-1, DiffRequest{})
}
