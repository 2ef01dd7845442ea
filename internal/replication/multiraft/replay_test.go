package multiraft

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowDownReplay makes each step of a replay take up to stepDuration, and stops unrequested flushes.
func (s *simulator) slowDownReplay(stepDuration time.Duration) {
	s.longTaskDuration = stepDuration
	for _, node := range s.nodes {
		node.machines.flushInterval = math.MaxUint32
	}
}

// countReplayedReplicas returns the number of replicas whose machine has reached index.
func (s *simulator) countReplayedReplicas(index uint64) (count int) {
	for _, group := range s.listGroups() {
		for _, r := range s.listReplicas(group) {
			if r.group.GetStatus().AppliedIndex >= index {
				count++
			}
		}
	}
	return count
}

func (s *simulator) checkAllLeaders(isExpected func(*replica) bool) bool {
	for _, group := range s.listGroups() {
		if leader := s.findLeader(group); leader == 0 || !isExpected(s.findReplica(leader, group)) {
			return false
		}
	}
	return true
}

func TestLeadersReplayBeforeFollowers(t *testing.T) {
	const groupCount, entryCount = 120, 2 * replayStepEntryCount
	s := newSimulator(t, 1, 3)
	groups := map[GroupID][]NodeID{}
	for id := range GroupID(groupCount) {
		groups[id] = []NodeID{1 + id%3, 1 + (id+1)%3, 1 + (id+2)%3}
	}
	s.bootstrap(groups)
	s.slowDownReplay(200 * time.Millisecond)
	for s.countReplayedReplicas(entryCount) < 3*groupCount {
		for id := range GroupID(groupCount) {
			s.submitWrite(id, func() {})
		}
		s.runFor(10 * time.Millisecond)
	}
	for _, node := range s.nodes {
		s.cutPower(node.id)
	}
	for _, node := range s.nodes {
		s.start(node.id)
	}

	s.runUntil(time.Minute, "leaders that accept proposals", func() bool {
		return s.checkAllLeaders(func(r *replica) bool { return r.leadership.isAcceptingProposals })
	})
	require.Less(t, s.countReplayedReplicas(entryCount), groupCount*3/2)

	s.runUntil(time.Minute, "half of the followers", func() bool { return s.countReplayedReplicas(entryCount) >= 2*groupCount })
	require.True(t, slices.ContainsFunc(s.listGroups(), func(group GroupID) bool {
		return slices.ContainsFunc(s.listReplicas(group), func(r *replica) bool { return r.machine == nil })
	}), "expected followers to finish before the last ones open")
	s.verifyConvergence()
}

func TestReplicaVotesAndStoresEntriesBeforeItsMachineOpens(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.kill(1)
	s.kill(3)
	s.slowDownReplay(24 * time.Hour)
	s.start(3)

	s.write(0, 3)
	require.Equal(t, "opening the state machine", s.getStatus(3).StalledReason)
	var readError error
	s.submitRead(s.findReplica(3, 0), func(err error) { readError = err })
	s.runFor(time.Second)
	require.ErrorIs(t, readError, ErrNoLeader)
}

func TestMachineAheadOfLogIsRebuiltEvenIfTheLogGrowsBeforeItOpens(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.write(0, 40)
	s.runFor(time.Second)
	machineIndex := s.findReplica(2, 0).lastEntry.index + 2
	s.kill(2)
	s.getNode(2).machines.images[0] = machineImage{Index: machineIndex}
	s.longTaskDuration = time.Minute
	s.start(2)
	s.write(0, 5)
	s.runUntil(5*time.Second, "a longer log", func() bool { return s.findReplica(2, 0).lastEntry.index >= machineIndex })
	require.Equal(t, machineRestarting, s.findReplica(2, 0).machineState)

	s.longTaskDuration = 0
	s.runFor(time.Minute)
	s.verifyConvergence()
	s.requireRebuild(2, true)
}

// Faults and new entries arrive while machines open and replay.
func TestSimulationWithSlowReplay(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*scheduleCount+1)/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFaultSchedule(t, seed)
			f.slowDownReplay(600 * time.Millisecond)
			f.injectFaultsAndVerify()
		})
	}
}

func TestReplayingLeaderYieldsToACurrentFollower(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.slowDownReplay(0)
	s.write(0, 3*replayStepEntryCount)
	s.runFor(time.Second)
	for _, node := range s.nodes {
		s.kill(node.id)
	}
	s.slowDownReplay(20 * time.Millisecond)
	for _, node := range s.nodes {
		s.start(node.id)
	}
	// Node 1 opens its machine, and then gets no further step.
	s.runUntil(time.Second, "a first step", func() bool { return s.findReplica(1, 0) != nil && s.findReplica(1, 0).machine != nil })
	r := s.findReplica(1, 0)
	r.worker.replayStepCount += maxUrgentReplaySteps
	s.runUntil(time.Second, "a leader", func() bool { return r.leadership != nil })
	require.True(t, r.hasOpenMachine() && r.needsReplay())
	require.Less(t, s.write(0, 1), time.Second)
	r.worker.replayStepCount -= maxUrgentReplaySteps
	s.verifyConvergence()
}
