package history

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestQueuedStoreTakesABacklogSlotOnceItIsUrgent(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
		for range cap(h.environment.compactionSlots) {
			h.environment.compactionSlots <- struct{}{}
		}
		for _, isUrgent := range []bool{false, true} {
			h.writeSegments(2 * smallPolicy.segmentBatchFiles)
			require.Equal(t, isUrgent, h.store.hasUrgentMerges())
			h.store.scheduleMaintenance(time.Now())
			synctest.Wait()
			require.Equal(t, isUrgent, h.environment.Stats().MergeCount > 0)
		}
	})
}

func TestEqualStoresStartTheirBaseMergesAtDifferentSizes(t *testing.T) {
	const storeCount, runsPerBase, runBytes = 32, 40, 32 << 20
	limits := defaultPolicy
	limits.maintenanceInterval = time.Hour
	environment := newTestEnvironment(t, Config{FS: vfs.NewMem()}, limits)
	var runCounts []int
	for index := range storeCount {
		store := newWorkload(t, environment, fmt.Sprint("/", index), 1).store
		current := &view{}
		addRun := func(description runMetadata) {
			number := uint32(len(current.runs) + 1)
			description.End = boundary{Number: number, IsCheckpoint: true}
			current.runs = append(current.runs, &runFile{runMetadata: description})
			current.files = append(current.files, &segmentFile{metadata: metadata{FirstNumber: number, End: description.End}})
			current.active.Number = number + 1
		}
		addRun(runMetadata{Kind: baseRun, PayloadBytes: runsPerBase * runBytes})
		for !slices.ContainsFunc(store.listDueMerges(current), func(task merge) bool { return task.kind == mergeIntoBase }) {
			addRun(runMetadata{Kind: forwardRun, PayloadBytes: runBytes})
		}
		runCounts = append(runCounts, len(current.runs)-1)
	}
	require.Less(t, slices.Min(runCounts), runsPerBase)
	require.Greater(t, slices.Max(runCounts), runsPerBase*5/4)
	require.LessOrEqual(t, slices.Max(runCounts), runsPerBase*3/2)
}

// writeLargeVersions flushes segmentCount segments, each with versionCount values of valueBytes for one key.
func (h *harness) writeLargeVersions(segmentCount, versionCount, valueBytes int) {
	value := make([]byte, valueBytes)
	for range segmentCount {
		for range versionCount {
			for index := range value {
				value[index] = byte(h.random.Uint32())
			}
			h.put("large", string(value))
			h.publish()
		}
		h.flush()
	}
}

func TestRewritesOfALargeValueAmongSmallOnesCountAsBacklog(t *testing.T) {
	const segmentCount, valueBytes = 10, 64 << 10
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	for index := range 200 {
		h.put(fmt.Sprint(index), "small")
	}
	h.publish()
	h.flush()
	require.Zero(t, h.store.measureMergeBacklog())
	h.writeLargeVersions(segmentCount, 1, valueBytes)
	require.GreaterOrEqual(t, h.store.measureMergeBacklog(), int64(segmentCount-regularBatches*smallPolicy.segmentBatchFiles)*valueBytes)
}

func TestMergeStopsWithinTheVersionsOfOneKey(t *testing.T) {
	var store atomic.Pointer[Store]
	h := newHarness(t, 1, Config{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, runSuffix+temporarySuffix) {
			store.Load().isClosed.Store(true)
		}
		return nil
	}))}, smallPolicy)
	store.Store(h.store)
	h.writeLargeVersions(smallPolicy.segmentBatchFiles+1, 16, 64<<10)
	require.ErrorIs(t, h.store.compact(), ErrClosed)
	require.Zero(t, h.environment.Stats().MergeCount)
	h.store.isClosed.Store(false)
}

func TestErasureEndsInTheSlotOfItsMerge(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	for range 4 {
		h.writeSegments(2)
		require.NoError(t, h.store.compact())
	}
	for h.writeSegments(1); h.store.interval.segmentCount > 0; {
		h.writeSegments(1)
	}
	h.expireBefore(len(h.roots) - 1)
	for range ErasureLagPeriods + 1 {
		h.store.AdvanceErasure(0)
	}
	for slotCount := 0; ; slotCount++ {
		base, merges := h.store.listDueWork(h.store.view.Load())
		if base == nil && len(merges) == 0 {
			require.Positive(t, slotCount)
			break
		}
		require.True(t, h.store.isErasureDue())
		_, err := h.store.runStepsInSlot()
		require.NoError(t, err)
	}
	require.Zero(t, h.store.GetErasureAge())
}
