package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func (n *testNode) requireWaiting() {
	time.Sleep(time.Minute)
	require.Empty(n.cluster.t, n.failures)
	require.Nil(n.cluster.t, n.host.Load())
}

func TestEmptyNodeThatReachesOnlyAnotherClusterWaits(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		for _, node := range c.nodes {
			node.stop()
		}
		c.startForeignNode(c.nodes[0].address)
		added := c.addNode()
		added.requireWaiting()
		c.nodes[1].start()
		c.nodes[2].start()
		require.Equal(t, c.nodes[1].agent.GetClusterID(), added.waitUntilRunning().agent.GetClusterID())
	})
}

func TestEmptyNodesDoNotJoinTheOnlyClusterInTheirList(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.startForeignNode("node2")
		for _, node := range []*testNode{c.addNode(), c.addNode()} {
			node.requireWaiting()
		}
	})
}

func TestFirstNodeNeedsNoJoinList(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newTestCluster(t)
		first := c.newNode()
		first.seeds = nil
		first.start()
		c.addNode()
		c.addNode()
		response, err := first.getAdmin().Init(c.newContext(time.Minute), &rootdiffv1.InitRequest{Config: newSmallConfig(), NodeCount: 3})
		require.NoError(t, err)
		require.EqualValues(t, 3, response.NodeCount)
	})
}

func TestEmptyNodeDoesNotJoinAnUnfinishedClusterBesideASilentAddress(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newTestCluster(t)
		foreign := c.newNode()
		foreign.seeds = nil
		_, err := foreign.start().getAdmin().Init(c.newContext(5*time.Second), &rootdiffv1.InitRequest{Config: newSmallConfig(), NodeCount: 3})
		require.Error(t, err)
		require.NotEmpty(t, foreign.agent.GetClusterID())
		c.addNode().requireWaiting()
	})
}

func TestForeignDirectoryWithTheSameAddressWaitsForTheNetwork(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		foreign := c.startForeignNode("node3")
		foreign.stop()
		node := c.newNode()
		node.fs = foreign.fs
		c.faults.setFaults(faults{isInMinority: map[string]bool{node.address: true}})
		node.start().requireWaiting()
	})
}

func TestClusterIDSelectsTheClusterToJoin(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		c.startForeignNode("foreign")
		node := c.newNode()
		node.seeds, node.clusterID = []string{"foreign"}, c.nodes[0].agent.GetIdentity().ClusterID
		node.start().requireWaiting()
		_, err := node.getAdmin().Init(c.newContext(testTimeout), &rootdiffv1.InitRequest{})
		require.ErrorContains(t, err, "can only join that cluster")
		node.stop()
		node.seeds = []string{"foreign", "absent", "node1"}
		require.Equal(t, node.clusterID, node.start().waitUntilRunning().agent.GetIdentity().ClusterID)
	})
}

func TestClusterIDConfirmsOrRefusesADirectory(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		node := newTestCluster(t).startForeignNode("sole")
		node.stop()
		node.seeds, node.clusterID = []string{"absent"}, node.agent.GetIdentity().ClusterID
		node.start().waitUntilRunning().stop()
		node.clusterID[0]++
		require.ErrorContains(t, node.start().waitForFailure(), "but --cluster-id is")
	})
}
