package planner

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// simulation plays the Raft groups that carry out a plan.
type simulation struct {
	Cluster
	t *testing.T
	// voters holds each group's actual members; the metadata group is last.
	voters                       [][]uint32
	moveCount, leaderChangeCount int
}

func newSimulation(t *testing.T, nodeCount, zoneCount, shardCount, replicaCount int) *simulation {
	s := &simulation{t: t}
	s.addNodes(nodeCount, zoneCount)
	for _, nodes := range PlaceShards(s.Nodes, shardCount, replicaCount) {
		s.Shards = append(s.Shards, Group{Nodes: nodes})
		s.voters = append(s.voters, nodes)
	}
	s.Metadata.Nodes = []uint32{1}
	s.voters = append(s.voters, s.Metadata.Nodes)
	return s
}

func (s *simulation) addNodes(count, zoneCount int) {
	for range count {
		s.Nodes = append(s.Nodes, Node{ID: uint32(len(s.Nodes) + 1), Zone: fmt.Sprint("zone", len(s.Nodes)%zoneCount), Health: Live})
	}
}

func (s *simulation) getNode(id uint32) *Node { return &s.Nodes[id-1] }

func (s *simulation) getGroup(index int) *Group {
	if index == len(s.Shards) {
		return &s.Metadata
	}
	return &s.Shards[index]
}

func (s *simulation) selectRunning(ids []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return s.getNode(id).Health >= Down })
}

// runRound completes the moves that isFinished selects, reports, plans, and checks the invariants of one round.
func (s *simulation) runRound(isFinished func() bool) (isChanged bool) {
	before := make([]Group, len(s.voters))
	for index := range s.voters {
		group := s.getGroup(index)
		group.Report = nil
		if running := s.selectRunning(s.voters[index]); len(running) > len(s.voters[index])/2 {
			added := subtractIDs(group.Nodes, s.voters[index])
			if len(s.selectRunning(added)) == len(added) && isFinished() {
				s.voters[index], added = group.Nodes, nil
				running = s.selectRunning(group.Nodes)
				require.Greater(s.t, len(running), len(group.Nodes)/2, "the move of group %d cost it its quorum", index)
			}
			group.Report = &Report{Leader: running[0], Voters: s.voters[index], Learners: added, CaughtUp: running, IsCurrent: true}
		}
		before[index] = *group
	}
	relays := s.Relays
	Plan(&s.Cluster)
	startedCount := 0
	for index, old := range before {
		group := s.getGroup(index)
		if slices.Equal(old.Nodes, group.Nodes) {
			isChanged = isChanged || len(group.Leaving) > 0 && group.Report != nil
			continue
		}
		isChanged = true
		require.NotNil(s.t, old.Report, "group %d changed without a leader", index)
		require.Len(s.t, subtractIDs(group.Nodes, nil), len(group.Nodes), "group %d has a node twice", index)
		require.Empty(s.t, subtractIDs(s.voters[index], slices.Concat(group.Nodes, group.Leaving)), "group %d has unlisted members", index)
		added := subtractIDs(group.Nodes, old.Nodes)
		for _, id := range added {
			require.True(s.t, s.getNode(id).canReceive() ||
				index == len(s.Shards) && (slices.Contains(s.voters[index], id) || s.isFallbackVoter(&old, id)) ||
				index < len(s.Shards) && s.isValidReversal(&old, group, id), "group %d moves to unfit node %d", index, id)
		}
		if index < len(s.Shards) {
			require.Len(s.t, group.Nodes, len(old.Nodes))
			require.LessOrEqual(s.t, len(added), 1)
			startedCount += len(added)
			s.leaderChangeCount += 1 - len(added)
		}
	}
	require.LessOrEqual(s.t, startedCount, maxMoves)
	s.moveCount += startedCount
	return isChanged || !slices.Equal(relays, s.Relays)
}

