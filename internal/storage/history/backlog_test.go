package history

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestMergeBacklogLimitsTheWriteRateUntilItIsMerged(t *testing.T) {
	limits := smallPolicy
	limits.maxMergeBacklogBytes = 100 << 10
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, limits)
	measureRate := func() float64 {
		h.store.reportMergeBacklog(h.store.measureMergeBacklog())
		return h.store.GetMergeRateLimit()
	}
	h.writeSegments(40)
	require.True(t, math.IsInf(measureRate(), 1), "a conversion is no backlog")
	h.writeSegments(40)
	require.EqualValues(t, minSlowedBytesPerSecond, measureRate())
	idle, _, err := h.environment.Open("/data/shards/8")
	require.NoError(t, err)
	require.True(t, math.IsInf(idle.GetMergeRateLimit(), 1))
	require.NoError(t, h.store.compact())
	require.True(t, math.IsInf(measureRate(), 1))
	require.Greater(t, h.environment.mergeRate.mergedBytes.Load(), 2*limits.maxMergeBacklogBytes)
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

// A load of 1 GB/s meets a node that merges 40 MB/s, in bursts with pauses of 20 s.
func TestMergeLimitBoundsTheBacklogAndStarvesNoStore(t *testing.T) {
	const limitBytes, storeCount, mergedBytesPerSecond = 1 << 30, 10, 40e6
	for _, obedientCount := range []float64{1, storeCount} {
		var meter mergeRateMeter
		var backlogBytes float64
		for second := range 600 {
			rate := min(1e9/storeCount, meter.getRateLimit(int64(backlogBytes/storeCount), int64(backlogBytes), limitBytes, storeCount))
			backlogBytes += obedientCount*rate + (storeCount-obedientCount)*1e9/storeCount
			if second/20%2 == 0 {
				backlogBytes -= 2 * mergedBytesPerSecond
				meter.mergedBytes.Add(2 * mergedBytesPerSecond)
			}
			meter.finishInterval(time.Second, backlogBytes > 0)
			require.Greater(t, rate, mergedBytesPerSecond/3/storeCount)
			require.Equal(t, obedientCount < storeCount && second > 1, backlogBytes > 2*limitBytes, "second %d", second)
		}
	}
}

func TestMergeWaitsWhileTheFlushesAreBehindUnlessItIsUrgent(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		h := newHarness(t, 1, Config{FS: vfs.NewMem(), Yield: func(context.Context, time.Duration) {}}, smallPolicy)
		measureWait := func() time.Duration {
			startedAt, sealedBytes := time.Now(), h.environment.config.UnflushedBytes/2
			h.environment.sealedBytes.Add(sealedBytes)
			time.AfterFunc(time.Minute, func() { h.environment.sealedBytes.Add(-sealedBytes) })
			(&mergeJob{reader: &reader{store: h.store}}).yieldIfDue()
			return time.Since(startedAt)
		}
		require.GreaterOrEqual(t, measureWait(), time.Minute)
		h.writeSegments(maxBacklogBatches * smallPolicy.segmentBatchFiles)
		require.Zero(t, measureWait())
	})
}
