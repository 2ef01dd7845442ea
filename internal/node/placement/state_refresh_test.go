package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// startClusterWithMissedSwitchover returns a node of the former primary site that is still cut off, and the IDs of the new primary site.
func startClusterWithMissedSwitchover(t *testing.T) (c *testCluster, outdated *testNode, primaryIDs []uint32) {
	c = startCluster(t, 4, newSmallConfig())
	for range 3 {
		primaryIDs = append(primaryIDs, c.addSiteNode("b").waitUntilRunning().getID())
	}
	require.NoError(t, c.setStandbySite("b"))
	c.waitUntilSettled()
	leader := c.getMetadataLeader()
	outdated = c.nodes[1+slices.IndexFunc(c.nodes[1:], func(node *testNode) bool { return node != leader })]
	c.faults.setFaults(faults{isInMinority: mapAddresses([]*testNode{outdated}, true)})
	_, err := leader.getAdmin().SwitchOver(c.newContext(testTimeout), &rootdiffv1.SwitchOverRequest{Site: "b"})
	require.NoError(t, err)
	c.waitUntil("all groups have switched", func() bool {
		status := c.getStatus()
		return status.Config.PrimarySite == "b" && status.Standby.SwitchingGroupCount == 0
	})
	require.Equal(t, defaultSite, getPrimarySite(outdated.agent.getState()))
	return c, outdated, primaryIDs
}

func TestSafeToStopAfterAMissedSwitchover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, outdated, primaryIDs := startClusterWithMissedSwitchover(t)
		for _, next := range []faults{{isInMinority: mapAddresses([]*testNode{outdated}, true)}, {}} {
			c.faults.setFaults(next)
			response, err := outdated.getAdmin().SafeToStop(c.newContext(testTimeout), &rootdiffv1.SafeToStopRequest{NodeIds: primaryIDs})
			require.NoError(t, err)
			require.False(t, response.IsSafe)
		}
	})
}

// The node has read its state before the partition heals, and polls the other nodes afterwards.
func TestStatusAfterAMissedSwitchover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, outdated, _ := startClusterWithMissedSwitchover(t)
		state := outdated.agent.getState()
		c.faults.setFaults(faults{})
		c.waitUntil("the node reaches the metadata leader", func() bool {
			status, err := outdated.agent.collectStatus(c.newContext(testTimeout), state, nil, &rootdiffv1.StatusRequest{})
			if err != nil || status.Metadata.Leader == 0 {
				return false
			}
			require.Equal(t, "b", status.Config.PrimarySite)
			return true
		})
	})
}
