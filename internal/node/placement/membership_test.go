package placement

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func runInBubble(t *testing.T, test func(t *testing.T)) {
	t.Parallel()
	virtualtime.RunTest(t, test)
}

func newSmallConfig() *rootdiffv1.ClusterConfig {
	return &rootdiffv1.ClusterConfig{ShardCount: 12, RepairGraceMs: 20_000}
}

func (n *testNode) copyDisk() *vfs.MemFS {
	return n.fs.CrashClone(vfs.CrashCloneCfg{})
}

func TestInitWaitsForNodesAndRunsOnce(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newTestCluster(t)
		first, second := c.addNode(), c.addNode()
		request := &rootdiffv1.InitRequest{Config: newSmallConfig(), NodeCount: 5}
		_, err := first.getAdmin().Init(c.newContext(time.Second), request)
		require.ErrorContains(t, err, "--join node node2 does not answer")
		require.False(t, first.agent.HasIdentity())

		c.addNode()
		_, err = first.getAdmin().Init(c.newContext(10*time.Second), request)
		require.ErrorIs(t, err, apierror.Unavailable)
		require.ErrorContains(t, err, "3 of 5 have joined")
		require.Nil(t, first.agent.GetTopology())
		require.Contains(t, c.getStatus().Problems[0], "3 of 5 have joined")

		// The repetition goes to another node and corrects the node count.
		c.addNode()
		request.NodeCount, request.RequestId = 4, "second"
		response, err := second.getAdmin().Init(c.newContext(testTimeout), request)
		require.NoError(t, err)
		require.EqualValues(t, 4, response.NodeCount)
		require.Zero(t, c.getStatus().LeaderlessShardCount)
		repeated, err := first.getAdmin().Init(c.newContext(testTimeout), request)
		require.NoError(t, err)
		require.Equal(t, response.ClusterId, repeated.ClusterId)

		request.RequestId = ""
		for _, node := range c.nodes {
			_, err = node.getAdmin().Init(c.newContext(testTimeout), request)
			require.ErrorIs(t, err, apierror.ConditionFailed)
		}
		require.Len(t, c.waitUntilSettled().Metadata.NodeIds, 3)
	})
}

func TestInitRefusesInvalidSettings(t *testing.T) {
	for expected, request := range map[string]*rootdiffv1.InitRequest{
		"replica count is 2":   {Config: &rootdiffv1.ClusterConfig{ReplicaCount: 2}},
		"shard count is 99999": {Config: &rootdiffv1.ClusterConfig{ShardCount: 99999}},
		"retention is 5 ms":    {Config: &rootdiffv1.ClusterConfig{RetentionMs: 5}},
		"node count is 2":      {NodeCount: 2},
	} {
		_, err := normalizeInitRequest(request)
		require.ErrorIs(t, err, apierror.InvalidArgument)
		require.ErrorContains(t, err, expected)
	}
}

func TestConcurrentInitsFoundOneCluster(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newTestCluster(t)
		results := make([]error, 3)
		for range results {
			c.addNode()
		}
		var callers sync.WaitGroup
		for index, node := range c.nodes {
			ctx := c.newContext(testTimeout)
			callers.Go(func() {
				_, results[index] = node.getAdmin().Init(ctx, &rootdiffv1.InitRequest{Config: newSmallConfig()})
			})
		}
		callers.Wait()
		require.Contains(t, results, nil)
		for _, err := range results {
			require.True(t, err == nil || errors.Is(err, apierror.ConditionFailed), "%v", err)
		}
		require.Len(t, c.waitUntilSettled().Nodes, 3)
	})
}

func TestSingleNodeRestartsAtNewAddress(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newTestCluster(t)
		node := c.newNode()
		node.seeds = nil
		_, err := node.start().getAdmin().Init(c.newContext(testTimeout), &rootdiffv1.InitRequest{Config: &rootdiffv1.ClusterConfig{ShardCount: 4, ReplicaCount: 1}})
		require.NoError(t, err)
		node.stop()
		node.address = "moved"
		node.start().waitUntilRunning()
		require.Equal(t, "moved", c.waitUntilSettled().Nodes[0].GrpcAddress)
	})
}

func TestAllNodesRestartAtNewAddresses(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 6, newSmallConfig())
		for _, node := range c.nodes {
			node.stop()
		}
		for _, node := range c.nodes {
			node.address, node.seeds = "new-"+node.address, []string{"new-node0", "new-node5"}
			node.start()
		}
		c.nodes[0].waitUntilRunning()
		status := c.waitUntilSettled()
		for _, node := range c.nodes {
			require.Equal(t, node.address, status.Nodes[node.getID()-1].GrpcAddress)
		}
	})
}

