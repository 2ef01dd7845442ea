package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderReportsTheApplyBacklogOfAQuorumOnly(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	s.waitUntilHealthy()
	leader := s.findLeader(0)
	first, second, group := s.getNode(leader%3+1), s.getNode((leader+1)%3+1), s.findReplica(leader, 0).group
	defer s.startLoad(20 * time.Millisecond)()
	s.runFor(time.Second)
	requireNoBacklog := func(duration time.Duration, description string) {
		for range duration / tickInterval {
			s.runFor(tickInterval)
			require.False(t, group.HasQuorumApplyBacklog(), description)
		}
	}

	first.applyStalledUntil = s.now + 10*time.Second
	requireNoBacklog(3*time.Second, "one slow follower")
	second.applyStalledUntil = s.now + 3*time.Second
	requireNoBacklog(900*time.Millisecond, "a burst")
	s.runUntil(time.Second, "two slow followers", group.HasQuorumApplyBacklog)
	s.runUntil(3*time.Second, "one follower has caught up", func() bool { return !group.HasQuorumApplyBacklog() })
	require.Equal(t, leader, s.findLeader(0))
}

// simulateSlowFollower commits offeredCount entries per heartbeat unless the follower, which applies 10 and starts backlogCount
// behind, reports a backlog. It returns the number of such reports, their longest series, and the largest backlog in the second half.
func simulateSlowFollower(backlogCount, offeredCount uint64) (reportCount, maxSeriesCount int, maxBacklogCount uint64) {
	const heartbeatCount = 1000
	var lag applyLag
	appliedIndex, commitIndex, seriesCount := uint64(1), 1+backlogCount, 0
	for heartbeat := range int64(heartbeatCount) {
		if lag.recordHeartbeat(heartbeat*heartbeatIntervalTicks, appliedIndex, commitIndex) {
			reportCount, seriesCount = reportCount+1, seriesCount+1
		} else {
			commitIndex, seriesCount = commitIndex+offeredCount, 0
		}
		appliedIndex = min(appliedIndex+10, commitIndex)
		if heartbeat > heartbeatCount/2 {
			maxSeriesCount, maxBacklogCount = max(maxSeriesCount, seriesCount), max(maxBacklogCount, commitIndex-appliedIndex)
		}
	}
	return reportCount, maxSeriesCount, maxBacklogCount
}

func TestApplyBacklogStaysBoundedWithoutLongPauses(t *testing.T) {
	for _, offeredCount := range []uint64{11, 15, 30} {
		_, maxSeriesCount, maxBacklogCount := simulateSlowFollower(0, offeredCount)
		require.LessOrEqual(t, maxBacklogCount, uint64(200), "%d offered", offeredCount)
		require.LessOrEqual(t, maxSeriesCount, 10, "%d offered", offeredCount)
	}
}

func TestApplyBacklogAfterARestartIsReportedOnlyIfItGrows(t *testing.T) {
	for _, backlogCount := range []uint64{0, 500, 2000} {
		reportCount, _, _ := simulateSlowFollower(backlogCount, 7)
		require.Zero(t, reportCount, "a replay of %d entries", backlogCount)
		reportCount, _, _ = simulateSlowFollower(backlogCount, 20)
		require.Positive(t, reportCount, "a replay of %d entries", backlogCount)
	}
}