// isFallbackVoter reports whether id may join metadata because the surviving voters and the receivers are too few.
func (s *simulation) isFallbackVoter(metadata *Group, id uint32) bool {
	nodes := slices.DeleteFunc(slices.Clone(s.Nodes), func(n Node) bool { return n.IsDraining })
	activeCount := len(nodes)
	nodes = slices.DeleteFunc(nodes, func(n Node) bool { return n.Health == Dead })
	requiredCount := CountRequiredVoters(activeCount, activeCount-len(nodes))
	nodes = slices.DeleteFunc(nodes, func(n Node) bool { return !n.canReceive() && !slices.Contains(metadata.Report.Voters, n.ID) })
	return len(nodes) < requiredCount && s.getNode(id).canLead() && !slices.Contains(metadata.StalledTargets, id)
}

// isValidReversal reports whether the change from old to group returns a blocked move, which has no other receiver,
// to its leaving voter sourceID.
func (s *simulation) isValidReversal(old, group *Group, sourceID uint32) bool {
	removed := subtractIDs(old.Nodes, group.Nodes)
	if len(removed) != 1 || !slices.Contains(old.Leaving, sourceID) || !slices.Contains(old.Report.Voters, sourceID) {
		return false
	}
	source, target := s.getNode(sourceID), s.getNode(removed[0])
	// In the simulation, a member is caught up exactly if it is a running voter.
	isLearner := !slices.Contains(old.Report.Voters, target.ID)
	isBlocked := isLearner && (target.isDown() && !target.IsReconnecting || slices.Contains(old.StalledTargets, target.ID)) ||
		(isLearner || target.isDown()) && (target.IsDraining || target.IsDiskFull)
	hasReceiver := slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.canReceive() && !slices.Contains(group.Nodes, n.ID) })
	return isBlocked && !hasReceiver && (source.Health == Live && !source.IsDraining || isLearner && target.IsDraining)
}

// converge runs rounds until one changes nothing, and returns their number.
func (s *simulation) converge() (roundCount int) {
	s.moveCount, s.leaderChangeCount = 0, 0
	for s.runRound(func() bool { return true }) {
		roundCount++
		require.Less(s.t, roundCount, 2000, "the plan does not converge")
	}
	return roundCount
}

// countLoads returns replicas and preferred leaders by node index.
func (s *simulation) countLoads() (replicas, leaders []int) {
	replicas, leaders = make([]int, len(s.Nodes)), make([]int, len(s.Nodes))
	for _, shard := range s.Shards {
		leaders[shard.Nodes[0]-1]++
		for _, id := range shard.Nodes {
			replicas[id-1]++
		}
	}
	return replicas, leaders
}

func (s *simulation) countPerZone(ids []uint32) []int {
	counts := map[string]int{}
	for _, id := range ids {
		counts[s.getNode(id).Zone]++
	}
	return slices.Collect(maps.Values(counts))
}

func (s *simulation) requireMaxPerZone(expected int) {
	for index := range s.Shards {
		require.LessOrEqual(s.t, slices.Max(s.countPerZone(s.Shards[index].Nodes)), expected, "shard %d", index)
	}
}

func (s *simulation) setZoneHealth(zone string, health Health) {
	for index := range s.Nodes {
		if s.Nodes[index].Zone == zone {
			s.Nodes[index].Health = health
		}
	}
}

func getSpread(counts []int) int { return slices.Max(counts) - slices.Min(counts) }

// founderID is the node that "cluster init" reached.
const founderID = 1

