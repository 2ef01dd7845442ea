package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	simulatedShardCount = 60
	connectTimeoutTicks = 4
)

// relaySimulation runs a relayPlanner against relays that answer within one tick.
type relaySimulation struct {
	*relayPlanner
	table *routingTable
	// confirms decides what a relay says of a shard. Unreachable relays fail a dial, and silent ones never answer.
	confirms                  func(relayID, shard uint32) bool
	unreachableIDs, silentIDs []uint32
	// areShardsReached is true if the relays hear the replicas of their stale shards.
	areShardsReached bool

	// openedIDs lists the relays of all sources so far.
	openedIDs                 []uint32
	streamCount, refreshCount int
}

// newRelaySimulation places shard s on the three nodes after index s. The first relayCount nodes are the relays.
func newRelaySimulation(seed uint64, nodeCount, relayCount uint32) *relaySimulation {
	s := &relaySimulation{table: &routingTable{offsets: []uint32{0}}, confirms: func(_, _ uint32) bool { return true }}
	for index := range nodeCount {
		s.table.nodeIDs = append(s.table.nodeIDs, index+1)
	}
	s.table.relayIDs = s.table.nodeIDs[:relayCount]
	shards := newShardSet(simulatedShardCount)
	for shard := range uint32(simulatedShardCount) {
		shards.addShard(shard)
		s.table.replicaIDs = append(s.table.replicaIDs, shard%nodeCount+1, (shard+1)%nodeCount+1, (shard+2)%nodeCount+1)
		s.table.offsets = append(s.table.offsets, 3*(shard+1))
	}
	s.relayPlanner = newRelayPlanner(s, seed, shards)
	s.planSources(s.table)
	s.runTicks(2)
	return s
}

func (s *relaySimulation) startStream(source *relaySource) {
	s.streamCount++
	if !source.hasFrame {
		s.openedIDs = append(s.openedIDs, source.relayID)
	}
}

func (s *relaySimulation) stopStream(*relaySource) {}

func (s *relaySimulation) refreshTopology() { s.refreshCount++ }

func (s *relaySimulation) runTicks(count int) {
	for range count {
		s.advanceTick()
		for _, source := range slices.Clone(s.sources) {
			s.stepSource(source)
		}
		s.planSources(s.table)
	}
}

func (s *relaySimulation) stepSource(source *relaySource) {
	isUnreachable := slices.Contains(s.unreachableIDs, source.relayID)
	if isUnreachable || slices.Contains(s.silentIDs, source.relayID) {
		source.silence.TickCount++
		if isUnreachable && !source.hasFrame && source.silence.TickCount >= connectTimeoutTicks {
			s.recordFailure(source, false)
		} else if source.silence.TickCount >= s.getSilenceLimit(source) {
			s.recordFailure(source, true)
		}
		return
	}
	source.silence.Reset()
	clear(source.stale)
	for shard := range source.requested.iterateShards {
		if s.confirms(source.relayID, shard) {
			source.delivered.addShard(shard)
		} else {
			source.stale.addShard(shard)
		}
	}
	if clear(source.reached); s.areShardsReached {
		copy(source.reached, source.stale)
	}
	s.recordFrame(source)
}

func (s *relaySimulation) countConfirmedShards() int {
	confirmed := newShardSet(simulatedShardCount)
	for _, source := range s.sources {
		confirmed.addAll(source.confirmed)
	}
	return confirmed.countShards()
}

func (s *relaySimulation) listSourceIDs() (ids []uint32) {
	for _, source := range s.sources {
		ids = append(ids, source.relayID)
	}
	return ids
}

func runWithSeeds(t *testing.T, nodeCount, relayCount uint32, test func(*relaySimulation)) {
	for seed := range uint64(100) {
		s := newRelaySimulation(seed, nodeCount, relayCount)
		require.Equal(t, s.ranking[:1], s.listSourceIDs(), "seed %d", seed)
		test(s)
	}
}

func TestClientGetsEachShardFromItsSideOfAPartition(t *testing.T) {
	runWithSeeds(t, 6, 6, func(s *relaySimulation) {
		isInMinority := func(id uint32) bool { return id <= 2 }
		s.confirms = func(relayID, shard uint32) bool {
			replicaIDs := s.table.getReplicas(shard)
			return isInMinority(relayID) == (slices.Contains(replicaIDs, 1) && slices.Contains(replicaIDs, 2))
		}
		s.runTicks(minHedgeTicks + 2*minHedgeTicks + 3)
		require.Equal(t, simulatedShardCount, s.countConfirmedShards())
		require.LessOrEqual(t, len(s.openedIDs), 3)
		streamCount := s.streamCount
		s.runTicks(1000)
		require.Len(t, s.sources, 2)
		require.LessOrEqual(t, s.streamCount, streamCount+1)

		s.confirms = func(_, _ uint32) bool { return true }
		s.runTicks(2)
		require.Equal(t, s.ranking[:1], s.listSourceIDs())
	})
}