func TestNodeReturnsToItsRegisteredAddressWithoutAQuorum(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		peer, node := c.nodes[0], c.nodes[2]
		for _, member := range c.nodes {
			member.stop()
		}
		peer.start()
		node.address, node.listenAddress = "mistyped", "node2"
		node.start()
		time.Sleep(10 * time.Second)
		address, _ := peer.agent.ResolveAddress(node.getID())
		require.Equal(t, "mistyped", address)

		node.stop()
		node.address = "node2"
		node.start()
		time.Sleep(10 * time.Second)
		require.True(t, peer.agent.hasLeader())
	})
}

func TestScenarioWipedFollower(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		founder := c.nodes[0]
		identity := *founder.agent.identity.Load()
		founder.stop()
		oldDisk := founder.copyDisk()

		// With its peers down, the wiped node cannot tell that a cluster exists, and must not found one.
		c.nodes[1].stop()
		c.nodes[2].stop()
		founder.fs = vfs.NewCrashableMem()
		_, err := founder.start().getAdmin().Init(c.newContext(time.Second), &rootdiffv1.InitRequest{})
		require.ErrorIs(t, err, apierror.Unavailable)
		c.nodes[1].start().waitUntilRunning()
		_, err = founder.getAdmin().Init(c.newContext(time.Second), &rootdiffv1.InitRequest{})
		require.ErrorIs(t, err, apierror.ConditionFailed)
		require.ErrorContains(t, err, "is already initialized")

		c.nodes[2].start()
		rejoined := *founder.waitUntilRunning().agent.identity.Load()
		require.Equal(t, identity.ClusterID, rejoined.ClusterID)
		require.Equal(t, identity.NodeID, rejoined.NodeID)
		require.NotEqual(t, identity.DiskID, rejoined.DiskID)
		require.Len(t, c.waitUntilSettled().Nodes, 3)

		founder.stop()
		founder.fs = oldDisk
		founder.start().waitUntilRunning()
		c.waitUntilSettled()
		require.Empty(t, founder.failures)
	})
}

func TestSecondClaimantIsRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		original := c.nodes[2]

		copied := c.newNode()
		copied.fs = original.copyDisk()
		require.ErrorContains(t, copied.start().waitForFailure(), "is already running at node2")

		sameAddress := c.newNode()
		sameAddress.address, sameAddress.listenAddress = original.address, "elsewhere"
		require.ErrorContains(t, sameAddress.start().waitForFailure(), "is already running at node2")

		// Once the copy has taken over, the original is the second claimant.
		original.stop()
		copied.fs = original.copyDisk()
		copied.start().waitUntilRunning()
		c.waitUntilSettled()
		require.ErrorContains(t, original.start().waitForFailure(), "is already running at node3")
		require.Len(t, c.waitUntilSettled().Nodes, 3)
	})
}

func TestDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		other := startCluster(t, 3, newSmallConfig())
		other.nodes[2].stop()
		c := startCluster(t, 3, newSmallConfig())
		node := c.newNode()
		node.fs = other.nodes[2].copyDisk()
		require.ErrorContains(t, node.start().waitForFailure(), "the data directory belongs to cluster "+other.getStatus().ClusterId)
	})
}

func listReplicaCounts(status *rootdiffv1.StatusResponse) (counts []uint32) {
	for _, node := range status.Nodes {
		counts = append(counts, node.ReplicaCount)
	}
	return counts
}

func TestGrowDrainAndRemove(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		ctx := c.newContext(time.Hour)
		leader := c.getMetadataLeader()
		_, err := leader.getAdmin().Drain(ctx, &rootdiffv1.DrainRequest{NodeId: 1})
		require.ErrorContains(t, err, "2 active nodes would remain for 3 replicas")
		_, err = leader.getAdmin().Remove(ctx, &rootdiffv1.RemoveRequest{NodeId: 9})
		require.ErrorIs(t, err, apierror.NotFound)

		for range 3 {
			c.addNode().waitUntilRunning()
		}
		status := c.waitUntilSettled()
		require.Equal(t, []uint32{6, 6, 6, 6, 6, 6}, listReplicaCounts(status))
		require.Len(t, status.Metadata.NodeIds, 5)

		admin, id := c.nodes[5].getAdmin(), leader.getID()
		_, err = admin.Drain(ctx, &rootdiffv1.DrainRequest{NodeId: id})
		require.NoError(t, err)
		status = c.waitUntilSettled()
		require.Empty(t, leader.host.Load().ListGroups())
		require.False(t, status.Nodes[id-1].IsRelay)
		_, err = admin.Drain(ctx, &rootdiffv1.DrainRequest{NodeId: id, Cancel: true})
		require.NoError(t, err)
		require.EqualValues(t, 6, c.waitUntilSettled().Nodes[id-1].ReplicaCount)

		_, err = admin.Remove(ctx, &rootdiffv1.RemoveRequest{NodeId: id})
		require.NoError(t, err)
		require.ErrorContains(t, leader.waitForFailure(), "was removed")
		require.Len(t, c.waitUntilSettled().Nodes, 5)
		require.ErrorContains(t, leader.start().waitForFailure(), "was removed")
		leader.fs = vfs.NewCrashableMem()
		require.EqualValues(t, 7, leader.start().waitUntilRunning().getID())
	})
}

