package multiraft

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeadershipAvoidsIncompleteHistory(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	for _, node := range []NodeID{1, 2} {
		s.findReplica(node, 0).group.SetHistoryProblem("damaged file")
	}
	s.runUntil(time.Second, "node 3 as the leader", func() bool { return s.findLeader(0) == 3 })
	s.findReplica(3, 0).group.SetHistoryProblem("damaged file")
	term := s.getStatus(3).Term
	s.runFor(30 * time.Second)
	require.Equal(t, term, s.getStatus(3).Term, "leadership moved between incomplete replicas")
	s.write(0, 3)

	s.findReplica(1, 0).group.SetHistoryProblem("")
	s.runUntil(time.Second, "node 1 as the leader", func() bool { return s.findLeader(0) == 1 })
}

func TestReplicaIsKeptWhileNoOtherHasAllHistory(t *testing.T) {
	for name, giveUp := range map[string]func(*simulator){
		"damaged": func(s *simulator) { s.findReplica(3, 0).group.ReportDamage(errors.New("bad checksum")) },
		"moved":   func(s *simulator) { s.setDesiredNodes(0, 1, 2, 4) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newThreeReplicaSimulator(t, 4)
			kept := s.findReplica(3, 0)
			giveUp(s)
			for range 1000 {
				for _, node := range []NodeID{1, 2, 4} {
					if r := s.findReplica(node, 0); r != nil {
						r.group.SetHistoryProblem("partial")
					}
				}
				s.runFor(5 * time.Millisecond)
			}
			require.False(t, kept.isClosed)
			s.requireRebuild(3, false)
			for _, node := range []NodeID{1, 2, 4} {
				if r := s.findReplica(node, 0); r != nil {
					r.group.SetHistoryProblem("")
				}
			}
			isRebuiltInPlace := name == "damaged"
			s.runUntil(15*time.Second, "the replacement", func() bool { return kept.isClosed || isRebuiltInPlace && s.wasRebuilt(3) })
			require.Equal(t, !isRebuiltInPlace, kept.isClosed)
			s.verifyConvergence()
		})
	}
}

func TestReplaceStateEndsDamageWithoutARebuild(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.kill(3)
	var replicas []*replica
	for _, node := range []NodeID{1, 2} {
		replicas = append(replicas, s.findReplica(node, 0))
		s.findReplica(node, 0).group.ReportDamage(errors.New("bad checksum"))
	}
	s.requireNoWrites()
	for _, r := range replicas {
		require.True(t, r.group.GetStatus().IsRepairable)
		r.group.ReplaceState(func() error { return nil }, func(err error) { require.NoError(t, err) })
	}
	s.write(0, 3)
	s.start(3)
	s.verifyConvergence()
	require.Equal(t, replicas, []*replica{s.findReplica(1, 0), s.findReplica(2, 0)})
}

// The machine returns to its last flush at each replacement, in any role and during every other fault.
func TestSimulationWithReplacedStates(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFaultSchedule(t, seed)
			for range 60 {
				f.schedule(2*time.Second+f.drawDuration(10*time.Second), func() {
					if r := f.findReplica(NodeID(1+f.random.IntN(len(f.nodes))), GroupID(f.random.IntN(2))); r != nil {
						r.group.ReplaceState(func() error { return nil }, func(error) {})
					}
				})
			}
			f.injectFaultsAndVerify()
		})
	}
}

func TestMoveKeepsTheOldReplicaUntilTheNewHasAllHistory(t *testing.T) {
	s := newThreeReplicaSimulator(t, 4)
	old := s.findReplica(3, 0)
	s.setDesiredNodes(0, 1, 2, 4)
	s.runUntil(5*time.Second, "a replica on node 4", func() bool { return s.findReplica(4, 0) != nil })
	s.findReplica(4, 0).group.SetHistoryProblem("partial")
	s.runFor(10 * time.Second)
	require.ElementsMatch(t, []NodeID{1, 2, 3}, old.group.GetMembers().Voters)
	require.True(t, s.getStatus(3).Serving)
	require.Zero(t, s.getStats(4).StalledCount)
	require.Equal(t, "new replica: partial", s.getStatus(4).StalledReason)
	require.Equal(t, []NodeID{4}, s.findReplica(1, 0).group.GetMembers().CaughtUpLearners)
	require.False(t, old.isClosed)
	s.findReplica(4, 0).group.SetHistoryProblem("")
	s.runUntil(time.Second, "the removal", func() bool { return old.isClosed })
}
