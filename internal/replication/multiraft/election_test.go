package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

// All durations here are simulated, so they do not depend on the machine.
func TestFailoverGap(t *testing.T) {
	faults := []struct {
		name   string
		inject func(*simulator)
		limit  time.Duration
	}{
		{"kill", func(s *simulator) { s.kill(1) }, 300 * time.Millisecond},
		{"pause", func(s *simulator) { s.getNode(1).pausedUntil = s.now + time.Minute }, time.Second},
		{"partition", func(s *simulator) { s.isolate(1) }, time.Second},
		{"disk stall", func(s *simulator) { s.getNode(1).diskStalledUntil = s.now + time.Minute }, 2 * time.Second},
	}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			var longestGap time.Duration
			for seed := range uint64(20) {
				s := newSimulator(t, seed, 3)
				s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
				s.startLoad(5 * time.Millisecond)
				s.runFor(s.drawDuration(time.Second))
				fault.inject(s)
				longestGap = max(longestGap, s.write(0, 1))
			}
			t.Logf("longest gap: %v", longestGap)
			require.Less(t, longestGap, fault.limit)
		})
	}
}

func TestSimultaneousCampaignsDoNotSplitVote(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.runFor(time.Second)
	term := s.getStatus(1).Term
	s.isolate(1)
	for _, node := range []NodeID{2, 3} {
		r := s.findReplica(node, 0)
		r.worker.post(r.campaign)
	}
	require.Less(t, s.write(0, 1), 100*time.Millisecond)
	require.Equal(t, term+1, s.getStatus(2).Term)
}

func TestLeaderIsElectedSoonAfterLongPartition(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	term := s.getStatus(1).Term
	s.isolate(1)
	s.isolate(2)
	s.runFor(5 * time.Minute)
	require.Equal(t, term, s.getStatus(2).Term)
	s.heal()
	require.Less(t, s.write(0, 1), 600*time.Millisecond)
}

// stallDisksBriefly makes the disks of nodes count as slow for the next seconds, although they work again.
func (s *simulator) stallDisksBriefly(nodes ...NodeID) {
	for _, node := range nodes {
		s.getNode(node).diskStalledUntil = s.now + 700*time.Millisecond
	}
	s.runFor(800 * time.Millisecond)
}

func TestSlowFsyncOnAllNodesDoesNotDelayElectionAfterPartition(t *testing.T) {
	var longestGap time.Duration
	for seed := range uint64(100) {
		s := newSimulator(t, seed, 3)
		s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
		s.startLoad(50 * time.Millisecond)
		s.stallDisksBriefly(1, 2, 3)
		s.isolate(1)
		s.isolate(NodeID(1 + seed%2))
		s.runFor(time.Second + s.drawDuration(2*time.Second))
		s.heal()
		longestGap = max(longestGap, s.write(0, 1))
	}
	t.Logf("longest gap: %v", longestGap)
	require.Less(t, longestGap, 600*time.Millisecond)
}

func TestFollowerWithSlowDiskCampaignsLast(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulator(t, seed, 3)
		s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
		stopLoad := s.startLoad(50 * time.Millisecond)
		s.stallDisksBriefly(2)
		stopLoad()
		s.runFor(200*time.Millisecond + s.drawDuration(time.Second))
		[]func(NodeID){s.kill, s.isolate}[seed%2](1)
		s.write(0, 1)
		require.EqualValues(t, 3, s.findLeader(0))
	}
}

func TestRestartElectsWithoutWaitingOrDisturbingLeader(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	term := s.getStatus(1).Term
	s.kill(2)
	s.start(2)
	s.verifyConvergence()
	require.Equal(t, term, s.getStatus(1).Term)

	for _, stop := range []func(NodeID){s.kill, s.cutPower} {
		for _, node := range s.nodes {
			stop(node.id)
		}
		for _, node := range s.nodes {
			s.start(node.id)
		}
		require.Less(t, s.write(0, 1), 400*time.Millisecond)
		s.verifyConvergence()
	}
}

func TestSimultaneousCampaignsElectThePreferredNode(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.setDesiredNodes(0, 3, 2, 1)
	s.verifyConvergence()
	for _, node := range s.nodes {
		s.kill(node.id)
	}
	for _, node := range s.nodes {
		s.start(node.id)
	}
	s.runFor(maxWakeDelay) // No election timer has expired yet.
	for _, node := range s.nodes {
		r := s.findReplica(node.id, 0)
		r.worker.post(r.campaign)
	}
	s.write(0, 1)
	require.EqualValues(t, 3, s.findLeader(0))
}

// Only node 1 can win, and it may first learn the term that node 2 has taken for its recovery.
// Its rank may delay it once.
func TestRecoveryTermDoesNotDelayElection(t *testing.T) {
	for _, desiredNodes := range [][]NodeID{{1, 2, 3}, {3, 2, 1}} {
		var longestGap time.Duration
		for seed := range uint64(40) {
			s := newSimulator(t, seed, 3)
			s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
			s.write(0, 1)
			loseMajorityCopy(s)
			s.kill(1)
			s.setDesiredNodes(0, desiredNodes...)
			s.start(2)
			s.start(3)
			s.runFor(2*time.Second + s.drawDuration(time.Second))
			s.isolate(1)
			s.start(1)
			s.runFor(s.drawDuration(300 * time.Millisecond))
			s.heal()
			longestGap = max(longestGap, s.write(0, 1))
		}
		t.Logf("longest gap with the order %v: %v", desiredNodes, longestGap)
		require.Less(t, longestGap, 700*time.Millisecond)
	}
}

