package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
)

// writeInRounds submits a write for each of count batch windows, and waits for all.
func (s *simulator) writeInRounds(count int) {
	for range count {
		s.submitWrite(0, func() { count-- })
		s.runFor(20 * time.Millisecond)
	}
	s.runUntil(time.Second, "all acknowledgements", func() bool { return count == 0 })
}

func TestSteadyEntryTakesOneAppendAndOneReplyPerFollower(t *testing.T) {
	s, counts := newBusySimulator(t), map[pb.MessageType]int{}
	s.runFor(time.Second)
	s.dropMessage = func(m message) bool {
		if body, isRaft := m.body.(raftMessage); isRaft {
			counts[body.GetType()]++
		}
		return false
	}
	firstIndex := s.findReplica(1, 0).lastEntry.index
	s.writeInRounds(10)
	entryCount := int(s.findReplica(1, 0).lastEntry.index - firstIndex)
	s.runFor(tickInterval)
	require.Equal(t, 2*entryCount, counts[pb.MsgApp])
	require.Equal(t, 2*entryCount, counts[pb.MsgAppResp])
	for _, r := range s.listReplicas(0) {
		require.True(t, r.fastPath.isActive)
		require.LessOrEqual(t, r.fastPath.nodeLastEntry.index, firstIndex, "Raft has seen an entry")
	}
}

func TestFastPathContinuesWithoutADeadFollowerAndLetsItReturn(t *testing.T) {
	s := newBusySimulator(t)
	s.kill(3)
	s.writeInRounds(5)
	leader := s.findReplica(1, 0)
	firstIndex := leader.lastEntry.index
	s.writeInRounds(5)
	require.True(t, leader.fastPath.isActive)
	require.LessOrEqual(t, leader.fastPath.nodeLastEntry.index, firstIndex)
	s.start(3)
	s.verifyConvergence()
}

func TestIsolatedLeaderLeavesTheFastPathAndStepsDown(t *testing.T) {
	for _, hasWrites := range []bool{false, true} {
		s := newBusySimulator(t)
		s.runFor(3 * time.Second)
		require.True(t, s.findReplica(1, 0).fastPath.isActive)
		s.isolate(1)
		if hasWrites {
			s.startLoad(10 * time.Millisecond)
		}
		s.runUntil((2*checkQuorumHeartbeats+3)*heartbeatInterval, "the leader steps down", func() bool { return !s.getStatus(1).IsLeader })
	}
}

func TestLostLastAppendIsSentAgain(t *testing.T) {
	s := newBusySimulator(t)
	s.runFor(time.Second)
	s.dropMessage = func(m message) bool { return m.to == 3 }
	s.write(0, 1)
	s.dropMessage = nil
	s.runUntil(3*heartbeatInterval, "the follower has the entry", func() bool {
		return s.findReplica(3, 0).commitIndex == s.findReplica(1, 0).lastEntry.index
	})
}

// Replicas replay into Raft at arbitrary instants, with entries that are unsent, unsynced or unacknowledged.
func TestSimulationWithReplaysIntoRaft(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*scheduleCount+3)/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFaultSchedule(t, seed)
			f.isBusy = seed%2 == 0
			var interrupt func()
			interrupt = func() {
				for _, group := range f.listGroups() {
					if r := f.findReplica(NodeID(1+f.random.IntN(len(f.nodes))), group); r != nil {
						r.worker.post(r.leaveFastPath)
					}
				}
				f.schedule(f.drawDuration(20*time.Millisecond), interrupt)
			}
			interrupt()
			f.injectFaultsAndVerify()
		})
	}
}

// The follower answers only Raft's heartbeats, so it is not live, and the fast path skips it although Raft would probe it.
func TestSnapshotRequestDuringAReplayIntoRaftIsNotLost(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.retentionBytes, s.maxLogBytes = 32<<10, 64<<10
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	leader := s.findReplica(1, 0)
	s.write(0, 3)
	isTruncated := func() bool { return leader.getBaseIndex() > s.findReplica(3, 0).lastEntry.index }
	s.dropMessage = func(m message) bool {
		body, isRaft := m.body.(raftMessage)
		return m.to == 3 && (!isRaft || body.GetType() != pb.MsgHeartbeat) || m.from == 3 && isTruncated()
	}
	s.runFor(tickInterval) // An acknowledgement in flight would end the probing.
	peerHandler{leader.worker.host}.HandlePeerEvent(3, transport.PeerUnreachable)
	// No entry is in flight at a truncation, so the next one goes to the fast path.
	for !isTruncated() {
		tickCount := truncationIntervalTicks - leader.worker.tickCount%truncationIntervalTicks
		if tickCount > 2*heartbeatIntervalTicks {
			s.write(0, 5)
		} else {
			s.runFor(tickInterval)
		}
		require.Less(t, s.now, time.Minute)
	}
	s.write(0, 1)
	s.runFor(time.Second)
	s.dropMessage = nil
	s.verifyConvergence()
}
