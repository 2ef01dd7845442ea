package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

func TestStatusCountsTheKeysOfALeaderlessShard(t *testing.T) {
	record := &peerpb.PlacementRecord{Placement: &rootdiffv1.ShardPlacement{NodeIds: []uint32{1, 2, 3}}}
	reports := nodeReports{1: {Replicas: []*peerpb.ReplicaReport{{Term: 1, IsLeaderless: true, KeyCount: 1000}}}}
	status := buildGroupStatus(record, indexReports(reports)[record.Group], reports)
	require.Contains(t, status.Problems, "no leader")
	require.EqualValues(t, 1000, status.KeyCount)
}

func TestStatusOfALargeClusterDoesNotTrustTheHeartbeatOfAFormerProcess(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, maxPolledNodes+1, newSmallConfig())
		agent, stopped := c.getMetadataLeader().agent, c.getFollower()
		stoppedID, report := stopped.getID(), stopped.agent.buildReport()
		stopped.stop()
		// This is the leader's record until the node's forwarder has reported the disconnection.
		l := &leader{agent: agent, groups: agent.leader.Load().groups, heartbeats: map[uint32]heartbeat{stoppedID: {report: report, receivedAt: time.Now()}}}
		status, err := agent.collectStatus(t.Context(), agent.getState(), l, &rootdiffv1.StatusRequest{})
		require.NoError(t, err)
		require.False(t, status.IsHealthy)
		for _, node := range status.Nodes {
			require.Equal(t, node.Id != stoppedID, node.IsLive, "node %d", node.Id)
		}
	})
}
