package history

import (
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// A replica calls ShouldFlush only after a publish, or if NeedsMaintenance holds.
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
		hot.write(10)
		require.False(t, math.IsInf(hot.store.GetFlushRateLimit(), 1))
		for _, w := range idle {
			if w.store.NeedsMaintenance() {
				require.True(t, w.store.ShouldFlush())
				w.flush()
			}
		}
		require.True(t, math.IsInf(hot.store.GetFlushRateLimit(), 1))
		require.EqualValues(t, 1, environment.Stats().FlushCount, "the flushes must end once the budget is met")
	})
}
