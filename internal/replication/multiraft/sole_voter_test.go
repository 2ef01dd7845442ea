package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// startSoleReplicaMove returns at the first instant of a move from node 1 to node 2 at which condition holds for node 1.
func startSoleReplicaMove(t *testing.T, condition func(source *replica) bool) *simulator {
	s := newSimulator(t, 1, 2)
	s.bootstrap(map[GroupID][]NodeID{0: {1}})
	s.write(0, 40)
	s.setDesiredNodes(0, 2)
	for deadline := s.now + 30*time.Second; !condition(s.findReplica(1, 0)); s.runFor(50 * time.Microsecond) {
		require.Less(t, s.now, deadline)
	}
	return s
}

func TestSoleReplicaSurvivesTheLossOfItsSuccessorDuringTheHandover(t *testing.T) {
	for name, condition := range map[string]func(*replica) bool{
		"after the promotion": func(r *replica) bool { return len(r.configuration.Voters) == 2 },
		"after the transfer":  func(r *replica) bool { return r.leader == r.configuration.FindReplica(2) && r.leader != 0 },
	} {
		t.Run(name, func(t *testing.T) {
			s := startSoleReplicaMove(t, condition)
			s.wipeDisk(2)
			s.write(0, 3)
			s.start(2)
			s.verifyConvergence()
		})
	}
}

// The source cannot tell whether its removal was committed, after which the successor acknowledges writes alone.
func TestSoleReplicaSurvivesTheLossOfItsSuccessorAfterStoringItsOwnRemoval(t *testing.T) {
	s := startSoleReplicaMove(t, func(r *replica) bool {
		return slices.ContainsFunc(r.pendingConfigurations, func(pending *configuration) bool { return !pending.IsVoter(r.id) })
	})
	s.wipeDisk(2)
	var violation error
	if !s.tryWrite(0, 20*time.Second) {
		violation = errors.New("the intact source acknowledges no write")
	}
	knownbug.ExpectFailure(t, "replication-9", violation)
}

// The test supplies the answer to a poll, since only a leader with a live first voter shrinks a group to two.
func TestFirstOfTwoVotersCommitsNoStaleTail(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.trustsSoleVoter = true
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	s.isolate(1)
	for range 20 {
		s.submitWrite(0, func() {})
		s.runFor(20 * time.Millisecond)
	}
	s.write(0, 3)
	members := membership.Configuration{Members: []ReplicaID{1, 2}, Voters: []ReplicaID{1, 2}}
	stale, shrunk := s.findReplica(1, 0), &configuration{entry: s.findReplica(2, 0).lastEntry, Configuration: members}
	s.runFor(3 * time.Second)
	require.GreaterOrEqual(t, stale.lastEntry.index, shrunk.entry.index)
	stale.handlePollReply(2, &pollReply{configuration: shrunk})
	s.runFor(10 * time.Second)
	require.Equal(t, shrunk.Voters, stale.configuration.Voters)
}

func TestLastOfThreeReplicasAcknowledgesNoWrite(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.wipeDisk(3)
	s.start(3)
	s.runUntil(5*time.Second, "two voters", func() bool { return len(s.findReplica(1, 0).configuration.Voters) == 2 })
	s.kill(2)
	s.kill(3)
	require.False(t, s.tryWrite(0, 20*time.Second))
}

// Each fault outlasts successorTimeoutTicks, and begins while the group has two voters.
func TestSimulationOfASoleReplicaThatMoves(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount/8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulator(t, seed, 3)
			s.bootstrap(map[GroupID][]NodeID{0: {1}})
			stopLoad := s.startLoad(40 * time.Millisecond)
			for range 6 {
				s.setDesiredNodes(0, NodeID(1+s.random.IntN(3)))
				for deadline := s.now + 3*time.Second; s.now < deadline; s.runFor(time.Millisecond) {
					if slices.ContainsFunc(s.listReplicas(0), func(r *replica) bool { return len(r.configuration.Voters) == 2 }) {
						break
					}
				}
				s.runFor(s.drawDuration(300 * time.Millisecond))
				node, duration := s.nodes[s.random.IntN(3)], 5*time.Second+s.drawDuration(3*time.Second)
				switch s.random.IntN(4) {
				case 0:
					s.kill(node.id)
				case 1:
					s.isolate(node.id)
				case 2:
					node.pausedUntil = s.now + duration
				case 3:
					s.blockedLinks[[2]NodeID{node.id, node.id%3 + 1}] = true
				}
				s.runFor(duration)
				s.heal()
				s.start(node.id)
				restarted := NodeID(1 + s.random.IntN(3))
				s.kill(restarted)
				s.start(restarted)
			}
			stopLoad()
			s.verifyConvergence()
		})
	}
}

