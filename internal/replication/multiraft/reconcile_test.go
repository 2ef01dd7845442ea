package multiraft

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func (s *simulator) getStats(node NodeID) Stats { return s.getNode(node).process.host.Stats() }

// newSmallLogSimulator cuts off a lagging follower after a few seconds of load.
func newSmallLogSimulator(t *testing.T) *simulator {
	s := newSimulator(t, 1, 4)
	s.retentionBytes, s.maxLogBytes = 4<<10, 256<<10
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}, 1: {1, 2, 3}})
	return s
}

func TestMoveToDisjointNodesKeepsWrites(t *testing.T) {
	s := newThreeReplicaSimulator(t, 6)
	stopLoad := s.startLoad(10 * time.Millisecond)
	s.runFor(time.Second)
	s.setDesiredNodes(0, 4, 5, 6)
	for !s.isHealthy() {
		require.Less(t, s.write(0, 1), 200*time.Millisecond)
		require.Less(t, s.now, 20*time.Second)
	}
	stopLoad()
	s.verifyConvergence()
}

func TestReplicaRemovedWhileDownIsDeleted(t *testing.T) {
	s := newThreeReplicaSimulator(t, 6)
	s.write(0, 20)
	s.kill(3)
	s.setDesiredNodes(0, 4, 5, 6)
	s.waitUntilHealthy()
	require.Contains(t, s.getNode(3).machines.images, GroupID(0))
	s.start(3)
	s.getNode(3).process.host.SetDesiredNodes(0, 0, []NodeID{1, 2, 3})
	s.runFor(100 * time.Millisecond)
	s.verifyConvergence()
}

func TestDamagedVoterIsKeptWhileQuorumNeedsIt(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.write(0, 20)
	s.kill(3)
	s.runFor(time.Second)
	s.findReplica(2, 0).group.ReportDamage(errors.New("bad checksum"))
	require.False(t, s.getStatus(2).Serving)
	s.runFor(10 * time.Millisecond)
	require.Contains(t, s.getStatus(2).StalledReason, "bad checksum")

	s.write(0, 300)
	require.EqualValues(t, 2, s.findReplica(2, 0).id)
	require.Contains(t, s.getNode(2).machines.images, GroupID(0))
	s.start(3)
	s.verifyConvergence()
	s.requireRebuild(2, true)
}

func TestDamagedVoterBehindLogStillFormsQuorum(t *testing.T) {
	s := newSmallLogSimulator(t)
	s.kill(3)
	stopLoad := s.startLoad(2 * time.Millisecond)
	s.runUntil(time.Minute, "truncation", func() bool { return s.findReplica(1, 0).getBaseIndex() > 100 })
	stopLoad()
	s.kill(2)
	s.getNode(3).machines.corrupt[0] = true
	s.start(3)
	s.write(0, 3)
	s.start(2)
	s.verifyConvergence()
}

func TestDamagedSoleVoterKeepsItsData(t *testing.T) {
	s := newSimulator(t, 1, 1)
	s.bootstrap(map[GroupID][]NodeID{0: {1}})
	s.write(0, 20)
	s.findReplica(1, 0).group.ReportDamage(errors.New("read error"))
	s.runFor(time.Minute)
	s.requireNoWrites()
	s.kill(1)
	s.start(1)
	s.verifyConvergence()
}

func TestMachineOutsideLogIsRebuilt(t *testing.T) {
	for name, index := range map[string]uint64{"behind": 1, "ahead": 1000} {
		t.Run(name, func(t *testing.T) {
			s := newThreeReplicaSimulator(t, 3)
			s.write(0, 40)
			s.runFor(time.Second)
			s.kill(2)
			s.getNode(2).machines.images[0] = machineImage{Index: index}
			s.start(2)
			s.verifyConvergence()
			s.requireRebuild(2, true)
		})
	}
}

func TestCrashBetweenRestoreAndLogRecord(t *testing.T) {
	s := newSmallLogSimulator(t)
	s.kill(3)
	stopLoad := s.startLoad(time.Millisecond)
	s.runFor(5 * time.Second)
	stopLoad()
	s.getNode(3).machines.afterRestore = func() { s.schedule(0, func() { s.kill(3) }) }
	s.start(3)
	s.runUntil(5*time.Second, "a restore", func() bool { return s.getNode(3).process == nil })
	s.start(3)
	s.verifyConvergence()
	// A damaged replica counts in quorums without holding a usable copy, so one more fault would lose writes.
	require.Zero(t, s.getStats(3).DamagedReplicaCount)
	require.EqualValues(t, 3, s.findReplica(3, 0).id)
}

func TestScenarioCrashMidApply(t *testing.T) {
	for name, node := range map[string]NodeID{"leader diverges": 1, "follower diverges": 2} {
		t.Run(name, func(t *testing.T) {
			s := newThreeReplicaSimulator(t, 3)
			s.runFor(time.Second)
			diverged := s.findReplica(node, 0)
			s.divergedNode = node
			s.getNode(node).machines.getMachine(0).state.Digest[0]++
			s.submitWrite(0, func() {})
			s.runUntil(time.Second, "detection", func() bool { return !diverged.group.GetStatus().Serving })
			s.divergedNode = 0

			s.runFor(10 * time.Millisecond)
			s.kill(node)
			s.start(node)
			s.runFor(20 * time.Millisecond)
			require.False(t, s.getStatus(node).Serving)
			s.verifyConvergence()
			for _, r := range s.listReplicas(0) {
				s.requireRebuild(r.id.GetNodeID(), r.id.GetNodeID() == node)
			}
		})
	}
}

