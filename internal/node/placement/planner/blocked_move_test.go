package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// runBlockingRounds finishes a move only if every desired node runs and has space, as a group's leader does.
func (s *simulation) runBlockingRounds(roundCount int) {
	for range roundCount {
		for index := range s.voters {
			nodes := s.getGroup(index).Nodes
			if !slices.ContainsFunc(nodes, func(id uint32) bool { return s.getNode(id).Health >= Down || s.getNode(id).IsDiskFull }) {
				s.voters[index] = nodes
			}
		}
		s.runRound(func() bool { return false })
	}
}

func TestDeathDuringDrainIsRepaired(t *testing.T) {
	// The controller takes a killed node for Unknown or Live at first.
	for _, healthAfterKill := range []Health{Down, Unknown} {
		s := newSimulation(t, 6, 3, 512, 3)
		s.converge()
		s.getNode(1).IsDraining, s.getNode(2).Health = true, healthAfterKill
		for range 100 {
			// Each target is promoted, and only the moves that do not wait for node 2 finish.
			for index, shard := range s.Shards {
				s.voters[index] = subtractIDs(slices.Concat(s.voters[index], shard.Nodes), nil)
				if !slices.Contains(shard.Nodes, 2) {
					s.voters[index] = shard.Nodes
				}
			}
			s.runRound(func() bool { return false })
		}
		s.getNode(2).Health = Dead
		s.runBlockingRounds(200)
		replicaCounts, _ := s.countLoads()
		require.Equal(t, []int{0, 0}, replicaCounts[:2])
	}
}

func TestStalledDrainLeavesRoomForRepairs(t *testing.T) {
	s := newSimulation(t, 30, 3, 2048, 3)
	s.converge()
	s.getNode(1).IsDraining = true
	s.runRound(func() bool { return false })
	drainMoveCount := s.moveCount
	s.getNode(2).Health = Dead
	s.runRound(func() bool { return false })
	require.GreaterOrEqual(t, s.moveCount-drainMoveCount, maxMoves/4)
}

func TestMoveToFullOrDrainingTargetIsAbandoned(t *testing.T) {
	for _, target := range []Node{{IsDiskFull: true}, {IsDraining: true}} {
		for _, areSourcesLow := range []bool{false, true} {
			s := newSimulation(t, 3, 1, 8, 3)
			s.converge()
			s.addNodes(1, 1)
			s.runRound(func() bool { return false })
			require.NotZero(t, s.moveCount)
			s.getNode(4).IsDiskFull, s.getNode(4).IsDraining = target.IsDiskFull, target.IsDraining
			for index := range 3 {
				s.Nodes[index].IsDiskLow = areSourcesLow
			}
			s.runRound(func() bool { return false })
			replicaCounts, _ := s.countLoads()
			require.Equal(t, []int{8, 8, 8, 0}, replicaCounts, "target %+v, areSourcesLow %t", target, areSourcesLow)
		}
	}
}

func TestLowDisksStillGetMetadataVotersAndRelays(t *testing.T) {
	for _, c := range []struct{ nodeCount, lowCount int }{{3, 1}, {3, 3}, {5, 2}} {
		s := newSimulation(t, c.nodeCount, 3, 8, 3)
		for index := range c.lowCount {
			s.Nodes[c.nodeCount-1-index].IsDiskLow = true
		}
		s.converge()
		require.Len(t, s.Metadata.Nodes, c.nodeCount, "%+v", c)
		require.NotEmpty(t, s.Relays, "%+v", c)
	}
}

