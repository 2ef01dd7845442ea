package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestDeferredBacklogDelaysOnlyTheLaggingReplica(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	s.waitUntilHealthy()
	stopLoad := s.startLoad(20 * time.Millisecond)
	s.kill(3)
	s.runFor(10 * time.Second)

	leader := s.findReplica(1, 0)
	leader.worker.nextBacklogAt = leader.worker.now + timestamp(3*time.Second)
	commitIndex := leader.commitIndex
	s.start(3)
	s.runFor(2 * time.Second)
	require.NotEmpty(t, leader.worker.backlogAcknowledgements)
	require.Greater(t, leader.commitIndex, commitIndex+minBacklogEntries)

	s.waitUntilHealthy()
	stopLoad()
	s.verifyConvergence()
	require.Empty(t, leader.worker.backlogAcknowledgements)
}

func TestWorkerReadsNoEvictedEntryForAReturningFollower(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	s.startLoad(5 * time.Millisecond)
	s.kill(3)
	s.runFor(5 * time.Second)
	leader, commitIndex := s.getNode(1).process, s.findReplica(1, 0).commitIndex
	readCount := leader.log.Stats().DiskReadCount
	s.start(3)
	s.runUntil(500*time.Millisecond, "the follower has the backlog", func() bool { return s.findReplica(3, 0) != nil && s.findReplica(3, 0).commitIndex >= commitIndex })
	require.Zero(t, s.getStats(1).SnapshotsSent)
	require.Greater(t, leader.log.Stats().DiskReadCount, readCount+commitIndex/2)
	require.Zero(t, leader.workerDiskReadCount)
}

func TestFollowerThatDeniesAcknowledgedEntriesCausesNoStormOfAppends(t *testing.T) {
	s, appendCount := newThreeReplicaSimulator(t, 3), 0
	s.runFor(time.Second)
	leader := s.findReplica(1, 0)
	s.dropMessage = func(m message) bool {
		body, isRaft := m.body.(raftMessage)
		if !isRaft || m.to != 3 || body.GetType() != pb.MsgApp {
			return false
		}
		appendCount++
		rejection := new(raftMessageFields).reset(pb.MsgAppResp, 3, 1, body.GetTerm())
		rejection.index, rejection.reject = body.GetIndex(), true
		s.schedule(time.Millisecond, func() { leader.worker.post(func() { leader.handleRaftMessage(3, &rejection.message) }) })
		return true
	}
	s.write(0, 3)
	s.runFor(time.Second)
	require.Greater(t, appendCount, 3)
	require.Less(t, appendCount, 30)
}