func TestSlowDisksCauseNoElection(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	term := s.getStatus(1).Term
	for _, node := range s.nodes {
		node.syncDuration = 1500 * time.Millisecond
	}
	s.startLoad(50 * time.Millisecond)
	s.write(0, 10)
	require.Equal(t, term, s.getStatus(1).Term)

	s.kill(1)
	s.write(0, 1)
	require.LessOrEqual(t, s.getStatus(2).Term, term+3)
}

func TestPauseOfAllNodesCausesNoElection(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	term := s.getStatus(1).Term
	for range 20 {
		for _, node := range s.nodes {
			node.pausedUntil = s.now + 2*time.Second + s.drawDuration(300*time.Millisecond)
		}
		s.write(0, 2)
	}
	require.Equal(t, term, s.getStatus(1).Term)
}

func TestLeadershipReturnsToPreferredNode(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.kill(1)
	s.write(0, 5)
	s.start(1)
	duration := s.runUntil(5*time.Second, "node 1 as the leader", func() bool { return s.findLeader(0) == 1 })
	require.GreaterOrEqual(t, duration, time.Duration(stableTicks)*tickInterval)
}

func TestCandidateDoesNotLeadBeforeItsTermIsDurable(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulator(t, seed, 5)
		s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3, 4, 5}})
		s.runFor(time.Second)
		stalledUntil, earlyVoters := s.now+300*time.Millisecond, map[ReplicaID]bool{}
		s.getNode(2).diskStalledUntil = stalledUntil
		// The others must learn of the kill first, or they refuse the pre-vote.
		s.getNode(2).pausedUntil = s.now + 10*s.maxDelay
		s.dropMessage = func(m message) bool {
			if isRaftMessage(m, pb.MsgApp) && m.from == 2 {
				require.GreaterOrEqual(t, s.now, stalledUntil, "seed %d", seed)
			}
			if isRaftMessage(m, pb.MsgVoteResp) && !m.body.(raftMessage).GetReject() && s.now < stalledUntil {
				earlyVoters[m.from] = true
			}
			return isRaftMessage(m, pb.MsgPreVote) && m.from != 2
		}
		s.kill(1)
		s.write(0, 1)
		require.EqualValues(t, 2, s.findLeader(0), "seed %d", seed)
		require.Len(t, earlyVoters, 3, "seed %d: expected a quorum of votes during the stall", seed)
	}
}

func TestIsolatedReplicasStopConfirmingAndReading(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	getConfirmationAge := func(node NodeID) time.Duration {
		return s.getNode(node).process.getTime().Sub(s.getStatus(node).ConfirmedAt)
	}
	s.runFor(time.Second)
	for range 100 {
		s.runFor(10 * time.Millisecond)
		require.Less(t, getConfirmationAge(1), 150*time.Millisecond)
		require.Less(t, getConfirmationAge(2), 450*time.Millisecond)
	}

	s.isolate(1)
	s.isolate(2)
	var results []error
	for _, r := range s.listReplicas(0) {
		s.submitRead(r, func(err error) { results = append(results, err) })
	}
	s.runFor(2 * time.Second)
	require.Equal(t, []error{ErrNoLeader, ErrNoLeader, ErrNoLeader}, results)
	for _, node := range s.nodes {
		require.GreaterOrEqual(t, getConfirmationAge(node.id), 2*time.Second)
	}
}

func TestSoleVoterReadsWaitForItsFirstEntry(t *testing.T) {
	s := newSimulator(t, 1, 1)
	s.bootstrap(map[GroupID][]NodeID{0: {1}})
	s.write(0, 3)
	s.kill(1)
	s.getNode(1).syncDuration = 50 * time.Millisecond
	s.start(1)
	s.runFor(10 * time.Millisecond)
	for range 100 {
		s.submitRead(s.findReplica(1, 0), func(error) {})
		s.runFor(5 * time.Millisecond)
	}
	require.Positive(t, s.readCount)
}

// Neither a preferred successor with a shorter log, nor one that learns of the kill first, leaves the election to a timer.
func TestKilledLeaderIsReplacedWithinOneTick(t *testing.T) {
	for seed := range uint64(40) {
		s := newSimulator(t, seed, 3)
		s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
		s.write(0, 3)
		s.runFor(time.Second)
		if seed%2 == 0 {
			s.blockedLinks[[2]NodeID{1, 2}] = true
			s.write(0, 1)
			s.heal()
		}
		s.runFor(5 * time.Millisecond)
		s.kill(1)
		s.runUntil(tickInterval+20*time.Millisecond, fmt.Sprint("a leader with seed ", seed), func() bool { return s.findLeader(0) != 0 })
	}
}

func TestReadsThatWaitForAKilledLeaderEndWithTheElection(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulator(t, seed, 3)
		s.isBusy = seed%2 == 0
		s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
		s.startLoad(10 * time.Millisecond)
		s.runFor(time.Second + s.drawDuration(heartbeatInterval))
		s.kill(1)
		pendingCount := 0
		for range 10 {
			for _, r := range s.listReplicas(0) {
				pendingCount++
				s.submitRead(r, func(err error) {
					require.NoError(t, err)
					pendingCount--
				})
			}
			s.runFor(2 * time.Millisecond)
		}
		s.runUntil(2*tickInterval, fmt.Sprint("all reads with seed ", seed), func() bool { return pendingCount == 0 })
	}
}
