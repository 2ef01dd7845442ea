package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntervalsFollowCommitLatencyWithinBounds(t *testing.T) {
	var governor Governor
	now := time.Unix(1_800_000_000, 0)
	requireIntervalsMs := func(latency time.Duration, expected ...int64) {
		t.Helper()
		for range 300 {
			if now = now.Add(10 * time.Millisecond); latency > 0 {
				governor.ObserveCommit(now, latency)
			}
		}
		require.Equal(t, expected, []int64{
			governor.GetBatchWindow(now).Milliseconds(), governor.GetPublishInterval(now).Milliseconds(), governor.GetMaxTickInterval(now).Milliseconds(),
		})
	}
	requireIntervalsMs(time.Millisecond, 10, 25, 100)
	requireIntervalsMs(time.Minute, 40, 100, 230)
	requireIntervalsMs(0, 10, 25, 100)
}
