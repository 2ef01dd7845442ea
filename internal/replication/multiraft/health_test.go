package multiraft

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/health"
)

// halfDeadFault slows one resource of node for the next duration.
type halfDeadFault struct {
	// problem is part of the expected verdict.
	problem string
	inject  func(s *simulator, node *simulatedNode, duration time.Duration)
}

// repeatFor calls action at every interval within duration.
func (s *simulator) repeatFor(duration, interval time.Duration, action func()) {
	for delay := time.Duration(0); delay < duration; delay += interval {
		s.schedule(delay, action)
	}
}

// setFor sets *target to value for duration.
func setFor[T any](s *simulator, duration time.Duration, target *T, value, normal T) {
	*target = value
	s.schedule(duration, func() { *target = normal })
}

var halfDeadFaults = map[string]halfDeadFault{
	"paused 500 ms of every 520": {"the process stops", func(s *simulator, node *simulatedNode, duration time.Duration) {
		s.repeatFor(duration, 520*time.Millisecond, func() { node.pausedUntil = s.now + 500*time.Millisecond })
	}},
	"disk frozen 1.2 s of every 1.4": {"syncing the log", func(s *simulator, node *simulatedNode, duration time.Duration) {
		s.repeatFor(duration, 1400*time.Millisecond, func() { node.diskStalledUntil = s.now + 1200*time.Millisecond })
	}},
	"slow disk": {"syncing the log", func(s *simulator, node *simulatedNode, duration time.Duration) {
		// The limit is about 67 ms, since the peers' syncs take up to 3.
		setFor(s, duration, &node.minSyncDuration, 70*time.Millisecond, 0)
	}},
	"stalled state machine": {"applying an entry", func(s *simulator, node *simulatedNode, duration time.Duration) {
		node.applyStalledUntil = s.now + duration
	}},
	"stalled read": {"reading a file", func(s *simulator, node *simulatedNode, duration time.Duration) {
		if p := node.process; p != nil {
			operation := p.monitor.Begin(health.Files, p.getTime())
			s.schedule(duration, func() { operation.End(p.getTime()) })
		}
	}},
	"retransmissions": {"the network delays", func(s *simulator, node *simulatedNode, duration time.Duration) {
		setFor(s, duration, &node.retransmissionRate, 0.05, 0)
	}},
	"hears but is not heard": {"the network delays", func(s *simulator, node *simulatedNode, duration time.Duration) {
		for _, other := range s.nodes {
			s.blockedLinks[[2]NodeID{node.id, other.id}] = true
		}
		s.schedule(duration, s.heal)
	}},
}

// newHealthSimulator runs load on nodeCount groups, of which each node leads one.
func newHealthSimulator(t *testing.T, nodeCount int) *simulator {
	return newHealthSimulatorWithSeed(t, 1, nodeCount)
}

func newHealthSimulatorWithSeed(t *testing.T, seed uint64, nodeCount int) *simulator {
	s, groups := newSimulator(t, seed, nodeCount), map[GroupID][]NodeID{}
	for index := range nodeCount {
		groups[GroupID(index)] = []NodeID{NodeID(index + 1), NodeID((index+1)%nodeCount + 1), NodeID((index+2)%nodeCount + 1)}
	}
	s.bootstrap(groups)
	s.startLoad(20 * time.Millisecond)
	s.runFor(6 * time.Second)
	return s
}

func (s *simulator) listProblems() (problems []string) {
	for _, node := range s.nodes {
		problems = append(problems, node.process.monitor.GetProblem())
	}
	return problems
}

func (s *simulator) countElections() (count uint64) {
	for _, node := range s.nodes {
		count += s.getStats(node.id).ElectionCount
	}
	return count
}

func TestHalfDeadNodeLosesItsLeadersUntilItRecovers(t *testing.T) {
	faults := maps.Clone(halfDeadFaults)
	// A sync takes 30 to 90 ms, so the mean and most syncs are below the limit of about 67 ms.
	faults["intermittently slow disk"] = halfDeadFault{"syncing the log", func(s *simulator, node *simulatedNode, duration time.Duration) {
		setFor(s, duration, &node.syncDuration, 60*time.Millisecond, 2*time.Millisecond)
	}}
	for name, fault := range faults {
		for _, nodeCount := range []int{3, 7} {
			t.Run(fmt.Sprintf("%s/%d nodes", name, nodeCount), func(t *testing.T) {
				t.Parallel()
				s := newHealthSimulator(t, nodeCount)
				fault.inject(s, s.getNode(1), 20*time.Second)
				elapsed := s.runUntil(8*time.Second, "the verdict and the handover", func() bool {
					return s.listProblems()[0] != "" && s.getStats(1).LeaderCount == 0
				})
				t.Logf("after %s: %s", elapsed, s.listProblems()[0])
				require.Contains(t, s.listProblems()[0], fault.problem)
				s.runFor(time.Second)
				electionCount := s.countElections()
				for elapsed += time.Second; elapsed < 20*time.Second; elapsed += time.Second {
					require.Equal(t, make([]string, nodeCount-1), s.listProblems()[1:], "the peers take no blame")
					require.Equal(t, electionCount, s.countElections())
					s.runFor(time.Second)
				}
				s.runUntil(15*time.Second, "the return of the leadership", func() bool { return s.getStats(1).LeaderCount == 1 })
			})
		}
	}
}