func TestInitialPlacementIsEvenAndStable(t *testing.T) {
	for _, c := range []struct{ nodes, zones, shards, replicas, maxPerZone, voters int }{
		{1, 1, 8, 1, 1, 1}, {3, 1, 512, 3, 3, 3}, {4, 1, 7, 3, 3, 3}, {5, 1, 512, 3, 3, 5}, {5, 5, 512, 3, 1, 5}, {6, 3, 512, 3, 1, 5},
		{9, 3, 512, 5, 2, 5}, {24, 3, 512, 3, 1, 5}, {1000, 10, 512, 3, 1, 5}, {1000, 1, 512, 3, 3, 5},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := newSimulation(t, c.nodes, c.zones, c.shards, c.replicas)
			replicas, leaders := s.countLoads()
			require.LessOrEqual(t, getSpread(replicas), 2, "replicas %v", replicas)
			require.LessOrEqual(t, getSpread(leaders), 2, "leaders %v", leaders)
			s.requireMaxPerZone(c.maxPerZone)
			s.converge()
			require.Zero(t, s.moveCount)
			require.Zero(t, s.leaderChangeCount)
			require.Len(t, s.Metadata.Nodes, c.voters)
			require.EqualValues(t, founderID, s.Metadata.Nodes[0], "the founder keeps leading")
			if c.nodes >= c.voters+8 {
				require.Equal(t, s.Relays, subtractIDs(s.Relays, s.Metadata.Nodes), "no voter relays")
			}
			require.Len(t, s.countPerZone(s.Metadata.Nodes), min(c.zones, c.voters))
			require.Len(t, s.Relays, min(c.nodes, 8))
			require.Len(t, s.countPerZone(s.Relays), min(c.zones, 8))
		})
	}
}

func TestGrowthBalancesWithFewMoves(t *testing.T) {
	for _, zoneCount := range []int{1, 3} {
		s := newSimulation(t, 3, zoneCount, 512, 3)
		s.addNodes(3, zoneCount)
		roundCount := s.converge()
		replicas, leaders := s.countLoads()
		t.Logf("%d zones: %d rounds, %d moves, %d leader changes, replicas %v, leaders %v", zoneCount, roundCount, s.moveCount, s.leaderChangeCount, replicas, leaders)
		require.LessOrEqual(t, getSpread(replicas), 16)
		require.LessOrEqual(t, getSpread(leaders), 6)
		require.LessOrEqual(t, s.moveCount, 768)
		s.requireMaxPerZone(3 / zoneCount)
	}
}

func TestMovesAreBoundedWhileNoneFinishes(t *testing.T) {
	s := newSimulation(t, 100, 4, 512, 3)
	s.setZoneHealth("zone1", Dead)
	for range 10 {
		s.runRound(func() bool { return false })
	}
	require.Equal(t, maxMoves, s.moveCount)

	s = newSimulation(t, 3, 1, 512, 3)
	s.addNodes(1, 1)
	for range 10 {
		s.runRound(func() bool { return false })
	}
	require.Equal(t, maxIncomingPerNode/2, s.moveCount)
}

func TestZoneLossIsRepairedOnlyAfterGrace(t *testing.T) {
	s := newSimulation(t, 1000, 10, 512, 3)
	s.converge()
	before, _ := s.countLoads()
	lostCount := 0
	for index := 0; index < len(before); index += 10 {
		lostCount += before[index]
	}
	s.setZoneHealth("zone0", Down)
	s.converge()
	require.Zero(t, s.moveCount+s.leaderChangeCount)
	require.Len(t, s.selectRunning(s.Relays), 8)

	s.setZoneHealth("zone0", Dead)
	roundCount := s.converge()
	t.Logf("%d lost replicas: %d rounds, %d moves, %d leader changes", lostCount, roundCount, s.moveCount, s.leaderChangeCount)
	require.Equal(t, lostCount, s.moveCount)
	s.requireMaxPerZone(1)
	for index := range s.voters {
		require.Equal(t, s.voters[index], s.selectRunning(s.voters[index]))
	}
}

func TestReplicasReturnToRecoveredZone(t *testing.T) {
	s := newSimulation(t, 6, 3, 64, 3)
	s.converge()
	s.setZoneHealth("zone2", Dead)
	s.converge()
	replicas, _ := s.countLoads()
	require.Zero(t, replicas[2]+replicas[5])
	s.requireMaxPerZone(2)

	s.setZoneHealth("zone2", Live)
	s.converge()
	s.requireMaxPerZone(1)
	require.Len(t, s.countPerZone(s.Metadata.Nodes), 3)
	require.Equal(t, 2, slices.Max(s.countPerZone(s.Metadata.Nodes)))
}