func TestSoleVoterRepeatsNoTermAfterARollback(t *testing.T) {
	s := newSimulator(t, 1, 1)
	s.bootstrap(map[GroupID][]NodeID{0: {1}})
	s.write(0, 3)
	image := s.copyDisk(1)
	for range 2 {
		for range 5 {
			s.kill(1)
			s.start(1)
			s.write(0, 1)
		}
		s.runFor(time.Second)
		lastTerm := s.getStatus(1).Term
		s.replaceDisk(1, image)
		s.reboot(1)
		s.confirmDisk(1)
		// The checker would report the entries that the rollback has lost.
		s.getHistory(0).digests, s.getHistory(0).times, s.divergedNode = nil, nil, 1
		s.runUntil(5*time.Second, "a leader", func() bool { return s.findLeader(0) == 1 })
		require.Greater(t, s.getStatus(1).Term, lastTerm)
	}
}

// newSoleReplicaSimulator starts group 0 on node 1.
func newSoleReplicaSimulator(t *testing.T, seed uint64) *simulator {
	s := newSimulator(t, seed, 3)
	s.trustsSoleVoter = true
	s.bootstrap(map[GroupID][]NodeID{0: {1}})
	return s
}

func TestFormerSoleReplicaDoesNotForkAShardThatHasMoved(t *testing.T) {
	for name, laterHosts := range map[string][]NodeID{"unconfirmed": nil, "moved": {2}, "moving": {2, 1}, "moving back": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			s := newSoleReplicaSimulator(t, 1)
			image := s.copyDisk(1)
			s.setDesiredNodes(0, 2)
			s.verifyConvergence()
			s.write(0, 3)
			s.kill(2)
			if len(laterHosts) > 0 {
				s.setDesiredNodes(0, laterHosts[0])
			}
			s.replaceDisk(1, image)
			s.reboot(1)
			require.False(t, s.tryWrite(0, 10*time.Second))
			s.start(2)
			s.verifyConvergence()
		})
	}
}

func TestSoleReplicaRebootsBeforeItsSuccessorHasAReplica(t *testing.T) {
	s := newSoleReplicaSimulator(t, 1)
	s.cutPower(1)
	s.setDesiredNodes(0, 2)
	s.start(1)
	s.confirmDisk(1)
	s.verifyConvergence()
}

// A node that the shard has left returns from an image, while the shard's node is down and another move may be planned.
func TestSimulationWithRestoredFormerSoleReplicas(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount/8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSoleReplicaSimulator(t, seed)
			s.lossRate = 0.02
			stopLoad := s.startLoad(40 * time.Millisecond)
			for range 4 {
				source := s.desired[0][0]
				target := (source+NodeID(s.random.IntN(2)))%3 + 1
				s.setDesiredNodes(0, target)
				s.runFor(s.drawDuration(200 * time.Millisecond))
				image := s.copyDisk(source)
				s.waitUntilHealthy()
				s.runFor(s.drawDuration(time.Second))
				s.kill(target)
				next := NodeID(1 + s.random.IntN(3))
				s.setDesiredNodes(0, next)
				s.replaceDisk(source, image)
				s.reboot(source)
				s.runFor(s.drawDuration(8 * time.Second))
				s.start(target)
				s.waitUntilHealthy()
			}
			stopLoad()
			s.lossRate = 0
			s.verifyConvergence()
		})
	}
}
