package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

func (c *testCluster) checkRevocation(tokensVersion uint64) *rootdiffv1.RevokeTokenResponse {
	status, err := c.getMetadataLeader().getAdmin().CheckRevocation(c.newContext(testTimeout), &rootdiffv1.CheckRevocationRequest{TokensVersion: tokensVersion})
	require.NoError(c.t, err)
	return status
}

func (c *testCluster) revokeReader() *rootdiffv1.RevokeTokenResponse {
	status, err := c.getMetadataLeader().getAdmin().RevokeToken(c.newContext(testTimeout), &rootdiffv1.RevokeTokenRequest{Name: "reader"})
	require.NoError(c.t, err)
	return status
}

func TestRevocationIsCertainOnlyOnceTheLeaseOfACutOffNodeHasExpired(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, node, secret := startTokenCluster(t)
		node.stop() // Its agent keeps its state, like that of a node that reaches only its shards' peers.
		status := c.revokeReader()
		require.Equal(t, []uint32{node.getID()}, status.UnconfirmedNodeIds)
		_, found := node.agent.LookupToken(secret)
		require.True(t, found)
		require.NoError(t, node.agent.CheckTokenLease())
		require.False(t, status.IsCertain)

		time.Sleep(tokenLeaseDuration)
		require.ErrorIs(t, node.agent.CheckTokenLease(), apierror.Unavailable)
		status = c.checkRevocation(status.TokensVersion)
		require.False(t, status.IsCertain)
		time.Sleep(time.Duration(status.RemainingWaitMs) * time.Millisecond)
		require.True(t, c.checkRevocation(status.TokensVersion).IsCertain)
		require.True(t, c.checkRevocation(0).IsCertain)
	})
}

func TestRevocationIsCertainOnceEveryNodeHasConfirmedIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, node, _ := startTokenCluster(t)
		node.stop()
		version := c.revokeReader().TokensVersion
		require.False(t, c.checkRevocation(0).IsCertain)
		node.start().waitUntilRunning()
		c.waitUntil("a certain revocation", func() bool { return c.checkRevocation(version).IsCertain })
		require.False(t, c.checkRevocation(version+1000).IsCertain)
	})
}

func TestRevocationHasNoDeadlineWhileAMajorityLacksIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 7, newSmallConfig())
		_, err := c.nodes[0].getAdmin().CreateToken(c.newContext(testTimeout), &rootdiffv1.CreateTokenRequest{Name: "reader", Rights: []string{"read"}})
		require.NoError(t, err)
		leader := c.getMetadataLeader()
		voterIDs := slices.DeleteFunc(slices.Clone(c.getStatus().Metadata.NodeIds), func(id uint32) bool { return id == leader.getID() })
		for _, node := range c.nodes {
			if node != leader && !slices.Contains(voterIDs[:2], node.getID()) {
				node.stop()
			}
		}
		status := c.revokeReader()
		require.Len(t, status.UnconfirmedNodeIds, 4)
		require.False(t, status.IsCertain)
		require.Zero(t, status.RemainingWaitMs)
	})
}

func TestNodesThatMissedLaterJoinsCanRenewLeases(t *testing.T) {
	for _, test := range []struct {
		initialCount, memberCount uint32
		removedIDs, nodeIDs       []uint32
		expected                  bool
	}{
		{3, 3, nil, []uint32{1}, false},
		{4, 4, nil, []uint32{1, 2}, false},
		{9, 9, nil, []uint32{1, 2, 3, 4}, false},
		{9, 9, nil, []uint32{5, 6, 7, 8, 9}, true},
		{9, 11, nil, []uint32{5, 6, 7, 8, 9}, true},
		{3, 9, nil, []uint32{1, 7, 8, 9}, false},
		{3, 7, []uint32{1, 2, 3}, []uint32{4}, false},
		{3, 9, []uint32{1, 2, 3}, []uint32{4, 6}, true},
	} {
		state := &peerpb.ClusterState{InitialNodeCount: test.initialCount, Config: &rootdiffv1.ClusterConfig{ReplicaCount: 3}}
		for id := uint32(1); id <= test.memberCount; id++ {
			state.Nodes = append(state.Nodes, &peerpb.NodeRecord{Node: &rootdiffv1.Node{Id: id}, State: nodeActive})
			if slices.Contains(test.removedIDs, id) {
				state.Nodes[id-1].State = nodeRemoved
			}
		}
		require.Equal(t, test.expected, canRenewLeases(state, defaultSite, test.nodeIDs), "%+v", test)
	}
}

