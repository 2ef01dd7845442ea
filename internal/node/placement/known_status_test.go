package placement

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestStatusCountsTheKeysOfALeaderlessShard(t *testing.T) {
	record := &peerpb.PlacementRecord{Placement: &rootdiffv1.ShardPlacement{NodeIds: []uint32{1, 2, 3}}}
	reports := nodeReports{1: {Replicas: []*peerpb.ReplicaReport{{Term: 1, IsLeaderless: true, KeyCount: 1000}}}}
	status := buildGroupStatus(record, indexReports(reports)[record.Group], reports)
	require.Contains(t, status.Problems, "no leader")
	var violation error
	if status.KeyCount == 0 {
		violation = errors.New("the status has 0 keys, although the surviving replica has 1000")
	}
	knownbug.ExpectFailure(t, "usage-4", violation)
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
		var violation error
		for _, node := range status.Nodes {
			if node.Id == stoppedID && node.IsLive {
				violation = errors.New("the status uses the report of a process that has ended")
			}
		}
		knownbug.ExpectFailure(t, "operator-5", violation)
	})
}
