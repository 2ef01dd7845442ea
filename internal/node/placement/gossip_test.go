package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestRevocationReachesNodeWithoutMetadataLeader(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 8, newSmallConfig())
		voters := c.getStatus().Metadata.NodeIds
		outsiders := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return slices.Contains(voters, n.getID()) })
		cutOff := outsiders[0]
		// The only node that it reaches is neither a voter nor in its --join list.
		source := outsiders[slices.IndexFunc(outsiders[1:], func(n *testNode) bool { return !slices.Contains(cutOff.seeds, n.address) })+1]
		ctx, admin := c.newContext(testTimeout), source.getAdmin()
		secrets := map[string]string{}
		for _, name := range []string{"first", "second", "kept"} {
			created, err := admin.CreateToken(ctx, &rootdiffv1.CreateTokenRequest{Name: name, Rights: []string{"read"}})
			require.NoError(t, err)
			secrets[name] = created.Secret
		}
		hasToken := func(name string) bool {
			_, found := cutOff.agent.LookupToken(secrets[name])
			return found
		}

		cutOff.stop()
		revoked, err := admin.RevokeToken(ctx, &rootdiffv1.RevokeTokenRequest{Name: "first"})
		require.NoError(t, err)
		require.Equal(t, []uint32{cutOff.getID()}, revoked.UnconfirmedNodeIds)
		cutOff.reachableAddresses = []string{source.address}
		cutOff.start().waitUntilRunning()
		time.Sleep(time.Duration(len(c.nodes)/gossipFanOut) * gossipTimeout)
		require.False(t, hasToken("first"))

		_, err = admin.RevokeToken(ctx, &rootdiffv1.RevokeTokenRequest{Name: "second"})
		require.NoError(t, err)
		time.Sleep(2 * gossipInterval)
		require.False(t, hasToken("second"))
		require.False(t, cutOff.agent.HasCurrentTokens())

		// Without the metadata group, members that reach each other keep their tokens.
		for _, node := range c.nodes {
			if slices.Contains(voters, node.getID()) {
				node.stop()
			}
		}
		for range 6 * isolationTimeout / time.Second {
			time.Sleep(time.Second)
			require.True(t, source.agent.HasMemberContact() && cutOff.agent.HasMemberContact() && hasToken("kept"))
		}

		source.stop()
		time.Sleep(isolationTimeout)
		require.False(t, cutOff.agent.HasMemberContact())
	})
}
