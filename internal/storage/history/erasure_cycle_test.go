package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// All stores are loaded together and written alike, for three retention periods after the first.
func TestStoresEraseOncePerCycleAndAtDifferentTimes(t *testing.T) {
	const storeCount, retentionMs, periodMs = 40, 4000, 200
	const cycleMs = ErasureLagPeriods * periodMs * cyclePercent / 100
	limits := defaultPolicy
	limits.maintenanceInterval = time.Hour
	environment := newTestEnvironment(t, Config{FS: vfs.NewMem()}, limits)
	var workloads []*workload
	for index := range storeCount {
		w := newWorkload(t, environment, fmt.Sprint("/", index), 300)
		w.loadKeys()
		workloads = append(workloads, w)
	}
	var mergeCounts []uint64
	for clockMs := uint64(0); clockMs < 4*retentionMs; {
		previousCount := environment.Stats().MergeCount
		for _, w := range workloads {
			for isPeriodEnd := false; !isPeriodEnd; isPeriodEnd = clockMs%periodMs == 0 {
				w.put(w.drawKeyIndex())
				w.publishWithoutFlush()
				if w.store.ShouldFlush() {
					w.flush()
				}
				clockMs = w.store.view.Load().active.ClockMs
			}
			w.store.SetHorizon(clockMs - min(clockMs, retentionMs))
			w.store.AdvanceErasure(periodMs * time.Millisecond)
			require.NoError(t, w.store.compact())
			require.Zero(t, w.store.GetErasureAge())
		}
		mergeCounts = append(mergeCounts, environment.Stats().MergeCount-previousCount)
	}
	require.LessOrEqual(t, slices.Max(mergeCounts), uint64(storeCount/4), "merges per period: %v", mergeCounts)
	require.InEpsilon(t, storeCount*3*retentionMs/cycleMs, environment.Stats().MergeCount, 0.1)
}

func TestErasureDoesNotCopyTheNodesOfItsCheckpoint(t *testing.T) {
	limits := defaultPolicy
	limits.maintenanceInterval, limits.maxIntervalSegments = time.Hour, 1
	w := newWorkload(t, newTestEnvironment(t, Config{FS: vfs.NewMem()}, limits), testDirectory, 10_000)
	w.loadKeys()
	w.flush()
	files := w.store.view.Load().files
	nodeFile := files[len(files)-1]
	require.True(t, nodeFile.End.IsCheckpoint)

	w.store.SetHorizon(nodeFile.End.ClockMs + 1)
	for range ErasureLagPeriods + 1 {
		w.store.AdvanceErasure(0)
	}
	require.NoError(t, w.store.compact())
	require.Zero(t, w.store.GetErasureAge())
	files = w.store.view.Load().files
	require.Len(t, files, 2)
	require.Same(t, nodeFile, files[1])
	require.Zero(t, files[0].PayloadBytes)
}

func TestOnlyAnEmptyMemtableKeepsItsPredecessorInMemory(t *testing.T) {
	limits := defaultPolicy
	limits.maintenanceInterval, limits.maxIntervalSegments = time.Hour, 1
	w := newWorkload(t, newTestEnvironment(t, Config{FS: vfs.NewMem()}, limits), testDirectory, 10_000)
	flush := func() {
		done := make(chan error)
		w.store.Flush(nil, func(err error) { done <- err })
		require.NoError(t, <-done)
	}
	for index := range w.keyCount {
		w.put(index)
	}
	w.publishWithoutFlush()
	flush()
	sealed := w.store.view.Load().sealed
	require.Len(t, sealed, 2)
	require.NotEmpty(t, sealed[0].sets, "live diffs read these")
	require.Zero(t, sealed[1].records.Len())

	// A restart that evicts nodes flushes any number of such memtables.
	_, err := nodeWriter{&w.store.active}.WriteNode([]byte("node"))
	require.NoError(t, err)
	flush()
	require.Len(t, w.store.view.Load().sealed, 1)
}