func TestUnknownNodesKeepEverything(t *testing.T) {
	s := newSimulation(t, 20, 3, 64, 3)
	s.converge()
	for index := 1; index < len(s.Nodes); index++ {
		s.Nodes[index].Health = Unknown
	}
	require.Zero(t, s.converge())
}

func TestShardWithoutQuorumOrSpareNodeStays(t *testing.T) {
	s := newSimulation(t, 5, 1, 64, 3)
	s.converge()
	s.getNode(4).Health, s.getNode(5).Health = Dead, Dead
	before := slices.Clone(s.voters)
	s.converge()
	for index, shard := range s.Shards {
		if len(s.selectRunning(before[index])) < 2 {
			require.Equal(t, before[index], shard.Nodes)
		} else {
			require.ElementsMatch(t, []uint32{1, 2, 3}, shard.Nodes)
		}
	}

	s = newSimulation(t, 3, 1, 64, 3)
	s.converge()
	s.getNode(3).Health = Dead
	s.converge()
	_, leaders := s.countLoads()
	require.Zero(t, s.moveCount)
	require.Equal(t, []int{32, 32, 0}, leaders)
}

func TestMoveToFailedTargetIsRedirected(t *testing.T) {
	for _, source := range []Node{{Health: Live, IsDraining: true}, {Health: Dead}} {
		for _, targetHealth := range []Health{Down, Dead} {
			s := newSimulation(t, 3, 1, 1, 3)
			s.addNodes(2, 1)
			s.getNode(3).Health, s.getNode(3).IsDraining = source.Health, source.IsDraining
			s.runRound(func() bool { return false })
			target := s.Shards[0].Nodes[2]
			s.getNode(target).Health = targetHealth
			s.runRound(func() bool { return true })
			s.runRound(func() bool { return true })
			require.ElementsMatch(t, removeID([]uint32{1, 2, 4, 5}, target), s.voters[0], "source %+v, target health %d", source, targetHealth)
			s.converge()
			require.Empty(t, s.Shards[0].Leaving)
		}
	}
}

func TestMoveKeepsReconnectingTargetAndVoterThatIsDown(t *testing.T) {
	s := newSimulation(t, 3, 1, 1, 3)
	s.addNodes(2, 1)
	s.getNode(3).IsDraining = true
	s.runRound(func() bool { return false })
	expected := s.Shards[0].Nodes
	target := s.getNode(expected[2])
	target.Health, target.IsReconnecting, s.getNode(2).Health = Down, true, Down
	s.runRound(func() bool { return false })
	require.Equal(t, expected, s.Shards[0].Nodes)
}

func TestDrainEmptiesNodeAndShrinksMetadataGroup(t *testing.T) {
	s := newSimulation(t, 5, 1, 128, 3)
	s.converge()
	before, _ := s.countLoads()
	s.getNode(1).IsDraining = true
	s.converge()
	replicas, _ := s.countLoads()
	require.Zero(t, replicas[0])
	require.LessOrEqual(t, s.moveCount, before[0]*11/10)
	require.Len(t, s.Metadata.Nodes, 3)
	require.NotContains(t, s.Metadata.Nodes, uint32(1))
	require.NotContains(t, s.Relays, uint32(1))
}

func TestDeadNodeDoesNotBlockDrainOfMetadataVoter(t *testing.T) {
	s := newSimulation(t, 6, 1, 8, 3)
	s.converge()
	s.getNode(subtractIDs([]uint32{1, 2, 3, 4, 5, 6}, s.Metadata.Nodes)[0]).Health = Dead
	s.getNode(1).IsDraining = true
	s.converge()
	require.Len(t, s.selectRunning(s.Metadata.Nodes), 3)
	require.NotContains(t, s.Metadata.Nodes, uint32(1))

	s = newSimulation(t, 3, 1, 8, 3)
	s.converge()
	s.getNode(3).Health = Dead
	s.converge()
	require.Len(t, s.Metadata.Nodes, 3)
}

