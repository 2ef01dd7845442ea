package client

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// convergenceTicks is the promised 2 s.
const convergenceTicks = 20

func TestRegainedQuorumReachesAClientOfACutOffRelay(t *testing.T) {
	for _, staleCount := range []uint32{1, simulatedShardCount} {
		runWithSeeds(t, 3, 3, func(s *relaySimulation) {
			s.confirms = func(_, shard uint32) bool { return shard >= staleCount }
			s.unreachableIDs = s.ranking[1:2]
			s.runTicks(200)
			s.confirms = func(relayID, shard uint32) bool { return shard >= staleCount || relayID != s.ranking[0] }
			s.unreachableIDs = nil
			s.runTicks(1)
			require.Equal(t, simulatedShardCount, s.countConfirmedShards())

			s.confirms = func(_, _ uint32) bool { return true }
			s.runTicks(convergenceTicks)
			require.Len(t, s.sources, 1, "the standby sources are closed")
		})
	}
}

func TestRelayThatStaysPausedDoesNotDelayThoseThatResume(t *testing.T) {
	for _, relayCount := range []uint32{3, 5} {
		runWithSeeds(t, relayCount, relayCount, func(s *relaySimulation) {
			s.silentIDs = s.table.nodeIDs
			s.runTicks(20 + 3*int(s.seed))
			s.silentIDs = s.table.nodeIDs[:relayCount/2]
			s.runTicks(convergenceTicks)
			require.Equal(t, simulatedShardCount, s.countConfirmedShards(), "seed %d", s.seed)
		})
	}
}

func TestClientFindsTheOnlyRelayThatReachesTheReplicas(t *testing.T) {
	runWithSeeds(t, 1000, 8, func(s *relaySimulation) {
		s.confirms = func(relayID, _ uint32) bool { return relayID == 8 }
		s.runTicks(convergenceTicks + minHedgeTicks)
		require.Equal(t, simulatedShardCount, s.countConfirmedShards())
		require.LessOrEqual(t, len(s.openedIDs), 8)
	})
}

func TestClientFindsTheRelayThatReachesOneShard(t *testing.T) {
	s := newRelaySimulation(1, 1000, 8)
	s.confirms = func(relayID, shard uint32) bool { return shard != 30 || !slices.Contains(s.ranking[:2], relayID) }
	s.runTicks(convergenceTicks)
	var violation error
	if s.countConfirmedShards() < simulatedShardCount {
		violation = fmt.Errorf("shard 30 is stale after %d ticks, although 6 relays confirm it", convergenceTicks)
	}
	knownbug.ExpectFailure(t, "K19", violation)
}