func TestAbsentFollowerCatchesUpFromLog(t *testing.T) {
	s := newSmallLogSimulator(t)
	s.kill(3)
	s.write(0, 100)
	s.kill(1)
	s.start(1)
	s.write(0, 100)
	s.start(3)
	s.verifyConvergence()
	require.Zero(t, s.getStats(3).SnapshotsReceived)
}

func TestLogStaysBounded(t *testing.T) {
	s := newSmallLogSimulator(t)
	for _, node := range s.nodes {
		node.machines.flushInterval = 1 << 40
	}
	s.kill(3)
	s.findReplica(2, 1).group.ReportDamage(errors.New("bad checksum"))
	s.startLoad(2 * time.Millisecond)
	for range 100 {
		s.runFor(200 * time.Millisecond)
		require.Less(t, s.getNode(1).process.log.Stats().RetainedBytes, 2*s.maxLogBytes)
		require.Less(t, s.getNode(2).process.log.Stats().RetainedBytes, 2*s.maxLogBytes)
	}
	require.Greater(t, int64(s.getNode(1).process.log.Stats().WrittenBytes), 4*s.maxLogBytes)
}

func TestScenarioEndlessRebuild(t *testing.T) {
	s := newSmallLogSimulator(t)
	s.snapshotDuration = 8 * time.Second
	stopLoad := s.startLoad(2 * time.Millisecond)
	s.runFor(2 * time.Second)
	writtenBytes := s.getNode(1).process.log.Stats().WrittenBytes
	s.setDesiredNodes(0, 4, 1, 2)
	s.runUntil(20*time.Second, "node 4 as the leader", func() bool { return s.findLeader(0) == 4 })
	stopLoad()
	s.verifyConvergence()
	require.Greater(t, int64(s.getNode(1).process.log.Stats().WrittenBytes-writtenBytes), s.maxLogBytes)
	require.EqualValues(t, 1, s.getStats(4).SnapshotsReceived)
}

func TestRetainedEntriesDoNotFillTheDisk(t *testing.T) {
	for name, startFault := range map[string]func(*simulator){
		"rebuild":        func(s *simulator) { s.setDesiredNodes(0, 1, 2, 4) },
		"absent_replica": func(s *simulator) { s.kill(3) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSmallLogSimulator(t)
			s.snapshotDuration = 8 * time.Second
			stopLoad := s.startLoad(2 * time.Millisecond)
			s.runFor(2 * time.Second)
			for _, node := range s.nodes {
				node.logSpaceBytes = s.maxLogBytes / 4
			}
			startFault(s)
			for range 40 {
				s.runFor(200 * time.Millisecond)
				for _, node := range []NodeID{1, 2} {
					require.Less(t, s.getNode(node).process.log.Stats().RetainedBytes, s.maxLogBytes*3/4, "node %d", node)
				}
			}
			stopLoad()
			s.snapshotDuration = 20 * time.Millisecond
			s.start(3)
			s.verifyConvergence()
		})
	}
}

func TestSnapshotsInFlightAreBounded(t *testing.T) {
	s, groups := newSimulator(t, 1, 3), map[GroupID][]NodeID{}
	for id := range GroupID(20) {
		groups[id] = []NodeID{1, 2, 3}
	}
	s.bootstrap(groups)
	for _, id := range s.listGroups() {
		s.write(id, 17)
	}
	s.runFor(time.Second)
	s.snapshotDuration = time.Second
	s.wipeDisk(3)
	s.start(3)
	var highestCount int32
	s.runUntil(time.Minute, "a rebuild", func() bool {
		highestCount = max(highestCount, s.getNode(1).process.host.sendingSnapshots.Load())
		return s.isHealthy()
	})
	require.EqualValues(t, maxSendingSnapshots, highestCount)
}

func TestLeaderWithOldPlacementDoesNotUndoMove(t *testing.T) {
	s := newThreeReplicaSimulator(t, 4)
	// Node 2 does not learn of the move.
	uninformed := s.getNode(2).process
	s.getNode(2).process = nil
	s.setDesiredNodes(0, 1, 2, 4)
	s.getNode(2).process = uninformed
	s.waitUntilHealthy()
	s.dropMessage = func(m message) bool { return m.from.GetNodeID() == 4 && isRaftMessage(m, pb.MsgPreVote) }
	s.kill(1)
	s.runUntil(10*time.Second, "node 2 as the leader", func() bool { return s.findLeader(0) == 2 })

	s.runFor(10 * time.Second)
	require.ElementsMatch(t, []NodeID{1, 2, 4}, s.findReplica(2, 0).group.GetMembers().Voters)
}
