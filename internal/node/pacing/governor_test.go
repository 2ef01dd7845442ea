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

func TestOnlyALargeClusterWithSlowCommitsDelaysSmallEntries(t *testing.T) {
	for _, test := range []struct {
		nodeCount         int
		latency, expected time.Duration
	}{
		{99, time.Second, 0},
		{100, 3 * time.Millisecond, 0},
		{100, 8 * time.Millisecond, 30 * time.Millisecond},
		{1000, time.Second, 80 * time.Millisecond},
	} {
		governor := Governor{GetNodeCount: func() int { return test.nodeCount }}
		now := time.Unix(1_800_000_000, 0)
		for range 100 {
			now = now.Add(samplePeriod)
			governor.ObserveCommit(now, test.latency)
		}
		require.Equal(t, test.expected, governor.GetLargeClusterWindow(now).Round(time.Millisecond), "%+v", test)
	}
}

func TestRecentLatencyReactsWithinOneSamplePeriod(t *testing.T) {
	var governor Governor
	now := time.Unix(1_800_000_000, 0)
	governor.ObserveCommit(now, 0)
	window := governor.GetBatchWindow(now)
	for range recentCommitCount {
		governor.ObserveCommit(now, time.Second)
	}
	require.Equal(t, window, governor.GetBatchWindow(now))
	require.Equal(t, 635*time.Millisecond, governor.GetRecentLatency(now.Add(time.Second)).Round(time.Millisecond), "1 - (63/64)^64 of a second")
	require.Zero(t, governor.GetRecentLatency(now.Add(time.Second+time.Millisecond)))
}
