package history

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// tracedValueBytes are random, so a file stores them as they are.
const tracedValueBytes = 2048

func TestErasureLeavesOnlyRetainedValues(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*propertySeedCount / 2) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			limits := smallPolicy
			limits.minCodedBytes = 1 << 30
			if seed%2 == 1 { // No merge is worthwhile.
				limits.minGarbageBytes, limits.minBaseMergeBytes, limits.maxMergedFiles = 1<<30, 1<<30, 1<<30
			}
			h := newHarness(t, seed, Config{FS: vfs.NewCrashableMem(), JitterSeed: seed << 32}, limits)
			var traced []string
			erasedCount := 0
			for step := range 300 {
				h.runRandomStep()
				if step%3 == 0 {
					value := make([]byte, tracedValueBytes)
					for index := range value {
						value[index] = byte(h.random.Uint32())
					}
					traced = append(traced, string(value))
					h.put(fmt.Sprint("traced/", h.random.IntN(5)), string(value))
					h.publish()
				}
				if step%25 == 24 {
					h.expireBefore(max(0, len(h.roots)-1-h.random.IntN(30)))
					h.runErasure()
					erasedCount += h.checkTracedValues(traced)
				}
				h.checkRandomReads()
				h.checkKeyChanges("traced/0")
			}
			h.checkRetainedRoots()
			require.Greater(t, erasedCount, 100)
		})
	}
}

// runErasure erases up to the present horizon. It raises that, as every entry that ends a hold does.
func (h *harness) runErasure() {
	h.horizonMs++
	h.store.SetHorizon(h.horizonMs)
	for range ErasureLagPeriods + 1 {
		h.store.AdvanceErasure(0)
	}
	for attempt := 0; h.store.isErasureDue(); attempt++ {
		require.Less(h.t, attempt, 3)
		require.NoError(h.t, h.store.compact())
		if h.store.NeedsErasureCheckpoint() {
			require.True(h.t, h.store.ShouldFlush())
			h.flush()
		}
	}
}

// checkTracedValues requires that the files have a value only if a retained root does, and returns the number of others.
func (h *harness) checkTracedValues(traced []string) (erasedCount int) {
	isRetained := map[string]bool{}
	for index, root := range h.roots {
		for key := range 5 {
			value := root.contents[fmt.Sprint("traced/", key)]
			isRetained[value] = isRetained[value] || h.isRetained(index)
		}
	}
	names, err := h.config.FS.List(testDirectory)
	require.NoError(h.t, err)
	contents, foundCount := map[string][]byte{}, 0
	for _, name := range names {
		file, err := h.config.FS.Open(h.config.FS.PathJoin(testDirectory, name))
		require.NoError(h.t, err)
		contents[name], err = io.ReadAll(file)
		require.NoError(h.t, err)
		require.NoError(h.t, file.Close())
	}
	for index, value := range traced {
		for name, data := range contents {
			// A block boundary may split one of the two parts.
			if bytes.Contains(data, []byte(value[100:116])) || bytes.Contains(data, []byte(value[1000:1016])) {
				require.True(h.t, isRetained[value], "value %d is in %s", index, name)
				foundCount++
			}
		}
		if !isRetained[value] {
			erasedCount++
		}
	}
	require.Positive(h.t, foundCount, "the search finds no retained value either")
	return erasedCount
}

// The store is written for ten retention periods, each as long as the erasure delay.
func TestErasureOfABusyStoreNeedsOnlySnapshots(t *testing.T) {
	const retentionMs, periodMs = 20_000, 1000
	limits := defaultPolicy
	limits.maintenanceInterval, limits.maxMemtableRoots, limits.minGarbageBytes = time.Hour, 1<<20, 1<<30
	config := Config{FS: vfs.NewMem(), GetRetention: func() time.Duration { return retentionMs * time.Millisecond }}
	w := newWorkload(t, newTestEnvironment(t, config, limits), testDirectory, 5000)
	w.isUniform = true
	w.loadKeys()
	for clockMs := uint64(0); clockMs < 10*retentionMs; {
		w.write(1)
		if clockMs = w.store.view.Load().active.ClockMs; clockMs%periodMs != 0 {
			continue
		}
		w.flush()
		w.store.SetHorizon(clockMs - min(clockMs, retentionMs))
		w.store.AdvanceErasure(periodMs * time.Millisecond)
		require.NoError(t, w.store.compact())
		current := w.store.view.Load()
		require.Zero(t, w.store.GetErasureAge())
		require.Less(t, clockMs-current.getBoundary(current.getMergedNumber()).ClockMs, uint64(2*retentionMs))
		require.False(t, slices.ContainsFunc(current.runs, func(run *runFile) bool { return run.RootCount > 0 }), "at %d ms", clockMs)
	}
	require.LessOrEqual(t, w.store.environment.Stats().MergeCount, uint64(16))
}