func TestUniformlySlowClusterMovesNothing(t *testing.T) {
	for _, name := range []string{"slow disk", "stalled read", "retransmissions", "stalled state machine", "paused 500 ms of every 520"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newHealthSimulator(t, 5)
			electionCount := s.countElections()
			for _, node := range s.nodes {
				halfDeadFaults[name].inject(s, node, 20*time.Second)
			}
			for range 30 {
				s.runFor(time.Second)
				require.Equal(t, make([]string, 5), s.listProblems())
			}
			require.Equal(t, electionCount, s.countElections())
		})
	}
}

func TestNodeWithBlockedWorkersStaysUnhealthy(t *testing.T) {
	s := newHealthSimulator(t, 3)
	p := s.getNode(1).process
	monitor := p.monitor
	monitor.Begin(health.Process, p.getTime())
	p.areWorkersBlocked = true
	for _, w := range p.host.workers {
		w.beginRound()
	}
	for second := range 20 {
		s.runFor(time.Second)
		monitor.Update(p.getTime()) // The server does this too.
		if second >= 5 {
			require.Contains(t, monitor.GetProblem(), "the process stops")
		}
	}
}

func TestLeaderWithAStalledDiskYieldsBeforeTheVerdict(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.runFor(time.Second)
	s.getNode(1).diskStalledUntil = s.now + 3*time.Second
	s.submitWrite(0, func() {})
	s.runUntil(900*time.Millisecond, "another leader", func() bool { return s.getStatus(2).IsLeader })
}

func TestOneLongPauseIsNoVerdict(t *testing.T) {
	s := newHealthSimulator(t, 3)
	s.getNode(1).pausedUntil = s.now + 8*time.Second
	for range 40 {
		s.runFor(500 * time.Millisecond)
		require.Equal(t, make([]string, 3), s.listProblems())
	}
}

// TestSimulationWithHalfDeadNodes adds lasting slowness to the random faults.
func TestSimulationWithHalfDeadNodes(t *testing.T) {
	names := slices.Sorted(maps.Keys(halfDeadFaults))
	for seed := *firstSeed; seed < *firstSeed+max(*scheduleCount/4, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFaultSchedule(t, seed)
			for range 2 {
				fault, node := halfDeadFaults[names[f.random.IntN(len(names))]], f.nodes[f.random.IntN(len(f.nodes))]
				f.schedule(time.Second+f.drawDuration(3*time.Second), func() { fault.inject(f.simulator, node, 8*time.Second) })
			}
			f.injectFaultsAndVerify()
		})
	}
}

// The verdict takes 4 s, in which the queues of a busy node that runs a fifth of the time grow by 3 s.
func TestStallingLeaderYieldsLongBeforeTheVerdict(t *testing.T) {
	for name, fault := range map[string]struct {
		inject func(*simulator, *simulatedNode)
		limit  time.Duration
	}{
		"paused 400 ms of every 500": {func(s *simulator, node *simulatedNode) {
			s.repeatFor(10*time.Second, 500*time.Millisecond, func() { node.pausedUntil = s.now + 400*time.Millisecond })
		}, 1100 * time.Millisecond},
		"paused 500 ms of every 520": {func(s *simulator, node *simulatedNode) {
			halfDeadFaults["paused 500 ms of every 520"].inject(s, node, 10*time.Second)
		}, 1700 * time.Millisecond},
		"disk frozen 600 ms of every 650": {func(s *simulator, node *simulatedNode) {
			s.repeatFor(10*time.Second, 650*time.Millisecond, func() { node.diskStalledUntil = s.now + 600*time.Millisecond })
		}, 600 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for offset := time.Duration(0); offset < heartbeatInterval; offset += heartbeatInterval / 4 {
				s := newHealthSimulator(t, 3)
				s.startLoad(2 * time.Millisecond)
				s.runFor(offset)
				fault.inject(s, s.getNode(1))
				s.runUntil(fault.limit, "another leader", func() bool { return s.getStatus(2).IsLeader || s.getStatus(3).IsLeader })
				electionCount := s.countElections()
				s.runFor(5 * time.Second)
				require.Equal(t, electionCount, s.countElections(), "the leadership does not return")
			}
		})
	}
}

func TestOneShortPauseMovesNoLeader(t *testing.T) {
	s := newHealthSimulator(t, 3)
	electionCount := s.countElections()
	s.repeatFor(10*time.Second, 2*time.Second, func() { s.getNode(1).pausedUntil = s.now + 400*time.Millisecond })
	s.runFor(10 * time.Second)
	require.Equal(t, electionCount, s.countElections())
}

// Processes on an overloaded host wait for the CPU in bursts, each at other times.
func TestNoisyOverloadMovesNoLeader(t *testing.T) {
	for seed := uint64(1); seed <= 6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkNoisyOverload(t, seed)
		})
	}
}

func checkNoisyOverload(t *testing.T, seed uint64) {
	s := newHealthSimulatorWithSeed(t, seed, 5)
	for _, node := range s.nodes {
		var pauseNode func()
		pauseNode = func() {
			pause := 60*time.Millisecond + s.drawDuration(120*time.Millisecond)
			if s.now > 12*time.Second && s.random.IntN(60) == 0 {
				pause += 560 * time.Millisecond
				s.schedule(pause/2, func() { node.pausedUntil = s.now + pause/2 })
				node.pausedUntil = s.now + pause/2 - 10*time.Millisecond
			} else {
				node.pausedUntil = s.now + pause
			}
			s.schedule(pause+s.drawDuration(200*time.Millisecond), pauseNode)
		}
		s.schedule(s.drawDuration(100*time.Millisecond), pauseNode)
	}
	electionCount := s.countElections()
	s.runFor(time.Minute)
	require.Equal(t, electionCount, s.countElections())
}