func TestShardWithoutQuorumCostsFewHedgesAndNoOtherShard(t *testing.T) {
	runWithSeeds(t, 1000, 8, func(s *relaySimulation) {
		s.confirms = func(_, shard uint32) bool { return shard != 30 }
		s.runTicks(maxHedgeTicks/2 - 1)
		require.Len(t, s.openedIDs, 1, "a short outage costs no connection")
		for range 600 {
			s.runTicks(1)
			require.Equal(t, simulatedShardCount-1, s.countConfirmedShards())
			require.Equal(t, s.ranking[0], s.sources[0].relayID)
			require.LessOrEqual(t, len(s.sources), 2)
		}
		require.Greater(t, len(s.openedIDs), 600/maxHedgeTicks)
		require.Less(t, len(s.openedIDs), 5+2*600/maxHedgeTicks)
	})
}

func TestLateShardsCostNoHedgeUntilTheRelayIsCutOff(t *testing.T) {
	runWithSeeds(t, 5, 5, func(s *relaySimulation) {
		s.confirms, s.areShardsReached = func(_, _ uint32) bool { return false }, true
		s.runTicks(600)
		require.Equal(t, 1, s.streamCount)
		s.confirms, s.areShardsReached = func(relayID, _ uint32) bool { return relayID != s.ranking[0] }, false
		s.runTicks(minHedgeTicks + 2)
		require.Equal(t, simulatedShardCount, s.countConfirmedShards())
	})
}

func TestRelayThatConfirmsNothingIsKeptUntilAnotherConfirms(t *testing.T) {
	runWithSeeds(t, 5, 5, func(s *relaySimulation) {
		s.confirms = func(_, _ uint32) bool { return false }
		s.runTicks(100)
		require.Equal(t, s.ranking[0], s.sources[0].relayID)
		s.confirms = func(relayID, _ uint32) bool { return relayID != s.ranking[0] }
		s.runTicks(maxHedgeTicks + 2)
		require.Equal(t, simulatedShardCount, s.countConfirmedShards())
		require.False(t, slices.ContainsFunc(s.sources, func(source *relaySource) bool { return source.openedTick == 0 }))
	})
}

func TestFailoverFollowsTheRankingAndReturnsWithoutAGap(t *testing.T) {
	runWithSeeds(t, 100, 8, func(s *relaySimulation) {
		s.unreachableIDs = s.ranking[:2]
		s.runTicks(relaySilenceTicks + connectTimeoutTicks + 1)
		require.Equal(t, s.ranking[:3], s.openedIDs)
		require.Equal(t, simulatedShardCount, s.countConfirmedShards())
		s.runTicks(minMoveTicks + connectTimeoutTicks + 1)
		require.Positive(t, s.refreshCount, "a failed move refreshes the topology")
		s.unreachableIDs = nil
		for range 4*minMoveTicks + 2 {
			s.runTicks(1)
			require.Equal(t, simulatedShardCount, s.countConfirmedShards())
		}
		require.Equal(t, s.ranking[:1], s.listSourceIDs())
	})
}

func TestCutOffClientReconnectsWithinOneConnectTimeout(t *testing.T) {
	runWithSeeds(t, 1000, 8, func(s *relaySimulation) {
		for outageTicks := range 40 {
			s.unreachableIDs = s.table.nodeIDs
			s.runTicks(maxOpenStreamSilenceTicks + outageTicks)
			s.unreachableIDs = nil
			s.runTicks(connectTimeoutTicks + 1)
			require.Equal(t, simulatedShardCount, s.countConfirmedShards())
		}
	})
}

func TestOverloadedRelaysGetFewerConnections(t *testing.T) {
	for _, nodeCount := range []uint32{5, 1000} {
		runWithSeeds(t, nodeCount, 5, func(s *relaySimulation) {
			s.silentIDs = s.table.nodeIDs
			s.runTicks(600)
			require.LessOrEqual(t, len(s.openedIDs), 13)
			s.silentIDs = nil
			s.runTicks(backoffResetTicks + 1)
			require.Equal(t, relaySilenceTicks, s.getSilenceLimit(s.sources[0]))
		})
	}
}

func TestClientLeavesAFormerRelayWithinASecondAndWithoutAGap(t *testing.T) {
	runWithSeeds(t, 5, 5, func(s *relaySimulation) {
		formerID, table := s.ranking[0], *s.table
		table.relayIDs = slices.DeleteFunc(slices.Clone(table.relayIDs), func(id uint32) bool { return id == formerID })
		s.table = &table
		for range 2*minHedgeTicks + 2 {
			s.runTicks(1)
			require.Equal(t, simulatedShardCount, s.countConfirmedShards())
		}
		require.NotContains(t, s.listSourceIDs(), formerID)
	})
}
