package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/placement/planner"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

func TestDeadVoterOfAMovingShardIsAProblem(t *testing.T) {
	record := &peerpb.PlacementRecord{Placement: &rootdiffv1.ShardPlacement{NodeIds: []uint32{1, 2, 4}, LeavingNodeIds: []uint32{3}}}
	leader := &peerpb.ReplicaReport{Term: 2, IsLeader: true, Voters: []uint32{1, 2, 3}, CaughtUp: []uint32{1, 2, 3}}
	follower := &peerpb.NodeReport{Replicas: []*peerpb.ReplicaReport{{Term: 2}}}
	reports := nodeReports{1: {Replicas: []*peerpb.ReplicaReport{leader}}, 2: follower, 3: follower, 4: follower}
	require.Empty(t, buildGroupStatus(record, indexReports(reports)[0], reports).Problems)
	delete(reports, 2)
	leader.Voters, leader.CaughtUp = []uint32{1, 2, 3, 4}, []uint32{1, 3, 4}
	require.Equal(t, []string{"node 2 is down"}, buildGroupStatus(record, indexReports(reports)[0], reports).Problems)
}

func TestNodeThatCannotCopyHistoryReceivesNoReplicas(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		low := c.newNode()
		low.getLoad = func() Load { return Load{FreeDiskBytes: 9 << 20, TotalDiskBytes: 100 << 20} }
		low.start().waitUntilRunning()
		time.Sleep(30 * time.Second)
		status := c.getStatus()
		require.Zero(t, status.Nodes[low.getID()-1].ReplicaCount)
		require.Contains(t, status.Problems, "node 4 has only 9% of its disk free and receives no replicas")
	})
}

func TestNewLeaderLearnsThePeakRateFromTheReplicas(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const loadRate, loadDuration, pause = 600, 3 * time.Minute, time.Minute
		c := startCluster(t, 3, newSmallConfig())
		startedAt := time.Now()
		for _, node := range c.nodes {
			node.stop()
			node.getLoad = func() Load {
				load := Load{WriteCounts: map[uint32]uint64{}}
				for shard := range newSmallConfig().ShardCount {
					load.WriteCounts[shard] = uint64(loadRate * min(time.Since(startedAt), loadDuration).Seconds())
				}
				return load
			}
			node.start().waitUntilRunning()
		}
		time.Sleep(loadDuration + pause - time.Since(startedAt))
		for _, node := range c.nodes {
			if node.agent.getCurrentLeader() != nil {
				node.stop()
				break
			}
		}
		var successor *leader
		c.waitUntil("another node leads", func() bool {
			for _, node := range c.listRunning() {
				if l := node.agent.getCurrentLeader(); l != nil {
					successor = l
				}
			}
			return successor != nil
		})
		time.Sleep(5 * time.Second)
		var runningPeakRate, peakRate float64
		require.NoError(t, successor.submitMutation(c.newContext(testTimeout), mutation{edit: func(d *draft) error {
			runningPeakRate = successor.peakMeanWriteRate
			// The first round of a term can already move replicas.
			successor.peakMeanWriteRate, successor.plannedAt = 0, time.Time{}
			successor.planRound(d, &moveMonitor{}, time.Now())
			peakRate = successor.peakMeanWriteRate
			return nil
		}}))
		expectedRate := planner.DecayPeakRate(loadRate, time.Since(startedAt)-loadDuration)
		require.InEpsilon(t, expectedRate, runningPeakRate, 0.05)
		require.InEpsilon(t, expectedRate, peakRate, 0.05)
	})
}
