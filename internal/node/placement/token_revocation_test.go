package placement

import (
	"slices"
	"testing"
	"time"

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
		voterIDs := slices.DeleteFunc(c.getStatus().Metadata.NodeIds, func(id uint32) bool { return id == leader.getID() })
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
		require.Equal(t, test.expected, canRenewLeases(state, test.nodeIDs), "%+v", test)
	}
}
