package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func TestTokenLeaseNeedsLeaderOrMajorityOfNodes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 8, newSmallConfig())
		_, err := c.nodes[0].getAdmin().CreateToken(c.newContext(testTimeout), &rootdiffv1.CreateTokenRequest{Name: "reader", Rights: []string{"read"}})
		require.NoError(t, err)
		voterIDs := c.getStatus().Metadata.NodeIds
		voters := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return !slices.Contains(voterIDs, n.getID()) })
		require.Len(t, voters, 5)

		// Five nodes of eight are a majority without a metadata quorum, and renew their leases. Four do not.
		const phaseDuration = 20 * time.Second
		for _, voter := range voters[:3] {
			voter.stop()
		}
		time.Sleep(phaseDuration)
		voters[3].stop()
		survivors, expiresAt := c.listRunning(), time.Now().Add(tokenLeaseDuration)
		time.Sleep(phaseDuration)
		for _, node := range survivors {
			node.stop() // The remaining virtual time then costs no CPU.
		}

		time.Sleep(time.Until(expiresAt) - phaseDuration/2)
		for _, node := range survivors {
			require.NoError(t, node.agent.CheckTokenLease())
		}
		time.Sleep(time.Until(expiresAt))
		for _, node := range survivors {
			require.ErrorIs(t, node.agent.CheckTokenLease(), apierror.Unavailable)
			node.agent.tokenLease.recordAnswer(node.agent.getState(), node.getID(), voters[0].getID(), true, time.Now())
			require.NoError(t, node.agent.CheckTokenLease(), "one member that has a leader renews the lease")
		}
	})
}

func TestGossipCycleFitsTokenLease(t *testing.T) {
	for _, memberCount := range []int{3, 2 * maxCycleRoundCount, 1000, 10_000} {
		var pendingIDs []uint32
		roundCount := 0
		for askedCount := 0; askedCount < memberCount; roundCount++ {
			askedCount += len(takeNextIDs(&pendingIDs, make([]uint32, memberCount)))
		}
		require.Less(t, 2*time.Duration(roundCount)*gossipTimeout, tokenLeaseDuration, "%d members", memberCount)
	}
}
