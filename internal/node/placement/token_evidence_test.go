package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// startTokenCluster returns a node that is not the metadata leader, and the secret of the token "reader".
func startTokenCluster(t *testing.T) (c *testCluster, follower *testNode, secret string) {
	c = startCluster(t, 3, newSmallConfig())
	created, err := c.nodes[0].getAdmin().CreateToken(c.newContext(testTimeout), &rootdiffv1.CreateTokenRequest{Name: "reader", Rights: []string{"read"}})
	require.NoError(t, err)
	return c, c.getFollower(), created.Secret
}

func TestRestartDoesNotRenewTokenLease(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, node, _ := startTokenCluster(t)
		for _, other := range c.nodes {
			other.stop()
		}
		node.start().waitUntilRunning()
		require.ErrorIs(t, node.agent.CheckTokenLease(), apierror.Unavailable)
		for _, other := range c.nodes {
			if other != node {
				other.start()
			}
		}
		c.waitUntil("a lease", func() bool { return node.agent.CheckTokenLease() == nil })
	})
}

func TestHeartbeatAnswerIsAsOldAsItsRequest(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, node, _ := startTokenCluster(t)
		c.waitUntilSettled()
		time.Sleep(livenessTimeout)
		for range 100 {
			time.Sleep(heartbeatInterval / 30)
			require.GreaterOrEqual(t, node.agent.Stats().SyncAge, heartbeatInterval, "the leader holds each call for that long")
			require.True(t, node.agent.HasCurrentTokens())
		}
	})
}

func TestEvidenceOfLeaderAgesWhileNodeDoesNotRun(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		_, node, _ := startTokenCluster(t)
		leaderID := node.agent.leaderID.Load()
		require.NotZero(t, leaderID)
		node.stop()
		node.agent.leaderID.Store(leaderID) // As in a paused process.

		time.Sleep(distributionTimeout)
		assert.False(t, node.agent.HasCurrentTokens())
		time.Sleep(isolationTimeout)
		assert.False(t, node.agent.HasMemberContact())
		response, err := node.agent.answerFetchState(&peerpb.FetchStateRequest{NodeId: leaderID})
		require.NoError(t, err)
		assert.False(t, response.HasLeader, "the answer would renew another node's lease")
	})
}

func TestTokenCreationWaitsForItsNodesAfterALeadershipEnds(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, node, _ := startTokenCluster(t)
		c.waitUntilSettled()
		require.NoError(t, node.fs.RemoveAll("/placement")) // It then confirms no change.
		leader, startedAt := c.getMetadataLeader(), time.Now()
		time.AfterFunc(distributionTimeout/4, leader.agent.leader.Load().cancel)
		_, err := leader.getAdmin().CreateToken(c.newContext(testTimeout), &rootdiffv1.CreateTokenRequest{Name: "billing", Rights: []string{"read"}})
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(startedAt), distributionTimeout)
	})
}

// A call cannot outlast its deadline, so RemainingWaitMs may hold the part of the wait that does not fit, and no more.
func TestTokenCreationWithAShortDeadlineWaitsForItsNodes(t *testing.T) {
	for timeout, expectedRemainder := range map[time.Duration]time.Duration{
		distributionTimeout:         distributionTimeout / 4,
		distributionTimeout * 3 / 2: 0,
	} {
		t.Run(timeout.String(), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c, node, _ := startTokenCluster(t)
				c.waitUntilSettled()
				require.NoError(t, node.fs.RemoveAll("/placement")) // It then confirms no change.
				leader, startedAt := c.getMetadataLeader(), time.Now()
				response, err := leader.getAdmin().CreateToken(c.newContext(timeout), &rootdiffv1.CreateTokenRequest{Name: "billing", Rights: []string{"read"}})
				require.NoError(t, err)
				remainder := time.Duration(response.RemainingWaitMs) * time.Millisecond
				require.Equal(t, expectedRemainder, remainder)
				require.GreaterOrEqual(t, time.Since(startedAt), distributionTimeout-expectedRemainder)
			})
		})
	}
}

func TestCutOffNodeDoesNotCallATokenUnknownAfterItsRemainingWait(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, node, _ := startTokenCluster(t)
		c.waitUntilSettled()
		leader := c.getMetadataLeader()
		c.faults.setFaults(faults{isInMinority: map[string]bool{node.address: true}})
		response, err := leader.getAdmin().CreateToken(c.newContext(distributionTimeout/10), &rootdiffv1.CreateTokenRequest{Name: "billing", Rights: []string{"read"}})
		require.NoError(t, err)
		require.True(t, node.agent.HasCurrentTokens(), "the call returned after the node had noticed the partition")
		time.Sleep(time.Duration(response.RemainingWaitMs) * time.Millisecond)
		_, found := node.agent.LookupToken(response.Secret)
		require.False(t, found)
		require.False(t, node.agent.HasCurrentTokens())
	})
}

// A node cannot tell a dead metadata group from one that revokes tokens behind a partition.
func TestCutOffNodeRefusesValidTokensAfterItsLease(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, node, _ := startTokenCluster(t)
		for _, other := range c.nodes {
			other.stop() // Its agent keeps its state.
		}
		require.NoError(t, node.agent.CheckTokenLease())
		time.Sleep(tokenLeaseDuration)
		require.ErrorIs(t, node.agent.CheckTokenLease(), apierror.Unavailable)
	})
}