func TestMetadataGroupAbandonsChangeToDeadNode(t *testing.T) {
	for name, nodeCount := range map[string]int{"growth": 4, "replacement": 5} {
		for _, isRemoved := range []bool{false, true} {
			s := newSimulation(t, nodeCount, 1, 8, 3)
			s.converge()
			s.addNodes(1, 1)
			s.getNode(2).IsDraining = name == "replacement"
			s.runRound(func() bool { return false })
			id := uint32(nodeCount + 1)
			require.Contains(t, s.Metadata.Nodes, id, name)
			if isRemoved {
				s.getNode(id).Health, s.getNode(id).IsDraining = Down, true
			} else {
				s.getNode(id).Health = Dead
			}
			require.LessOrEqual(t, s.converge(), 10, name)
			require.NotContains(t, s.Metadata.Nodes, id, name)
			require.Empty(t, s.Metadata.Leaving, name)
			require.Len(t, s.voters[len(s.Shards)], 3, name)
		}
	}
}

func TestFullDiskLosesLeadersAndGainsNoReplicas(t *testing.T) {
	s := newSimulation(t, 4, 1, 64, 3)
	s.getNode(2).IsDiskFull = true
	s.addNodes(1, 1)
	s.getNode(5).IsDiskLow = true
	s.converge()
	replicas, leaders := s.countLoads()
	require.Zero(t, leaders[1])
	require.Zero(t, replicas[4])
}

func TestRateNoiseMovesNothing(t *testing.T) {
	s := newSimulation(t, 5, 1, 512, 3)
	s.converge()
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		for index := range s.Shards {
			rate := 600 * (0.2 + 1.6*random.Float64())
			s.Shards[index].WriteRate, s.Shards[index].SustainedWriteRate = rate, rate
		}
		require.False(t, s.runRound(func() bool { return true }))
	}
}

func TestEndOfABulkLoadMovesNoReplica(t *testing.T) {
	s := newSimulation(t, 48, 3, 128, 3)
	s.converge()
	for index := range s.Shards {
		s.Shards[index].SustainedWriteRate = 12_000
	}
	s.UpdatePeakRate(time.Second)
	for index := 8; index < len(s.Shards); index++ {
		s.Shards[index].SustainedWriteRate = 0
	}
	s.UpdatePeakRate(time.Minute)
	s.converge()
	require.Zero(t, s.moveCount)

	s.UpdatePeakRate(20 * time.Minute)
	s.converge()
	require.NotZero(t, s.moveCount, "shards that stay busy are hot")
}

func TestPauseOfMostShardsMovesNoReplica(t *testing.T) {
	s := newSimulation(t, 48, 3, 128, 3)
	s.converge()
	for index := range s.Shards {
		s.Shards[index].WriteRate = 12_000
		if index < 8 {
			s.Shards[index].SustainedWriteRate = 8_000
		}
	}
	s.UpdatePeakRate(time.Second)
	s.converge()
	require.Zero(t, s.moveCount)
}

func TestHotShardsAreSpread(t *testing.T) {
	s := newSimulation(t, 12, 3, 256, 3)
	s.converge()
	var hotShards []int
	for index := range s.Shards {
		s.Shards[index].WriteRate = 500
		if s.Shards[index].Nodes[0] == 1 && len(hotShards) < 3 {
			s.Shards[index].WriteRate = 40_000
			hotShards = append(hotShards, index)
		}
	}
	s.converge()
	require.Zero(t, s.moveCount, "a recent rate moves only leaders")
	leaders := map[uint32]bool{}
	for _, index := range hotShards {
		leaders[s.Shards[index].Nodes[0]] = true
	}
	require.Len(t, leaders, 3)

	for index := range s.Shards {
		s.Shards[index].SustainedWriteRate = s.Shards[index].WriteRate
	}
	s.converge()
	hotCounts := make([]int, len(s.Nodes))
	for _, index := range hotShards {
		for _, id := range s.Shards[index].Nodes {
			hotCounts[id-1]++
		}
	}
	t.Logf("%d moves, hot replicas by node %v", s.moveCount, hotCounts)
	require.Equal(t, 1, slices.Max(hotCounts))
	s.requireMaxPerZone(1)
}

