package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// newHealthyReports describes three nodes. Each reports shard 0 and then the metadata group, and node 1 leads both.
func newHealthyReports() (*peerpb.ClusterState, nodeReports) {
	ids := []uint32{1, 2, 3}
	state, reports := &draft{ClusterState: &peerpb.ClusterState{Shards: make([]*peerpb.PlacementRecord, 1)}}, nodeReports{}
	for _, id := range ids {
		state.Nodes = append(state.Nodes, &peerpb.NodeRecord{Node: &rootdiffv1.Node{Id: id}, State: nodeActive})
		reports[id] = &peerpb.NodeReport{}
		for _, group := range []uint32{0, multiraft.MetadataGroup} {
			state.setPlacement(group, ids, nil)
			reports[id].Replicas = append(reports[id].Replicas, &peerpb.ReplicaReport{Group: group, Term: 1, IsLeader: id == 1, Voters: ids, CaughtUp: ids})
		}
	}
	return state.ClusterState, reports
}

func TestTooFewMetadataVotersAreUnhealthy(t *testing.T) {
	state, reports := newHealthyReports()
	require.True(t, buildStatus(state, reports, false).IsHealthy)
	leader := reports[1].Replicas[1]
	state.Metadata.Placement.NodeIds, leader.Voters, leader.CaughtUp = []uint32{1}, []uint32{1}, []uint32{1}
	status := buildStatus(state, reports, false)
	require.False(t, status.IsHealthy)
	require.Equal(t, []string{"only 1 of 3 voters"}, status.Metadata.Problems)
}

func TestChecksCountOnlyVotersThatCanAppend(t *testing.T) {
	for name, applyFault := range map[string]func(nodeReports){
		"full_disk":       func(reports nodeReports) { reports[3].IsDiskFull = true },
		"unhealthy":       func(reports nodeReports) { reports[3].HealthProblem = "the disk is stalled" },
		"restarted_empty": func(reports nodeReports) { reports[3].Replicas = nil },
		"not_serving":     func(reports nodeReports) { reports[3].Replicas[0].StalledReason = "receiving a snapshot" },
		"leaderless":      func(reports nodeReports) { reports[3].Replicas[0].IsLeaderless = true },
		"no_commit":       func(reports nodeReports) { reports[1].Replicas[0].CommitProblem = "no progress" },
	} {
		t.Run(name, func(t *testing.T) {
			state, reports := newHealthyReports()
			require.Empty(t, findStopReasons(listGroups(state), reports, []uint32{2}))
			applyFault(reports)
			require.NotEmpty(t, findStopReasons(listGroups(state), reports, []uint32{2}))
			require.False(t, buildStatus(state, reports, false).IsHealthy)
		})
	}
}

func TestBlockedRaftWorkersAreUnhealthy(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		stall := make(chan struct{})
		defer close(stall)
		for _, node := range c.nodes {
			node.raftStall.Store(&stall)
		}
		time.Sleep(10 * time.Second)
		require.False(t, c.getStatus().IsHealthy)
	})
}

// restartWithout restarts n so that it can dial every node but those of unreachable.
func (n *testNode) restartWithout(unreachable ...*testNode) {
	n.stop()
	n.reachableAddresses = nil
	for _, node := range n.cluster.nodes {
		if !slices.Contains(unreachable, node) {
			n.reachableAddresses = append(n.reachableAddresses, node.address)
		}
	}
	n.start().waitUntilRunning()
}

func TestSafeToStopRefusesTheOnlyConnectingNode(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, &rootdiffv1.ClusterConfig{ShardCount: 1})
		leader, ctx := c.nodes[0], c.newContext(time.Hour)
		require.NoError(t, leader.agent.leader.Load().mutate(ctx, func(d *draft) error {
			d.setPlacement(0, []uint32{1, 2, 3}, nil)
			return nil
		}))
		c.waitUntilSettled()
		c.nodes[1].restartWithout(c.nodes[2])
		c.waitUntilSettled()
		c.nodes[2].restartWithout(c.nodes[1])
		c.waitUntilSettled()
		for id, expected := range map[uint32]bool{1: false, 2: true} {
			response, err := leader.getAdmin().SafeToStop(ctx, &rootdiffv1.SafeToStopRequest{NodeIds: []uint32{id}})
			require.NoError(t, err)
			require.Equal(t, expected, response.IsSafe, "node %d: %v", id, response.Reasons)
		}
	})
}

func TestUndialableNodeBlocksNeitherRepairNorRemoval(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 4, newSmallConfig())
		dead, added := c.nodes[3], c.newNode()
		added.listenAddress, added.zone = "elsewhere", dead.zone
		added.start().waitUntilRunning()
		time.Sleep(10 * time.Second)
		dead.stop()
		c.waitUntil("the dead node has no replicas", func() bool { return c.getStatus().Nodes[dead.getID()-1].ReplicaCount == 0 })
		require.False(t, c.getStatus().Nodes[added.getID()-1].IsRelay)
		_, err := c.nodes[0].getAdmin().Remove(c.newContext(testTimeout), &rootdiffv1.RemoveRequest{NodeId: added.getID()})
		require.NoError(t, err)
		require.ErrorContains(t, added.waitForFailure(), "was removed")
	})
}

func TestMoveToTargetThatItsLeaderCannotReachIsAbandoned(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, &rootdiffv1.ClusterConfig{ShardCount: 1, ReplicaCount: 1})
		source, target := c.nodes[1], c.nodes[2]
		moveShard := func(id uint32) {
			require.NoError(t, c.getMetadataLeader().agent.leader.Load().mutate(c.newContext(testTimeout), func(d *draft) error {
				d.setPlacement(0, []uint32{id}, slices.DeleteFunc(listHosts(d.Shards[0]), func(hostID uint32) bool { return hostID == id }))
				return nil
			}))
			c.waitUntilSettled()
		}
		moveShard(source.getID())
		source.restartWithout(target)
		c.waitUntilSettled()
		moveShard(target.getID())
		require.Zero(t, c.getStatus().Nodes[target.getID()-1].ReplicaCount)
	})
}

func TestLeaderWhoseProposalIsNotAppliedReportsIt(t *testing.T) {
	status := multiraft.Status{ConfirmedAt: time.Now().Add(time.Hour), OldestProposalAge: commitTimeout / 2}
	require.Empty(t, describeCommitProblem(status))
	status.OldestProposalAge = 2 * commitTimeout
	require.NotEmpty(t, describeCommitProblem(status))
}
