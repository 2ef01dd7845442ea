package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

const exhaustionDuration = 10 * time.Second

// exhaustDisk blocks a node's log for exhaustionDuration, and has it give its leaderships away.
func (s *simulator) exhaustDisk(id NodeID) {
	node := s.getNode(id)
	node.isDiskExhausted, node.diskStalledUntil = true, s.now+exhaustionDuration
	node.process.host.drainUntil.Store(int64(node.process.host.getTimestamp()) + int64(exhaustionDuration))
	s.schedule(exhaustionDuration, func() { node.isDiskExhausted = false })
}

func TestLeaderKeepsServingReadsIfNoQuorumCanStoreVotes(t *testing.T) {
	for name, injectFaults := range map[string]func(*simulator){
		"two full disks":       func(s *simulator) { s.exhaustDisk(1); s.exhaustDisk(2) },
		"full disk, dead node": func(s *simulator) { s.kill(2); s.exhaustDisk(1) },
		"two hung disks": func(s *simulator) {
			s.getNode(1).diskStalledUntil, s.getNode(2).diskStalledUntil = s.now+exhaustionDuration, s.now+exhaustionDuration
		},
		"hung disk, dead node": func(s *simulator) {
			s.kill(2)
			s.runFor(time.Second)
			s.getNode(1).diskStalledUntil = s.now + exhaustionDuration
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newThreeReplicaSimulator(t, 3)
			s.runFor(time.Second)
			injectFaults(s)
			s.submitWrite(0, func() {})
			s.runFor(exhaustionDuration - 2*time.Second)
			readError := ErrNoLeader
			s.submitRead(s.findReplica(3, 0), func(err error) { readError = err })
			s.runFor(time.Second)
			require.NoError(t, readError)
			s.start(2)
			s.verifyConvergence()
		})
	}
}

func TestLeaderWithTheOnlyFullDiskHandsOver(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.exhaustDisk(1)
	require.Less(t, s.write(0, 1), time.Second)
}

// Peers avoid leadership while they stop, while their disks are low, and while they are unhealthy.
func TestLeaderThatCannotWriteItsLogHandsOverToAPeerThatAvoidsLeadership(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	for _, node := range s.nodes[1:] {
		node.process.host.drainUntil.Store(int64(node.process.host.getTimestamp()) + int64(drainDuration))
	}
	s.runFor(time.Second)
	s.getNode(1).diskStalledUntil = s.now + time.Minute
	s.startLoad(50 * time.Millisecond)
	s.runUntil(3*time.Second, "another leader", func() bool { return s.findLeader(0) > 1 })
	s.write(0, 1)
	term := s.getStatus(2).Term
	s.runFor(10 * time.Second)
	require.Equal(t, term, s.getStatus(2).Term)
}

func TestLeaderStaysWhileAllDisksStallRepeatedly(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	term := s.getStatus(1).Term
	s.startLoad(50 * time.Millisecond)
	s.repeatFor(30*time.Second, 2100*time.Millisecond, func() {
		for _, node := range s.nodes {
			node.diskStalledUntil = s.now + 2*time.Second
		}
	})
	s.runFor(30 * time.Second)
	require.Equal(t, term, s.getStatus(1).Term)
}

func TestReadsContinueIfTheOtherDisksFillDuringAHandover(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.runFor(time.Second)
	s.dropMessage = func(m message) bool {
		if isRaftMessage(m, pb.MsgTimeoutNow) && !s.getNode(3).isDiskExhausted {
			s.exhaustDisk(2)
			s.exhaustDisk(3)
		}
		return false
	}
	s.exhaustDisk(1)
	s.runFor(exhaustionDuration - 2*time.Second)
	require.True(t, s.getNode(3).isDiskExhausted, "no handover has started")
	readError := ErrNoLeader
	s.submitRead(s.findReplica(3, 0), func(err error) { readError = err })
	s.runFor(time.Second)
	knownbug.ExpectFailure(t, "ttiming-5", readError)
	s.verifyConvergence()
}

func TestLeaderWithAHungDiskHandsOverBesideASlowFollower(t *testing.T) {
	s := newSimulator(t, 1, 3)
	// Group 1 keeps the slow disk busy.
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}, 1: {3, 2, 1}})
	s.write(0, 3)
	s.getNode(2).syncDuration = 600 * time.Millisecond
	s.startLoad(10 * time.Millisecond)
	// A real log's oldest write is never younger than one sync, so a flag that a slow sync sets would be permanent.
	for range 40 {
		s.runFor(50 * time.Millisecond)
		require.EqualValues(t, 1, s.findLeader(0))
		require.Zero(t, s.findReplica(1, 0).findPeer(2).reply.flags&flagCannotAppend)
	}
	s.getNode(1).diskStalledUntil = s.now + time.Minute
	s.runUntil(10*time.Second, "another leader", func() bool { return s.findLeader(0) > 1 })
}

// The only write belongs to group 1. Unless node 3 is a member of that group, only a probe shows that its disk hangs.
func TestIdleGroupKeepsServingReadsBesideAnIdleHungDisk(t *testing.T) {
	checkRead := func(writtenNodes ...NodeID) error {
		s := newSimulator(t, 1, 4)
		s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}, 1: writtenNodes})
		s.runFor(time.Second)
		s.getNode(1).diskStalledUntil, s.getNode(3).diskStalledUntil = s.now+exhaustionDuration, s.now+exhaustionDuration
		s.submitWrite(1, func() {})
		s.runFor(exhaustionDuration - 2*time.Second)
		readError := ErrNoLeader
		s.submitRead(s.findReplica(2, 0), func(err error) { readError = err })
		s.runFor(time.Second)
		return readError
	}
	require.NoError(t, checkRead(1, 3, 4))
	require.NoError(t, checkRead(1, 2, 4))
}