// startClusterWithSpareNodes returns nodes that can be removed, and that know the token "reader".
func startClusterWithSpareNodes(t *testing.T, nodeCount int) (c *testCluster, followers []*testNode, secret string) {
	c = startCluster(t, nodeCount, newSmallConfig())
	created, err := c.nodes[0].getAdmin().CreateToken(c.newContext(testTimeout), &rootdiffv1.CreateTokenRequest{Name: "reader", Rights: []string{"read"}})
	require.NoError(t, err)
	leader := c.getMetadataLeader()
	return c, slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == leader }), created.Secret
}

func (c *testCluster) removeNode(request *rootdiffv1.RemoveRequest) {
	c.waitUntil("the removal", func() bool {
		response, _ := c.getMetadataLeader().getAdmin().Remove(c.newContext(testTimeout), request)
		return response.GetIsRemoved()
	})
}

func TestRevocationWaitsForTheLeaseOfARemovedNode(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, followers, secret := startClusterWithSpareNodes(t, 4)
		node := followers[0]
		node.stop() // Its agent keeps its state, like that of a node that is cut off.
		c.removeNode(&rootdiffv1.RemoveRequest{NodeId: node.getID()})
		status := c.revokeReader()
		_, found := node.agent.LookupToken(secret)
		require.True(t, found)
		require.NoError(t, node.agent.CheckTokenLease())
		require.False(t, status.IsCertain)
		require.Equal(t, []uint32{node.getID()}, status.UnconfirmedNodeIds)

		leader := c.getMetadataLeader()
		leader.stop()
		leader.start().waitUntilRunning()
		c.waitUntilSettled()
		require.False(t, c.checkRevocation(0).IsCertain)
		time.Sleep(revocationDelay + livenessTimeout)
		require.Error(t, node.agent.CheckTokenLease())
		status = c.checkRevocation(0)
		require.True(t, status.IsCertain)
		require.Empty(t, status.UnconfirmedNodeIds)
	})
}

func TestRevocationDoesNotWaitForANodeThatKnowsOfItsRemoval(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, followers, _ := startClusterWithSpareNodes(t, 4)
		c.removeNode(&rootdiffv1.RemoveRequest{NodeId: followers[0].getID()})
		require.True(t, c.revokeReader().IsCertain)
		require.Error(t, followers[0].agent.CheckTokenLease())
		require.ErrorContains(t, followers[0].waitForFailure(), "was removed")
	})
}

func TestRemovedMajorityKeepsARevocationUncertainUntilItIsDeclaredStopped(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, followers, _ := startClusterWithSpareNodes(t, 3)
		for _, node := range followers {
			c.addNode().waitUntilRunning()
			c.waitUntilSettled()
			node.stop()
			c.removeNode(&rootdiffv1.RemoveRequest{NodeId: node.getID()})
		}
		status := c.revokeReader()
		require.False(t, status.IsCertain)
		require.Zero(t, status.RemainingWaitMs)
		for _, node := range followers {
			c.removeNode(&rootdiffv1.RemoveRequest{NodeId: node.getID(), IsStopped: true})
		}
		require.True(t, c.checkRevocation(0).IsCertain)
	})
}

func TestLaterRevocationDoesNotDelayAnEarlierOne(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, node, _ := startTokenCluster(t)
		node.stop()
		version := c.revokeReader().TokensVersion
		time.Sleep(livenessTimeout)
		_, err := c.getMetadataLeader().getAdmin().CreateToken(c.newContext(testTimeout), &rootdiffv1.CreateTokenRequest{Name: "reader", Rights: []string{"read"}})
		require.NoError(t, err)
		require.EqualValues(t, revocationDelay.Milliseconds(), c.revokeReader().RemainingWaitMs)
		require.LessOrEqual(t, int64(c.checkRevocation(version).RemainingWaitMs), (revocationDelay - livenessTimeout).Milliseconds())
	})
}

func TestRevocationWaitsForTheLeaseOfAReplacedProcess(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, node, secret := startTokenCluster(t)
		replaced, nodeID := node.agent, node.getID()
		node.stop() // Its agent keeps its state, like that of a process that is cut off.
		node.fs = vfs.NewCrashableMem()
		node.start().waitUntilRunning()
		c.waitUntilSettled()
		require.Equal(t, nodeID, node.getID())

		status := c.revokeReader()
		_, found := replaced.LookupToken(secret)
		require.True(t, found)
		require.NoError(t, replaced.CheckTokenLease())
		require.False(t, status.IsCertain)
		require.Equal(t, []uint32{nodeID}, status.UnconfirmedNodeIds)

		time.Sleep(time.Duration(status.RemainingWaitMs) * time.Millisecond)
		require.Error(t, replaced.CheckTokenLease())
		require.True(t, c.checkRevocation(0).IsCertain)
		c.waitUntil("the end of the replaced lease is stored", func() bool { return !getNode(node.agent.getState(), nodeID).HasReplacedLeaseHolder })
	})
}
