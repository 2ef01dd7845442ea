package placement

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// getHeartbeat returns the metadata leader's record of n.
func (n *testNode) getHeartbeat() heartbeat {
	l := n.cluster.getMetadataLeader().agent.leader.Load()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.heartbeats[n.getID()]
}

func (c *testCluster) listForwarded() []*testNode {
	return slices.DeleteFunc(c.listRunning(), func(n *testNode) bool { return n.getHeartbeat().forwarderID == 0 })
}

func TestHeartbeatsThroughForwarders(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, blockNodeCount+4, &rootdiffv1.ClusterConfig{ShardCount: 1})
		// The voters, the relays that precede a forwarder, and the two forwarders stay with the leader.
		waitForForwarding := func() []*testNode {
			c.waitUntil("most nodes have a forwarder", func() bool { return len(c.listForwarded()) >= len(c.listRunning())-5-8-2 })
			return c.listForwarded()
		}
		member := waitForForwarding()[0]

		// A request through a forwarded node reaches the leader, and its change reaches every node before it returns.
		_, err := member.getAdmin().CreateToken(c.newContext(time.Minute), &rootdiffv1.CreateTokenRequest{Name: "billing", Rights: []string{"read"}})
		require.NoError(t, err)
		for _, node := range c.nodes {
			require.Len(t, node.agent.getState().Tokens.GetRecords(), 1, node.address)
		}

		// A killed node is noticed long before its silence would tell.
		member = waitForForwarding()[0]
		synctest.Wait() // A call may end at this very instant, and only an open one reveals a kill.
		member.stop()
		time.Sleep(heartbeatInterval / 2)
		assert.True(t, member.getHeartbeat().isDisconnected)

		// The nodes of a killed forwarder stay live.
		members := waitForForwarding()
		forwarderID := members[0].getHeartbeat().forwarderID
		c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.getID() == forwarderID })].stop()
		for range 2 * livenessTimeout / (50 * time.Millisecond) {
			time.Sleep(50 * time.Millisecond)
			for _, node := range members {
				require.True(t, node.getHeartbeat().isLive(time.Now()), node.address)
			}
		}
		waitForForwarding()

		c.getMetadataLeader().stop()
		waitForForwarding()
		for _, node := range c.listRunning() {
			c.waitUntil(node.address+" is live", func() bool { return node.getHeartbeat().isLive(time.Now()) })
		}
	})
}

func TestLeaderWithABlockedRaftWorkerLosesTheHeartbeats(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 18, &rootdiffv1.ClusterConfig{ShardCount: 1})
		c.waitUntilSettled()
		blocked, stall := c.getMetadataLeader(), make(chan struct{})
		blocked.raftStall.Store(&stall)
		defer close(stall)
		time.Sleep(livenessTimeout)
		for _, node := range c.nodes {
			require.NotContains(t, []uint32{0, blocked.getID()}, node.agent.leaderID.Load(), node.address)
		}
	})
}