// The controller can plan a move just after a crash, before the node counts as down. Such a move keeps the
// stopped voter, and cannot finish while that voter is desired.
func TestRemovalOfStoppedVoterDuringMoveIgnoresRepairGrace(t *testing.T) {
	for name, testCase := range map[string]struct {
		nodeCount int
		// groupIndex is an index into listGroups.
		groupIndex       int
		isSourceDraining bool
	}{
		"shard":                        {nodeCount: 4, groupIndex: 1},
		"metadata":                     {nodeCount: 6},
		"metadata_without_replacement": {nodeCount: 6, isSourceDraining: true},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				config := newSmallConfig()
				config.RepairGraceMs = uint64((2 * testTimeout).Milliseconds())
				c := startCluster(t, testCase.nodeCount, config)
				ctx, leader := c.newContext(time.Hour), c.getMetadataLeader()
				record := listGroups(leader.agent.getState())[testCase.groupIndex]
				var followers []*testNode
				var targetID uint32
				for _, node := range c.nodes {
					if !isHostedOn(record, node.getID()) {
						targetID = node.getID()
					} else if node != leader {
						followers = append(followers, node)
					}
				}
				stoppedID, sourceID := followers[0].getID(), followers[1].getID()
				followers[0].stop()
				require.NoError(t, leader.agent.leader.Load().mutate(ctx, func(d *draft) error {
					remaining := slices.DeleteFunc(slices.Clone(record.Placement.NodeIds), func(id uint32) bool { return id == sourceID })
					d.setPlacement(record.Group, append(remaining, targetID), []uint32{sourceID})
					if testCase.isSourceDraining {
						return d.setNodeState(sourceID, nodeDraining)
					}
					return nil
				}))
				time.Sleep(2 * livenessTimeout)

				c.waitUntil("the stopped node is removed", func() bool {
					response, err := leader.getAdmin().Remove(ctx, &rootdiffv1.RemoveRequest{NodeId: stoppedID})
					require.NoError(t, err)
					return response.IsRemoved
				})
				require.Len(t, c.waitUntilSettled().Nodes, testCase.nodeCount-1)
			})
		})
	}
}

func TestRepairWaitsForGraceAcrossMetadataFailover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 6, newSmallConfig())
		leader := c.getMetadataLeader()
		id := leader.getID()
		before := c.getStatus()
		leader.stop()
		time.Sleep(15 * time.Second)
		status := c.getStatus()
		require.False(t, status.Nodes[id-1].IsLive)
		require.False(t, status.Nodes[id-1].IsRelay)
		require.Equal(t, listReplicaCounts(before), listReplicaCounts(status))
		require.EqualValues(t, 6, status.UnderReplicatedShardCount)

		status = c.waitUntilSettled()
		require.Zero(t, status.Nodes[id-1].ReplicaCount)
		require.NotContains(t, status.Metadata.NodeIds, id)
		require.Len(t, status.Metadata.NodeIds, 5)

		leader.start().waitUntilRunning()
		require.Equal(t, listReplicaCounts(before), listReplicaCounts(c.waitUntilSettled()))
	})
}

func TestNodeWithOutdatedVotersFindsLeader(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		absent := c.addNode().waitUntilRunning()
		c.waitUntilSettled()
		absent.stop()
		for range 3 {
			c.addNode().waitUntilRunning()
		}
		for _, node := range c.nodes[:3] {
			c.waitUntilSettled()
			_, err := c.nodes[6].getAdmin().Remove(c.newContext(testTimeout), &rootdiffv1.RemoveRequest{NodeId: node.getID()})
			require.NoError(t, err)
			require.ErrorContains(t, node.waitForFailure(), "was removed")
		}
		absent.seeds = []string{"node6"}
		absent.start().waitUntilRunning()
		require.False(t, slices.ContainsFunc(c.waitUntilSettled().Nodes, func(n *rootdiffv1.NodeStatus) bool { return !n.IsLive }))
	})
}
