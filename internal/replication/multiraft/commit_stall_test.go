package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestLeaderWhoseEntriesAreLostYields(t *testing.T) {
	for seed := range uint64(10) {
		nodes := []NodeID{1, 2, 3, 4, 5}[:3+seed%2*2]
		s := newSimulator(t, seed, len(nodes))
		s.bootstrap(map[GroupID][]NodeID{0: nodes})
		s.write(0, 3)
		s.dropMessage = func(m message) bool { return isRaftMessage(m, pb.MsgApp) && m.from.GetNodeID() == 1 }
		require.Less(t, s.write(0, 1), 5*time.Second)
		for range 30 {
			require.Less(t, s.write(0, 1), time.Second, "the preferred node has taken the leadership back")
			s.runFor(time.Second)
		}
		s.dropMessage = nil
		s.runUntil(time.Minute, "node 1 as the leader", func() bool { return s.findLeader(0) == 1 })
	}
}

func TestLeadershipSettlesWhileAllNodesLoseEntries(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.dropMessage = func(m message) bool { return isRaftMessage(m, pb.MsgApp) }
	s.startLoad(50 * time.Millisecond)
	s.runFor(15 * time.Second)
	term := s.getStatus(1).Term
	s.runFor(40 * time.Second)
	require.Equal(t, term, s.getStatus(1).Term, "an entry that is merely slow would never arrive")
	s.dropMessage = nil
	require.Less(t, s.write(0, 1), 2*time.Second)
}
