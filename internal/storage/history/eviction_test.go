package history

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
		writes[index] = Write{Key: []byte(key), Value: []byte(value), IsDelete: h.random.IntN(4) == 0}
		if writes[index].IsDelete {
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
	limits := defaultPolicy
	limits.maintenanceInterval = time.Hour
	countWrittenBytes := func(treeBytes int64) uint64 {
		environment := newTestEnvironment(t, Config{FS: vfs.NewMem(), TreeBytes: treeBytes, UnflushedBytes: 256 << 10}, limits)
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

// The changes since the checkpoint modify every leaf here, so the restart must write nodes to stay
// within the budget. It must also survive a crash after each of those writes, and their failure.
func TestRestartBeyondBudget(t *testing.T) {
	t.Parallel()
	const treeBytes = 16 << 10
	limits := defaultPolicy
	limits.maxMemtableBytes, limits.maintenanceInterval = 16<<10, time.Hour
	limits.checkpointRatio, limits.maxIntervalChanges = 1<<20, 1<<20
	memory := vfs.NewCrashableMem()
	h := newHarness(t, 1, Config{FS: memory}, limits)
	for index := range 1500 {
		h.put(fmt.Sprint("parcel/", index), fmt.Sprintf("%07000d", index))
	}
	h.publish()
	h.flush()
	require.Zero(t, h.environment.Stats().CheckpointCount)
	h.config.TreeBytes, h.policy.maxIntervalSegments = treeBytes, 1

	var hook operationHook
	var crashes []vfs.FS
	initial := memory.CrashClone(vfs.CrashCloneCfg{})
	hook.set(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})
	h.restart(hook.wrap(memory))
	require.LessOrEqual(t, h.environment.Stats().MemoryBytes, int64(treeBytes))
	require.Greater(t, len(crashes), 1)
	for _, crashed := range append(crashes, memory) {
		h.restart(crashed)
		h.checkDiff(0, 1, DiffRequest{KeysOnly: true})
	}

	hook.set(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})
	h.restart(hook.wrap(initial))
	h.checkGet("parcel/7")
	hook.set(func(errorfs.Op) error { return nil })
	h.put("parcel/7", "after the failure")
	h.publish()
	h.flush()
	h.restart(initial)
	h.checkDiff(1, 2, DiffRequest{OldValues: true})
}
