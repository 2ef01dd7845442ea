package placement

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// setFirstReleaseStatus makes n answer Status with response, which has no format version, like those of 0.1.0.
func (n *testNode) setFirstReleaseStatus(response *rootdiffv1.StatusResponse) {
	response.FormatVersion = 0
	response = proto.CloneOf(response)
	n.registrar.mutex.Lock()
	defer n.registrar.mutex.Unlock()
	n.registrar.methods[rootdiffv1.Admin_Status_FullMethodName] = func(_ any, stream grpc.ServerStream) error { return stream.SendMsg(response) }
}

func (n *testNode) requestStatus(ctx context.Context, allShards bool) *rootdiffv1.StatusResponse {
	response, err := n.getAdmin().Status(ctx, &rootdiffv1.StatusRequest{AllShards: allShards})
	require.NoError(n.cluster.t, err)
	return response
}

func TestStatusOfFirstReleaseLeaderNamesADamagedReplica(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		leader, follower, ctx := c.getMetadataLeader(), c.getFollower(), c.newContext(testTimeout)
		healthy, complete := leader.requestStatus(ctx, false), leader.requestStatus(ctx, true)
		leader.setFirstReleaseStatus(healthy)
		require.True(t, proto.Equal(healthy, follower.requestStatus(ctx, false)))

		follower.host.Load().GetGroup(0).SetHistoryProblem("damaged file")
		expectedProblems := leader.requestStatus(ctx, false).Shards[0].Problems
		require.Contains(t, expectedProblems[0], "damaged file")
		for _, response := range []*rootdiffv1.StatusResponse{healthy, complete} {
			leader.setFirstReleaseStatus(response)
			actual := follower.requestStatus(ctx, response == complete)
			require.False(t, actual.IsHealthy)
			require.EqualValues(t, 1, actual.UnderReplicatedShardCount)
			require.Len(t, actual.Shards, max(len(response.Shards), 1))
			require.Equal(t, expectedProblems, actual.Shards[0].Problems)
		}

		// The leader has a later state and problems that the follower does not observe.
		complete.TopologyVersion++
		complete.IsHealthy, complete.UnderReplicatedShardCount, complete.Problems = false, 2, []string{"the disk of node 3 is full"}
		complete.Shards[0].Problems, complete.Shards[1].Problems = []string{"node 3 is catching up"}, []string{"node 3 is catching up"}
		leader.setFirstReleaseStatus(complete)
		complete.Shards[0].Problems = append(complete.Shards[0].Problems, expectedProblems...)
		require.True(t, proto.Equal(complete, follower.requestStatus(ctx, true)))
	})
}

func TestStatusOfFirstReleaseLeaderInALargeClusterWithASilentNode(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, maxPolledNodes+2, newSmallConfig())
		leader, follower, ctx := c.getMetadataLeader(), c.getFollower(), c.newContext(testTimeout)
		others := slices.DeleteFunc(c.listRunning(), func(n *testNode) bool {
			return n == leader || n == follower || n.host.Load().GetGroup(0) == nil && n.host.Load().GetGroup(1) == nil
		})
		healthy := leader.requestStatus(ctx, false)
		leader.setFirstReleaseStatus(healthy)
		c.faults.setFaults(faults{requestLatencies: map[string]time.Duration{others[0].address: 10 * time.Second}})
		startedAt := time.Now()
		require.True(t, proto.Equal(healthy, follower.requestStatus(ctx, false)))
		require.LessOrEqual(t, time.Since(startedAt), statusForwardTimeout)

		for _, group := range others[1].host.Load().ListGroups() {
			group.SetHistoryProblem("damaged file")
		}
		actual := follower.requestStatus(ctx, false)
		require.False(t, actual.IsHealthy)
		require.Contains(t, actual.String(), "damaged")
	})
}

func TestStatusOfFirstReleaseLeaderNamesAnUnhealthyNode(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		node, ctx := c.getFollower(), c.newContext(testTimeout)
		healthy := node.requestStatus(ctx, false)
		node.stop()
		node.getLoad = func() Load { return Load{HealthProblem: "slow disk"} }
		node.start().waitUntilRunning()
		c.waitUntil("the node has caught up", func() bool {
			status := node.requestStatus(ctx, false)
			return len(status.Shards)+len(status.Metadata.Problems) == 0
		})
		leader := c.getMetadataLeader()
		expectedProblems := leader.requestStatus(ctx, false).Problems
		leader.setFirstReleaseStatus(healthy)
		actual := c.getFollower().requestStatus(ctx, false)
		require.False(t, actual.IsHealthy)
		require.Equal(t, expectedProblems, actual.Problems)
		require.Equal(t, "slow disk", actual.Nodes[node.getID()-1].HealthProblem)
	})
}
