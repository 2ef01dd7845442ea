package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func TestRestoredDiskDoesNotCompleteAMajorityThatMissedARevocation(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const gossipDuration = 20 * gossipInterval
		c := startCluster(t, 5, newSmallConfig())
		created, err := c.nodes[0].getAdmin().CreateToken(c.newContext(testTimeout), &rootdiffv1.CreateTokenRequest{Name: "reader", Rights: []string{"read"}})
		require.NoError(t, err)
		c.waitUntilSettled()
		leader := c.getMetadataLeader()
		others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n == leader })
		informed, restored, absent := others[0], others[1], others[2:]
		image := restored.copyDisk()
		require.NoError(t, image.RemoveAll("/marker/sync"))
		for _, node := range absent {
			node.stop()
		}
		_, err = leader.getAdmin().RevokeToken(c.newContext(testTimeout), &rootdiffv1.RevokeTokenRequest{Name: "reader"})
		require.NoError(t, err)
		for _, node := range c.listRunning() {
			node.stop()
		}

		restored.fs = image
		for _, node := range absent {
			node.start().waitUntilRunning()
		}
		for range 2 { // The log finds the disk old at the first start only.
			restored.stop()
			restored.start().waitUntilRunning()
			time.Sleep(gossipDuration)
			for _, node := range c.listRunning() {
				require.ErrorIs(t, node.agent.CheckTokenLease(), apierror.Unavailable)
			}
		}

		informed.start().waitUntilRunning()
		time.Sleep(gossipDuration)
		for _, node := range c.listRunning() {
			require.NoError(t, node.agent.CheckTokenLease())
			_, found := node.agent.LookupToken(created.Secret)
			require.False(t, found)
		}
		restored.stop()
		restored.start().waitUntilRunning()
		require.True(t, restored.agent.tokenLease.hasCurrentDisk.Load())
	})
}