func TestRelaysFollowSubscriberCount(t *testing.T) {
	s := newSimulation(t, 100, 10, 64, 3)
	for _, step := range []struct{ subscribers, relays int }{{3000, 8}, {10_000, 25}, {6000, 25}, {100, 8}} {
		before := s.Relays
		s.SubscriberCount = step.subscribers
		s.converge()
		require.Len(t, s.Relays, step.relays)
		require.Len(t, subtractIDs(before, s.Relays), max(len(before)-step.relays, 0))
	}
}

func TestRelaysSpreadOverHosts(t *testing.T) {
	s := newSimulation(t, 1000, 10, 512, 3)
	s.assignHosts(40)
	for _, step := range []struct{ subscribers, hosts, zones int }{{3000, 8, 8}, {10_000, 25, 10}} {
		s.SubscriberCount = step.subscribers
		s.converge()
		assert.Len(t, s.countPerHost(s.Relays), step.hosts)
		assert.Len(t, s.countPerZone(s.Relays), step.zones)
	}
}

// assignHosts gives each run of nodesPerHost consecutive nodes one host.
func (s *simulation) assignHosts(nodesPerHost int) {
	for index := range s.Nodes {
		s.Nodes[index].Host = fmt.Sprint("host", index/nodesPerHost)
	}
}

func (s *simulation) countPerHost(ids []uint32) []int {
	counts := map[string]int{}
	for _, id := range ids {
		counts[s.getNode(id).Host]++
	}
	return slices.Collect(maps.Values(counts))
}

func TestMetadataVotersSpreadOverHosts(t *testing.T) {
	for _, c := range []struct{ hosts, nodesPerHost, zones, maxPerHost, maxPerZone int }{
		{3, 3, 1, 2, 5}, {3, 3, 3, 2, 2}, {3, 5, 5, 2, 1}, {5, 4, 2, 1, 3}, {25, 40, 10, 1, 1},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := newSimulation(t, c.hosts*c.nodesPerHost, c.zones, 60, 3)
			s.assignHosts(c.nodesPerHost)
			s.runRound(func() bool { return true })
			voters := s.Metadata.Nodes
			require.Len(t, voters, 5)
			require.Equal(t, c.maxPerHost, slices.Max(s.countPerHost(voters)))
			require.Equal(t, c.maxPerZone, slices.Max(s.countPerZone(voters)))
			s.converge()
			require.ElementsMatch(t, voters, s.Metadata.Nodes)

			s.getNode(voters[2]).Health = Dead
			s.converge()
			require.NotContains(t, s.Metadata.Nodes, voters[2])
			require.Equal(t, c.maxPerHost, slices.Max(s.countPerHost(s.Metadata.Nodes)))
		})
	}
}

func TestShardReplicasSpreadOverHostsWithinAZone(t *testing.T) {
	requireDistinctHosts := func(s *simulation, placements ...[]uint32) {
		for _, ids := range placements {
			require.Equal(t, 1, slices.Max(s.countPerHost(ids)), ids)
		}
	}
	s := newSimulation(t, 12, 1, 96, 3)
	s.assignHosts(3)
	requireDistinctHosts(s, PlaceShards(s.Nodes, 96, 3)...)
	s.converge() // The simulation's shards were placed without hosts.
	replicaCounts, _ := s.countLoads()
	require.LessOrEqual(t, getSpread(replicaCounts), 3)
	s.getNode(5).Health = Dead
	s.converge()
	for _, group := range s.Shards {
		requireDistinctHosts(s, group.Nodes)
	}
}

func TestMetadataVotersMoveToNewHosts(t *testing.T) {
	for _, zoneCount := range []int{1, 3, 5} {
		s := newSimulation(t, 5, zoneCount, 60, 3)
		s.converge()
		s.addNodes(10, zoneCount)
		s.assignHosts(5)
		s.converge()
		require.ElementsMatch(t, []int{2, 2, 1}, s.countPerHost(s.Metadata.Nodes), "%d zones", zoneCount)
		require.Len(t, s.countPerZone(s.Metadata.Nodes), zoneCount)
		require.EqualValues(t, founderID, s.Metadata.Nodes[0], "the leader keeps its role")
	}
}

