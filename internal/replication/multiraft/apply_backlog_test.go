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

func TestApplyLagAfterARestartIsExcessiveOnlyIfItGrows(t *testing.T) {
	const replayTicks = 5 * ticksPerSecond
	var lag applyLag
	isExcessive := func(tick int64, appliedIndex, releasedIndex uint64) bool {
		lag.update(tick, appliedIndex, releasedIndex, max(releasedIndex, 100))
		return lag.isExcessive(tick)
	}
	require.False(t, isExcessive(0, 10, 10))
	require.False(t, isExcessive(replayTicks-1, 99, 200))
	require.False(t, isExcessive(replayTicks, 100, 200))
	require.False(t, isExcessive(2*replayTicks, 199, 300))
	require.True(t, isExcessive(2*replayTicks+maxApplyLagTicks+1, 199, 300))

	const currentTick = 3 * replayTicks
	require.False(t, isExcessive(currentTick, 300, 300))
	require.False(t, isExcessive(currentTick+1, 300, 400))
	require.True(t, isExcessive(currentTick+maxApplyLagTicks+3, 399, 400), "the replica has been current")
}
