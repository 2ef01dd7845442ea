package multiraft

import (
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// moveScenario is a change of the desired nodes of group 0. The first node of each list is its preferred leader.
type moveScenario struct {
	before, after []NodeID
	// damagedNode, unless 0, is rebuilt during the move.
	damagedNode NodeID
}

var moveScenarios = map[string]moveScenario{
	"follower":                  {before: []NodeID{1, 2, 3}, after: []NodeID{1, 2, 4}},
	"leader":                    {before: []NodeID{3, 1, 2}, after: []NodeID{4, 1, 2}},
	"all replicas":              {before: []NodeID{1, 2, 3}, after: []NodeID{5, 6, 4}},
	"five replicas":             {before: []NodeID{1, 2, 3, 4, 5}, after: []NodeID{1, 2, 3, 5, 6}},
	"one voter to three":        {before: []NodeID{1}, after: []NodeID{1, 2, 3}},
	"three voters to five":      {before: []NodeID{1, 2, 3}, after: []NodeID{1, 2, 3, 4, 5}},
	"five voters to three":      {before: []NodeID{4, 1, 2, 3, 5}, after: []NodeID{1, 2, 3}},
	"three voters to one":       {before: []NodeID{2, 1, 3}, after: []NodeID{1}},
	"source is damaged":         {before: []NodeID{1, 2, 3}, after: []NodeID{1, 2, 4}, damagedNode: 3},
	"another voter is damaged":  {before: []NodeID{1, 2, 3}, after: []NodeID{1, 2, 4}, damagedNode: 2},
	"rebuild without any moves": {before: []NodeID{1, 2, 3}, after: []NodeID{1, 2, 3}, damagedNode: 2},
}

func (m moveScenario) countNodes() int { return int(slices.Max(slices.Concat(m.before, m.after))) }

// listToleratedLosses returns every maximal set of nodes without which both ends of the move have a majority. That covers
// every assignment of the nodes to zones and machines.
func (m moveScenario) listToleratedLosses() (losses [][]NodeID) {
	isTolerated := func(mask int) bool {
		hasMajority := func(nodes []NodeID) bool {
			return len(slices.DeleteFunc(slices.Clone(nodes), func(id NodeID) bool { return mask>>(id-1)&1 == 1 })) > len(nodes)/2
		}
		return hasMajority(m.before) && hasMajority(m.after)
	}
	for mask := 1; mask < 1<<m.countNodes(); mask++ {
		var lost []NodeID
		isMaximal := isTolerated(mask)
		for index := range m.countNodes() {
			if mask>>index&1 == 1 {
				lost = append(lost, NodeID(index+1))
			} else if isTolerated(mask | 1<<index) {
				isMaximal = false
			}
		}
		if isMaximal {
			losses = append(losses, lost)
		}
	}
	return losses
}

// describeMembership returns everything about group 0 that a step of a move changes, as each replica knows it.
func (s *simulator) describeMembership() (description string) {
	for _, r := range s.listReplicas(0) {
		description += fmt.Sprintln(r.id, r.leader, r.machineState, r.configuration.entry, r.durableConfigurationIndex, len(r.pendingConfigurations))
	}
	return description
}

// runMove returns after stepCount changes of describeMembership, or with isFinished if the move has fewer.
func (m moveScenario) runMove(t *testing.T, seed uint64, stepCount int) (s *simulator, isFinished bool) {
	s = newSimulator(t, seed, m.countNodes())
	s.bootstrap(map[GroupID][]NodeID{0: m.before})
	s.write(0, 20)
	stopLoad := s.startLoad(20 * time.Millisecond)
	defer stopLoad()
	s.setDesiredNodes(0, m.after...)
	if m.damagedNode != 0 {
		s.findReplica(m.damagedNode, 0).group.ReportDamage(fmt.Errorf("bad checksum on node %d", m.damagedNode))
	}
	for previous := s.describeMembership(); stepCount > 0; {
		require.Less(t, s.now, time.Minute, s.describeReplicas())
		s.runFor(s.events[0].time - s.now)
		if description := s.describeMembership(); description != previous {
			previous, stepCount = description, stepCount-1
		} else if s.isHealthy() {
			return s, true
		}
	}
	return s, false
}

// exhaustiveScheduleCount is the value of -simulation.schedules from which forEachStep skips no step.
const exhaustiveScheduleCount = 3000

// forEachStep calls check on a new simulator for each step of the move, or for a sample that depends on the test's name.
func (m moveScenario) forEachStep(t *testing.T, check func(s *simulator, step int)) {
	stride := min(max(exhaustiveScheduleCount/int(*scheduleCount), 1), 60)
	for step, isFinished := int(crc32.ChecksumIEEE([]byte(t.Name())))%stride, false; !isFinished; step += stride {
		var s *simulator
		s, isFinished = m.runMove(t, *firstSeed, step)
		check(s, step)
	}
}

func TestSimulationOfMovesWithEveryToleratedLossAtEveryStep(t *testing.T) {
	for name, scenario := range moveScenarios {
		for _, lost := range scenario.listToleratedLosses() {
			t.Run(fmt.Sprint(name, " without ", lost), func(t *testing.T) {
				t.Parallel()
				scenario.forEachStep(t, func(s *simulator, step int) {
					before := s.describeReplicas()
					for _, node := range lost {
						s.wipeDisk(node)
					}
					require.True(t, s.tryWrite(0, 10*time.Second), "step %d; before the loss:\n%safter it:\n%s", step, before, s.describeReplicas())
					for _, node := range lost {
						s.start(node)
					}
					s.verifyConvergence()
				})
			})
		}
	}
}

func TestSimulationOfMovesWithACrashOfAllNodesAtEveryStep(t *testing.T) {
	for name, scenario := range moveScenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario.forEachStep(t, func(s *simulator, _ int) {
				for _, node := range s.nodes {
					// After a reboot, a sole voter waits for the operator.
					if len(scenario.before) == 1 || len(scenario.after) == 1 {
						s.kill(node.id)
					} else {
						s.cutPower(node.id)
					}
				}
				for _, node := range s.nodes {
					s.start(node.id)
				}
				s.verifyConvergence()
			})
		})
	}
}

func TestSimulationOfMovesThatAreCancelledAtEveryStep(t *testing.T) {
	for name, scenario := range moveScenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario.forEachStep(t, func(s *simulator, _ int) {
				s.setDesiredNodes(0, scenario.before...)
				s.runFor(time.Second)
				s.verifyConvergence()
			})
		})
	}
}
