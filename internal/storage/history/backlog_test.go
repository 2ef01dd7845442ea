package history

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestMergeBacklogLimitsTheWriteRateUntilItIsMerged(t *testing.T) {
	limits := smallPolicy
	limits.maxMergeBacklogBytes = 100 << 10
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, limits)
	measureRate := func() float64 {
		h.store.reportMergeBacklog(h.store.measureMergeBacklog())
		return h.store.GetWriteRateLimit()
	}
	h.writeSegments(40)
	require.True(t, math.IsInf(measureRate(), 1), "a conversion is no backlog")
	h.writeSegments(40)
	require.EqualValues(t, minSlowedBytesPerSecond, measureRate())
	idle, _, err := h.environment.Open("/data/shards/8")
	require.NoError(t, err)
	require.True(t, math.IsInf(idle.GetWriteRateLimit(), 1))
	require.NoError(t, h.store.compact())
	require.True(t, math.IsInf(measureRate(), 1))
}

// A load of 1 GB/s meets merges of various speeds.
func TestBacklogSettlesBelowTwiceItsLimit(t *testing.T) {
	const limitBytes, storeCount = 1 << 30, 10
	for _, mergedBytesPerSecond := range []float64{5e6, 50e6, 200e6} {
		var backlogBytes, rate float64
		for range 6000 {
			rate = min(1e9, storeCount*getSlowedRate(int64(backlogBytes/storeCount), int64(backlogBytes), limitBytes))
			backlogBytes += (rate - mergedBytesPerSecond) / 10
			require.Less(t, backlogBytes, 2.0*limitBytes)
		}
		require.InEpsilon(t, mergedBytesPerSecond, rate, 0.01)
	}
}
