package history

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// findFilesWith returns the names of the store's files that contain data.
func (h *harness) findFilesWith(data []byte) (foundNames []string) {
	names, err := h.config.FS.List(testDirectory)
	require.NoError(h.t, err)
	for _, name := range names {
		file, err := h.config.FS.Open(h.config.FS.PathJoin(testDirectory, name))
		require.NoError(h.t, err)
		content, err := io.ReadAll(file)
		require.NoError(h.t, err)
		require.NoError(h.t, file.Close())
		if bytes.Contains(content, data) {
			foundNames = append(foundNames, name)
		}
	}
	return foundNames
}

// A peer's repair keeps the store frozen.
func TestFrozenStoreErasesAValueOrReportsTheDelay(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		limits := smallPolicy
		limits.minCodedBytes = 1 << 30
		h := newHarness(t, 1, Config{FS: vfs.NewMem()}, limits)
		value := make([]byte, tracedValueBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		h.put("traced", string(value))
		h.publish()
		h.flush()
		frozen := h.store.Freeze()
		h.delete("traced")
		h.publish()
		h.flush()
		h.expireBefore(len(h.roots) - 1)
		h.runErasure()

		var violation error
		if names := h.findFilesWith(value[100:116]); len(names) > 0 && !h.store.isErasureDue() {
			violation = fmt.Errorf("the erasure counts as complete, but the value is in %v", names)
		}
		knownbug.ExpectFailure(t, "engine-3", violation)
		frozen.Close()
		require.NoError(t, h.store.compact())
		require.Empty(t, h.findFilesWith(value[100:116]))
	})
}

// A replica calls ShouldFlush only after a publish, or if one of the three conditions of its maintenance holds.
func TestIdleMemtablesDoNotKeepThrottlingAnotherStore(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const storeCount, budgetBytes = 16, 1 << 20
		environment := newTestEnvironment(t, Config{FS: vfs.NewMem(), UnflushedBytes: budgetBytes}, defaultPolicy)
		var workloads []*workload
		for index := range storeCount {
			workloads = append(workloads, newWorkload(t, environment, fmt.Sprint("/store", index), 10_000))
		}
		// The first store takes most of the budget, and each later one its share, so none flushes while it is written.
		hot, idle, targetBytes := workloads[0], workloads[1:], int64(budgetBytes*9/10)
		for _, w := range idle {
			for w.isUniform = true; w.store.active.getMemoryBytes() < targetBytes; {
				w.write(10)
			}
			targetBytes = budgetBytes / storeCount
		}
		time.Sleep(time.Minute)
		hot.write(10)
		store := idle[0].store
		needsMaintenance := store.HasPendingCheckpoint() || store.HasExcessReplayWork() || store.NeedsErasureCheckpoint()
		var violation error
		if limit := hot.store.GetFlushRateLimit(); !math.IsInf(limit, 1) && !needsMaintenance {
			violation = fmt.Errorf("a store is limited to %.0f bytes per second by memtables that have been idle for a minute", limit)
		}
		knownbug.ExpectFailure(t, "overload-2", violation)
		idle[0].flush()
		require.True(t, math.IsInf(hot.store.GetFlushRateLimit(), 1))
	})
}