// A target votes with partial history if its source was down. The source is then a learner.
func TestMoveToPromotedTargetThatIsDownIsAbandoned(t *testing.T) {
	for name, c := range map[string]struct {
		nodeCount               int
		downID                  uint32
		isSourceDraining        bool
		incompleteIDs, expected []uint32
	}{
		"no other target":       {nodeCount: 4, downID: 4, expected: []uint32{1, 2, 3}},
		"a draining source":     {nodeCount: 4, downID: 4, isSourceDraining: true, expected: []uint32{1, 2, 3}},
		"another target":        {nodeCount: 5, downID: 4, expected: []uint32{1, 2, 5}},
		"another voter is down": {nodeCount: 5, downID: 2, expected: []uint32{1, 2, 4}},
		"the source is damaged": {nodeCount: 5, downID: 4, incompleteIDs: []uint32{3}, expected: []uint32{1, 2, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, c.nodeCount, 1, 1, 3)
			s.getNode(3).IsDraining, s.getNode(c.downID).Health = c.isSourceDraining || c.nodeCount == 5, Down
			voters := []uint32{1, 2, 4}
			s.Shards[0] = Group{Nodes: []uint32{4, 1, 2}, Leaving: []uint32{3}, Targets: []uint32{4}, Report: &Report{
				Leader: 1, Voters: voters, Learners: []uint32{3}, CaughtUpLearners: []uint32{3},
				CaughtUp: removeID(voters, c.downID), Incomplete: c.incompleteIDs, IsCurrent: true,
			}}
			Plan(&s.Cluster)
			require.ElementsMatch(t, c.expected, s.Shards[0].Nodes)
		})
	}
}

func TestMetadataMoveToPromotedTargetThatIsDownIsAbandoned(t *testing.T) {
	for _, health := range []Health{Down, Dead} {
		for _, source := range []Node{{IsDraining: true}, {IsDiskLow: true}, {}} {
			s := newSimulation(t, 4, 1, 1, 3)
			s.getNode(3).IsDraining, s.getNode(3).IsDiskLow, s.getNode(4).Health = source.IsDraining, source.IsDiskLow, health
			s.Metadata = Group{Nodes: []uint32{1, 2, 4}, Leaving: []uint32{3}, Targets: []uint32{4}}
			for round := range 3 {
				s.Metadata.Report = &Report{
					Leader: 1, Voters: []uint32{1, 2, 4}, Learners: []uint32{3}, CaughtUpLearners: []uint32{3}, CaughtUp: []uint32{1, 2}, IsCurrent: true,
				}
				Plan(&s.Cluster)
				require.Equal(t, []uint32{1, 2, 3}, s.Metadata.Nodes, "health %d, source %+v, round %d", health, source, round)
			}
		}
	}
}

// The metadata group moves from node 3 to node 4, which dies after one plan with leaderID and unhealthyIDs.
func testMetadataMoveReversal(t *testing.T, leaderID uint32, unhealthyIDs ...uint32) {
	s, voters := newSimulation(t, 4, 1, 1, 3), []uint32{1, 2, 4}
	s.getNode(3).IsDraining = true
	s.Shards[0] = Group{Nodes: []uint32{2, 1, 4}}
	s.Metadata = Group{Nodes: []uint32{1, 2, 3}}
	s.Metadata.Report = &Report{Leader: 1, Voters: s.Metadata.Nodes, CaughtUp: s.Metadata.Nodes, IsCurrent: true}
	Plan(&s.Cluster)
	require.Equal(t, voters, s.Metadata.Nodes)

	for _, id := range unhealthyIDs {
		s.getNode(id).IsUnhealthy = true
	}
	s.Metadata.Report = &Report{Leader: leaderID, Voters: voters, Learners: []uint32{3}, CaughtUpLearners: []uint32{3}, CaughtUp: voters, IsCurrent: true}
	Plan(&s.Cluster)
	require.EqualValues(t, 4, s.Metadata.Nodes[0])
	s.getNode(1).IsUnhealthy, s.getNode(2).IsUnhealthy, s.getNode(4).Health = false, false, Dead
	for range 3 {
		s.Metadata.Report = &Report{Leader: 1, Voters: voters, Learners: []uint32{3}, CaughtUpLearners: []uint32{3}, CaughtUp: []uint32{1, 2}, IsCurrent: true}
		Plan(&s.Cluster)
	}
	require.Equal(t, []uint32{1, 2, 3}, s.Metadata.Nodes)
}

func TestMetadataMoveIsAbandonedAfterItsTargetWasTheLeader(t *testing.T) {
	testMetadataMoveReversal(t, 4)
}

func TestMetadataMoveIsAbandonedAfterItsTargetWasTheLeastLoadedCandidate(t *testing.T) {
	testMetadataMoveReversal(t, 1, 1)
}

func TestMetadataMoveIsAbandonedAfterItsTargetWasTheOnlyCandidate(t *testing.T) {
	testMetadataMoveReversal(t, 1, 1, 2)
}
