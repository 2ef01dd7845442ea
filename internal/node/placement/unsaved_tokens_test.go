package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestNodeThatCannotSaveARevocationDoesNotConfirmIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, node, secret := startTokenCluster(t)
		c.waitUntilSettled()
		require.NoError(t, node.fs.RemoveAll("/placement"))
		response, err := c.getMetadataLeader().getAdmin().RevokeToken(c.newContext(testTimeout), &rootdiffv1.RevokeTokenRequest{Name: "reader"})
		require.NoError(t, err)
		require.Equal(t, []uint32{node.getID()}, response.UnconfirmedNodeIds)
		_, found := node.agent.LookupToken(secret)
		require.False(t, found, "the running process applies the revocation")
	})
}
