package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TransferLeaderships gives up at the first poll at which requestTransfer is false.
func TestStoppingNodeHandsOverBesideASlowFollower(t *testing.T) {
	s := newSimulator(t, 1, 3)
	// Group 1 keeps the slow disk busy.
	s.bootstrap(map[GroupID][]NodeID{0: {1, 3, 2}, 1: {3, 2, 1}})
	s.write(0, 3)
	s.getNode(2).syncDuration = 600 * time.Millisecond
	s.startLoad(10 * time.Millisecond)
	s.runFor(2 * time.Second)
	// A real log's oldest write is never younger than one sync, unlike that of the simulator.
	leader, slowFollower := s.findReplica(1, 0), s.findReplica(2, 0)
	s.runUntil(5*time.Second, "the start of a sync", func() bool { return slowFollower.worker.getOldestWriteTicks() == 2 })
	// One slow sync excludes the leader's own vote, so the quorum needs that of the slow follower.
	s.getNode(1).diskStalledUntil = s.now + 400*time.Millisecond
	s.runUntil(time.Second, "a slow sync of the leader", func() bool { return leader.worker.getOldestWriteTicks() >= stallTicks })
	require.GreaterOrEqual(t, slowFollower.worker.getOldestWriteTicks(), stallTicks)
	require.EqualValues(t, 1, s.findLeader(0))
	host := s.getNode(1).process.host
	host.drainUntil.Store(int64(host.getTimestamp()) + int64(drainDuration))
	require.True(t, leader.requestTransfer(), "the drain gives up")
	s.runUntil(3*time.Second, "another leader", func() bool { return s.findLeader(0) > 1 })
}
