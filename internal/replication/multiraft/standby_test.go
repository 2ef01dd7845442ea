package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newStandbySimulator returns group 0 on nodes 1 to 3, with a standby replica on node 4.
func newStandbySimulator(t *testing.T, isBusy bool, roundTrip time.Duration) *simulator {
	s := newSimulator(t, 1, 4)
	s.isBusy, s.standbyID, s.remoteDelay = isBusy, 4, roundTrip/2
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	s.write(0, 3)
	return s
}

func TestStandbyLinkKeepsTheLeaderOnTheFastPath(t *testing.T) {
	for name, test := range map[string]struct {
		isBusy        bool
		writeInterval time.Duration
		impairLink    func(*simulator)
	}{
		"rounds":                {true, 20 * time.Millisecond, func(*simulator) {}},
		"many small entries":    {false, time.Millisecond, func(*simulator) {}},
		"a round trip of 1 s":   {true, 20 * time.Millisecond, func(s *simulator) { s.remoteDelay = 500 * time.Millisecond }},
		"too little throughput": {true, 20 * time.Millisecond, func(s *simulator) { s.remoteBytesPerSecond = 1500 }},
		"a cut":                 {true, 20 * time.Millisecond, func(s *simulator) { s.isolate(4) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStandbySimulator(t, test.isBusy, 80*time.Millisecond)
			test.impairLink(s)
			leader, host := s.findReplica(1, 0), s.getNode(1).process.host
			before, replayCount, nodeIndex := host.Stats(), 0, leader.fastPath.nodeLastEntry.index
			const duration = 6 * time.Second
			for range duration / test.writeInterval {
				s.submitWrite(0, func() {})
				s.runFor(test.writeInterval)
				if leader.fastPath.isActive && leader.fastPath.nodeLastEntry.index != nodeIndex {
					replayCount, nodeIndex = replayCount+1, leader.fastPath.nodeLastEntry.index
				}
			}
			after := host.Stats()
			proposalCount, slowCount := after.ProposalCount-before.ProposalCount, after.SlowProposalCount-before.SlowProposalCount
			t.Logf("%d of %d proposals took the slow path, and Raft had %d replays", slowCount, proposalCount, replayCount)
			require.Less(t, slowCount, proposalCount/20)
			require.Less(t, replayCount, int(3*duration/heartbeatInterval))
			s.heal()
			s.remoteDelay, s.remoteBytesPerSecond = 40*time.Millisecond, 0
			s.verifyConvergence()
		})
	}
}

func TestAwaitStandby(t *testing.T) {
	s := newStandbySimulator(t, false, 80*time.Millisecond)
	results := map[NodeID]error{}
	awaitLastEntry := func() {
		clear(results)
		s.write(0, 1)
		for node := NodeID(1); node <= 3; node++ {
			s.findReplica(node, 0).group.AwaitStandby(s.findReplica(1, 0).commitIndex, func(err error) { results[node] = err })
		}
	}
	requireResults := func(timeout time.Duration, expected error) {
		s.runUntil(timeout, "a result on each voter", func() bool { return len(results) == 3 })
		require.Equal(t, map[NodeID]error{1: expected, 2: expected, 3: expected}, results)
	}
	awaitLastEntry()
	require.Empty(t, results)
	requireResults(300*time.Millisecond, nil)
	require.Equal(t, s.findReplica(1, 0).commitIndex, s.findReplica(4, 0).durableIndex)

	s.isolate(4)
	awaitLastEntry()
	s.runFor(time.Second)
	require.Empty(t, results)
	requireResults(2*time.Second, ErrStandbyBehind)
	awaitLastEntry()
	require.Len(t, results, 3, "a standby replica that has stalled holds no further caller")

	s.heal()
	s.runFor(time.Second)
	awaitLastEntry()
	requireResults(300*time.Millisecond, nil)
}

func TestVotersMoveWhileTheStandbyIsCutOff(t *testing.T) {
	s := newSimulator(t, 1, 5)
	s.standbyID = 5
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	standby := s.findReplica(5, 0)
	s.isolate(5)
	s.setDesiredNodes(0, 2, 3, 4)
	s.runUntil(10*time.Second, "the removal of the source", func() bool { return s.findReplica(1, 0) == nil })
	require.Equal(t, []NodeID{5}, s.findReplica(2, 0).group.GetMembers().Learners)
	s.heal()
	s.verifyConvergence()
	require.Same(t, standby, s.findReplica(5, 0))
}

func TestRebootedStandbyKeepsItsReplicaBesideADeadVoter(t *testing.T) {
	s := newStandbySimulator(t, false, 80*time.Millisecond)
	id := s.findReplica(4, 0).id
	s.kill(3)
	s.cutPower(4)
	s.start(4)
	s.runFor(10 * time.Second)
	require.Equal(t, id, s.findReplica(4, 0).id)
	s.start(3)
	s.verifyConvergence()
	require.Equal(t, id, s.findReplica(4, 0).id)
}

// The last node is a distant standby node, and meets the same faults as the others.
func TestSimulationWithAStandby(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*scheduleCount+3)/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFaultSchedule(t, seed)
			f.simulator = newSimulator(t, seed, len(f.nodes)+1)
			f.standbyID, f.isBusy = NodeID(len(f.nodes)), seed%2 == 0
			f.remoteDelay = time.Duration(seed%3) * 75 * time.Millisecond
			if seed%4 == 1 {
				f.retentionBytes, f.maxLogBytes = 2<<10, 8<<10
			}
			f.injectFaultsAndVerify()
		})
	}
}
