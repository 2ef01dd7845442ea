package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

func (c *testCluster) addSiteNode(site string) *testNode {
	node := c.newNode()
	node.site = site
	return node.start()
}

func (c *testCluster) setStandbySite(site string) error {
	_, err := c.nodes[0].getAdmin().SetConfig(c.newContext(testTimeout), &rootdiffv1.SetConfigRequest{StandbySite: &site})
	return err
}

func TestAnExistingClusterGetsASiteNameAndAStandby(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		shards := c.nodes[0].agent.GetTopology().Shards
		c.nodes[1].stop()
		c.nodes[1].site = "a"
		c.nodes[1].start().waitUntilRunning()
		status := c.waitUntilSettled()
		require.Equal(t, "a", status.Config.PrimarySite)
		for _, node := range status.Nodes {
			require.Equal(t, "a", node.Site)
		}
		require.Equal(t, shards, c.nodes[0].agent.GetTopology().Shards)

		require.ErrorContains(t, c.addSiteNode("").waitForFailure(), "needs --site")
		standby := c.addSiteNode("b").waitUntilRunning()
		c.waitUntilSettled()
		require.Empty(t, standby.host.Load().ListGroups(), "a node of another site has no role")
		require.NoError(t, c.setStandbySite("b"))
		c.waitUntilSettled()
		require.Len(t, standby.host.Load().ListGroups(), len(shards)+1)
		require.Len(t, standby.agent.GetTopology().Nodes, 3)

		admin, ctx := c.nodes[0].getAdmin(), c.newContext(testTimeout)
		_, err := admin.SwitchOver(ctx, &rootdiffv1.SwitchOverRequest{Site: "b"})
		require.ErrorContains(t, err, "expected one for each of the 3 replicas")
		_, err = admin.Drain(ctx, &rootdiffv1.DrainRequest{NodeId: standby.getID()})
		require.ErrorContains(t, err, "last active node of the standby site")
		_, err = admin.Drain(ctx, &rootdiffv1.DrainRequest{NodeId: c.nodes[0].getID()})
		require.ErrorContains(t, err, "2 active nodes would remain")
		safety, err := admin.SafeToStop(ctx, &rootdiffv1.SafeToStopRequest{NodeIds: []uint32{standby.getID(), c.nodes[0].getID()}})
		require.NoError(t, err)
		require.True(t, safety.IsSafe, "%v", safety.Reasons)

		require.NoError(t, c.setStandbySite(""))
		c.waitUntilSettled()
		require.Empty(t, standby.host.Load().ListGroups())
		standby.stop()
		standby.site = "a"
		require.ErrorContains(t, standby.start().waitForFailure(), `belongs to site "b"`)
	})
}

func TestStandbyLagIsUnknownAfterARestartDuringACut(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const cutDuration = 20 * time.Second
		c := startCluster(t, 3, newSmallConfig())
		standby := c.addSiteNode("b").waitUntilRunning()
		cut := faults{isInMinority: mapAddresses([]*testNode{standby}, true)}
		getStandbyStatus := func(node *testNode) *rootdiffv1.StandbyStatus {
			status, err := node.getAdmin().Status(c.newContext(testTimeout), &rootdiffv1.StatusRequest{})
			require.NoError(t, err)
			return status.Standby
		}
		c.faults.setFaults(cut)
		require.NoError(t, c.setStandbySite("b"))
		require.True(t, getStandbyStatus(c.nodes[0]).IsLagUnknown, "no copy exists")
		c.faults.setFaults(faults{})
		require.False(t, c.waitUntilSettled().Standby.IsLagUnknown)

		c.faults.setFaults(cut)
		time.Sleep(cutDuration)
		for _, node := range []*testNode{c.nodes[0], standby} {
			status := getStandbyStatus(node)
			require.False(t, status.IsLagUnknown)
			require.GreaterOrEqual(t, status.LagMs, uint64(cutDuration.Milliseconds()))
		}
		for _, node := range []*testNode{c.getMetadataLeader(), standby} {
			node.stop()
			node.start().waitUntilRunning()
			time.Sleep(cutDuration / 2)
			require.True(t, getStandbyStatus(node).IsLagUnknown)
		}
		c.faults.setFaults(faults{})
		require.False(t, c.waitUntilSettled().Standby.IsLagUnknown)
	})
}

// The standby site has most of the nodes, and is cut off.
func TestStandbySiteIsNoTokenMajority(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		var standbyNodes []*testNode
		for range 4 {
			standbyNodes = append(standbyNodes, c.addSiteNode("b").waitUntilRunning())
		}
		require.NoError(t, c.setStandbySite("b"))
		admin := c.nodes[0].getAdmin()
		for _, name := range []string{"kept", "revoked"} {
			_, err := admin.CreateToken(c.newContext(testTimeout), &rootdiffv1.CreateTokenRequest{Name: name, Rights: []string{"read"}})
			require.NoError(t, err)
		}
		c.waitUntilSettled()
		c.faults.setFaults(faults{isInMinority: mapAddresses(standbyNodes, true)})
		cutAt := time.Now()
		revocation, err := admin.RevokeToken(c.newContext(testTimeout), &rootdiffv1.RevokeTokenRequest{Name: "revoked"})
		require.NoError(t, err)
		require.Len(t, revocation.UnconfirmedNodeIds, len(standbyNodes))
		require.Positive(t, revocation.RemainingWaitMs, "their leases end")
		time.Sleep(time.Minute)
		for _, node := range c.nodes {
			node.stop() // The remaining virtual time then costs no CPU.
		}
		time.Sleep(time.Until(cutAt.Add(revocationDelay)))
		for _, node := range standbyNodes {
			require.ErrorIs(t, node.agent.CheckTokenLease(), apierror.Unavailable)
		}
		require.NoError(t, c.nodes[0].agent.CheckTokenLease())
	})
}

func TestRecoveryKeepsStandbyRootsOnlyWithAnIntactSite(t *testing.T) {
	configuration := &peerpb.VoterSets{Index: 5, Members: []uint64{1, 2, 3, 4}, Voters: []uint64{1, 2, 3}}
	for name, test := range map[string]struct {
		standby  *peerpb.ReplicaInspection
		expected bool
	}{
		"intact":  {&peerpb.ReplicaInspection{ReplicaId: 4, LastTerm: 1, LastIndex: 20, StandbyIndex: 18}, true},
		"damaged": {&peerpb.ReplicaInspection{ReplicaId: 4, LastTerm: 1, LastIndex: 20, IsDamaged: true}, false},
		"wiped":   {&peerpb.ReplicaInspection{ReplicaId: 1<<20 | 4}, false},
		"rebuilt": {&peerpb.ReplicaInspection{ReplicaId: 4, LastTerm: 1, LastIndex: 12, StandbyIndex: 18}, false},
	} {
		state := newTestState(4, 1)
		state.Nodes[3].Node.Site = "b"
		state.Shards[0].Placement, state.Shards[0].StandbyNodeIds = &rootdiffv1.ShardPlacement{NodeIds: []uint32{1, 2, 3}}, []uint32{4}
		test.standby.Configuration = configuration
		nodes := map[uint32]*peerpb.NodeInspection{
			3: {Replicas: []*peerpb.ReplicaInspection{{ReplicaId: 3, LastTerm: 1, LastIndex: 10, Configuration: configuration}}},
			4: {Replicas: []*peerpb.ReplicaInspection{test.standby}},
		}
		require.Equal(t, test.expected, newSurvey(state, nodes, []uint32{1, 2}).planGroup(state.Shards[0], false).force.KeepsStandbyRoots, name)
	}
}