func TestZonesOutrankHostsForMetadataVoters(t *testing.T) {
	s := newSimulation(t, 5, 5, 60, 3)
	s.addNodes(10, 1)
	s.assignHosts(5)
	s.converge()
	require.Len(t, s.countPerZone(s.Metadata.Nodes), 5)
}

func TestMetadataVoterWithLowDiskStays(t *testing.T) {
	s := newSimulation(t, 9, 1, 60, 3)
	s.assignHosts(3)
	s.converge()
	expected := s.Metadata.Nodes
	s.getNode(expected[4]).IsDiskLow = true
	s.converge()
	require.Equal(t, expected, s.Metadata.Nodes)
}

func TestLargeClusterKeepsRelaysOffMetadataVoters(t *testing.T) {
	s := newSimulation(t, 200, 10, 64, 3)
	s.converge()
	s.Relays = slices.Clone(s.Metadata.Nodes)
	s.converge()
	require.Len(t, subtractIDs(s.Relays, s.Metadata.Nodes), minimumRelayCount)
	require.Len(t, s.Relays, minimumRelayCount)
}

func TestRandomEventsConverge(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			zoneCount, replicaCount := 1+random.IntN(5), 3+2*random.IntN(2)
			s := newSimulation(t, replicaCount+random.IntN(8), zoneCount, 1+random.IntN(60), replicaCount)
			for range 100 {
				switch node := &s.Nodes[random.IntN(len(s.Nodes))]; random.IntN(12) {
				case 0:
					s.addNodes(1, zoneCount)
				case 1:
					node.IsDraining = !node.IsDraining
				case 2:
					shard := &s.Shards[random.IntN(len(s.Shards))]
					shard.WriteRate, shard.SustainedWriteRate = 20_000*random.Float64(), 20_000*random.Float64()
				case 3:
					node.Health = Down + Health(random.IntN(2))
				case 4, 5, 6:
					node.Health = Live
				}
				// A group's leader postpones a removal that would cost the quorum, so moves finish only while all nodes run.
				allRun := !slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.Health >= Down })
				s.runRound(func() bool { return allRun && random.IntN(2) == 0 })
			}
			for index := range s.Nodes {
				s.Nodes[index].Health, s.Nodes[index].IsDraining = Live, false
			}
			s.converge()
			s.requireMaxPerZone((replicaCount + zoneCount - 1) / zoneCount)
			require.Len(t, s.Metadata.Nodes, min(CountMetadataVoters(len(s.Nodes)), LimitMetadataVoters(s.Nodes, replicaCount)))

			expectedZoneCounts := s.countPerZone(s.Metadata.Nodes)
			s.assignHosts(1 + random.IntN(5))
			s.converge()
			require.ElementsMatch(t, expectedZoneCounts, s.countPerZone(s.Metadata.Nodes))
		})
	}
}

func BenchmarkIdleRound(b *testing.B) {
	s := &simulation{}
	s.addNodes(1000, 10)
	for _, nodes := range PlaceShards(s.Nodes, 512, 3) {
		s.Shards = append(s.Shards, Group{Nodes: nodes, Report: &Report{Leader: nodes[0], Voters: nodes, CaughtUp: nodes, IsCurrent: true}})
	}
	for b.Loop() {
		Plan(&s.Cluster)
	}
}

func TestLargeClusterGivesEachNodeFewPeers(t *testing.T) {
	for _, c := range []struct{ nodes, zones, maxMeanPeerCount int }{{24, 3, 4}, {50, 1, 4}, {135, 1, 2}, {192, 3, 2}, {200, 10, 5}} {
		s, pairs := newSimulation(t, c.nodes, c.zones, 512, 3), map[[2]uint32]bool{}
		for _, shard := range s.Shards {
			for _, id := range shard.Nodes {
				for _, peer := range removeID(shard.Nodes, id) {
					pairs[[2]uint32{id, peer}] = true
				}
			}
		}
		assert.LessOrEqual(t, len(pairs), c.maxMeanPeerCount*c.nodes, "%+v", c)
	}
}
