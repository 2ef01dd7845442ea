package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchWindowFollowsLoad(t *testing.T) {
	s, groups := newSimulator(t, 1, 1), map[GroupID][]NodeID{}
	for id := range GroupID(100) {
		groups[id] = []NodeID{1}
	}
	s.bootstrap(groups)
	s.runFor(time.Second)
	// countProposals writes to each of the first groupCount groups once per interval, for 200 ms.
	countProposals := func(groupCount GroupID, interval time.Duration) uint64 {
		before := s.getStats(1).ProposalCount
		for range 200 * time.Millisecond / interval {
			for id := range groupCount {
				s.submitWrite(id, func() {})
			}
			s.runFor(interval)
		}
		return s.getStats(1).ProposalCount - before
	}

	require.InDelta(t, 100*10, countProposals(100, time.Millisecond), 100, "every group proposes once per window")
	require.Equal(t, 20*time.Millisecond, s.getStats(1).BatchWindow)
	s.getNode(1).machines.getMachine(0).hasFullWrites = true
	require.InDelta(t, 99*10+200, countProposals(100, time.Millisecond), 100, "a full proposal is followed by the next in the same round")
	s.getNode(1).machines.getMachine(0).hasFullWrites = false
	s.runFor(time.Second)
	require.Zero(t, s.getStats(1).BatchWindow)

	s.getNode(1).syncDuration = 20 * time.Millisecond
	require.Greater(t, countProposals(1, 100*time.Microsecond), uint64(100), "a hot group does not wait for its fsync")
	s.runFor(time.Second)

	before := s.getStats(1).ProposalCount
	s.submitWrite(0, func() {})
	s.runFor(200 * time.Microsecond)
	require.Equal(t, before+1, s.getStats(1).ProposalCount, "an idle node proposes at once")
}

func TestQuietFollowerLearnsCommitAtOnce(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	for range 20 {
		s.runFor(s.drawDuration(time.Second))
		index := s.getStatus(1).AppliedIndex + 1
		s.submitWrite(0, func() {})
		s.runFor(15 * time.Millisecond)
		require.Equal(t, index, s.getStatus(3).AppliedIndex)
	}
}

func TestWakeAfterCallsMachineOnce(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.runFor(time.Second)
	machine := s.getNode(1).machines.getMachine(0)
	machine.wakeAfter, machine.takeCount = 25*time.Millisecond, 0
	machine.group.Wake()
	s.runFor(24 * time.Millisecond)
	require.Equal(t, 1, machine.takeCount)
	s.runFor(2 * time.Millisecond)
	require.Equal(t, 2, machine.takeCount)
	s.runFor(time.Second)
	require.Equal(t, 2, machine.takeCount)
}

func TestUnappliedProposalsAreBounded(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	for _, node := range s.nodes {
		node.diskStalledUntil = s.now + 3*time.Second
	}
	before, acknowledgedCount := s.getStats(1).ProposalCount, 0
	for range 1000 {
		s.submitWrite(0, func() { acknowledgedCount++ })
		s.runFor(2 * time.Millisecond)
	}
	require.Zero(t, acknowledgedCount)
	require.LessOrEqual(t, s.getStats(1).ProposalCount-before, uint64(maxUnappliedProposals))
	s.runFor(2 * time.Second)
	require.Equal(t, 1000, acknowledgedCount)
}

func TestAcknowledgementWaitsForMajorityFsync(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.getNode(2).diskStalledUntil, s.getNode(3).diskStalledUntil = s.now+time.Second, s.now+time.Minute
	require.False(t, s.tryWrite(0, 900*time.Millisecond))
	require.True(t, s.tryWrite(0, 200*time.Millisecond))
}
