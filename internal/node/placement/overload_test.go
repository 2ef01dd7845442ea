package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

const (
	runningNodeCount = 2 * blockNodeCount
	// A large cluster has the intervals of nodeRecordCount nodes. The records beyond its running nodes are tombstones
	// without an address, which count toward its size.
	nodeRecordCount = 1000
	faultDuration   = 20 * time.Second
)

func init() {
	countRealMembers := countMembers
	countMembers = func(state *peerpb.ClusterState) int {
		if len(state.Nodes) == nodeRecordCount && state.Nodes[nodeRecordCount-1].Node.GrpcAddress == "" {
			return nodeRecordCount
		}
		return countRealMembers(state)
	}
}

func TestRemovedNodesDoNotCountTowardTheSize(t *testing.T) {
	d := newDraft(newTestState(500, 1))
	for id := uint32(6); id <= 500; id++ {
		d.editNode(id).State = nodeRemoved
	}
	require.Equal(t, getBusyInterval(newTestState(5, 1)), getBusyInterval(d.ClusterState))
}

type largeCluster struct {
	*testCluster
	relayIDs []uint32
	voters   []*testNode
}

func startLargeCluster(t *testing.T) *largeCluster {
	c := &largeCluster{testCluster: startCluster(t, runningNodeCount, &rootdiffv1.ClusterConfig{ShardCount: 1, RepairGraceMs: uint64(time.Hour.Milliseconds())})}
	require.NoError(t, c.getMetadataLeader().agent.leader.Load().mutate(t.Context(), func(d *draft) error {
		for id := uint32(len(d.Nodes)) + 1; id <= nodeRecordCount; id++ {
			d.Nodes = append(d.Nodes, &peerpb.NodeRecord{Node: &rootdiffv1.Node{Id: id}})
			d.editNode(id).State = nodeRemoved
		}
		return nil
	}))
	c.waitUntilSettled()
	c.waitUntilRecovered()
	state := c.getMetadataLeader().agent.getState()
	c.relayIDs, c.voters = state.RelayNodeIds, c.selectNodes(state.Metadata.Placement.NodeIds)
	return c
}

func (c *largeCluster) selectNodes(ids []uint32) []*testNode {
	return slices.DeleteFunc(c.listRunning(), func(n *testNode) bool { return !slices.Contains(ids, n.getID()) })
}

func (c *largeCluster) listForwarders() []*testNode {
	var ids []uint32
	for _, node := range c.listRunning() {
		ids = append(ids, node.getHeartbeat().forwarderID)
	}
	return c.selectNodes(ids)
}

func (c *largeCluster) getRelayIDs() []uint32 {
	return c.getMetadataLeader().agent.getState().RelayNodeIds
}

// waitUntilRecovered waits until every running node is live, and only voters, relays and forwarders call the leader.
func (c *largeCluster) waitUntilRecovered() {
	c.waitUntil("the nodes are live and use forwarders", func() bool {
		running := c.listRunning()
		return !slices.ContainsFunc(running, func(n *testNode) bool { return !n.agent.hasLeader() || !n.getHeartbeat().isLive(time.Now()) }) &&
			len(c.listForwarded()) >= len(running)-5-8-runningNodeCount/blockNodeCount
	})
}

// injectFaults applies injected for duration, requires recovery with the same relays, and returns the traffic during the faults.
func (c *largeCluster) injectFaults(injected faults, duration time.Duration) *trafficCounts {
	c.faults.setFaults(injected)
	time.Sleep(duration)
	counts := c.faults.setFaults(faults{})
	c.t.Logf("%d connections to the voters, %d dials", sumCounts(counts.acceptedConnections, c.voters), sumCounts(counts.dials, c.nodes))
	c.waitUntilRecovered()
	assert.Equal(c.t, c.relayIDs, c.getRelayIDs(), "relay IDs")
	return counts
}

func mapAddresses[Value any](nodes []*testNode, value Value) map[string]Value {
	values := map[string]Value{}
	for _, node := range nodes {
		values[node.address] = value
	}
	return values
}

func sumCounts(counts map[string]int, nodes []*testNode) (sum int) {
	for _, node := range nodes {
		sum += counts[node.address]
	}
	return sum
}

// The voters have the capacity for the forwarders' batches, but not for a heartbeat from each node.
func TestSaturatedVotersRecoverFromLatencySpike(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startLargeCluster(t)
		costs := mapAddresses(c.voters, 1500*time.Millisecond/runningNodeCount)
		c.faults.setFaults(faults{requestCosts: costs, requestLatencies: mapAddresses(c.voters, 2*syncTimeout)})
		time.Sleep(livenessTimeout)
		counts := c.injectFaults(faults{requestCosts: costs}, faultDuration)
		assert.LessOrEqual(t, sumCounts(counts.acceptedConnections, c.voters), runningNodeCount)
	})
}

func TestSlowLeaderGetsFewConnectionsAndKeepsRelays(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startLargeCluster(t)
		// The leader records no heartbeat for longer than the repair grace.
		_, err := c.getMetadataLeader().getAdmin().SetConfig(c.newContext(testTimeout), &rootdiffv1.SetConfigRequest{RepairGraceMs: 30_000})
		require.NoError(t, err)
		counts := c.injectFaults(faults{requestLatencies: mapAddresses([]*testNode{c.getMetadataLeader()}, 2*faultDuration)}, 2*faultDuration)
		assert.LessOrEqual(t, sumCounts(counts.acceptedConnections, c.voters), 10*runningNodeCount)
	})
}

func TestVotersWithoutQuorumGetFewConnections(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startLargeCluster(t)
		for _, voter := range c.voters[:3] {
			voter.stop()
		}
		c.faults.setFaults(faults{})
		time.Sleep(faultDuration)
		assert.LessOrEqual(t, sumCounts(c.faults.setFaults(faults{}).acceptedConnections, c.voters), 3*runningNodeCount)
		for _, voter := range c.voters[:3] {
			voter.start().waitUntilRunning()
		}
		c.waitUntilRecovered()
		assert.Equal(t, c.relayIDs, c.getRelayIDs())
	})
}

func TestPartitionOfLeaderAndForwardersKeepsRelays(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startLargeCluster(t)
		counts := c.injectFaults(faults{isInMinority: mapAddresses(append(c.listForwarders(), c.getMetadataLeader()), true)}, faultDuration)
		assert.LessOrEqual(t, sumCounts(counts.acceptedConnections, c.voters), 3*runningNodeCount)
	})
}

func TestSilenceOfMostNodesKeepsRelays(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startLargeCluster(t)
		c.injectFaults(faults{isInMinority: mapAddresses(c.voters, true)}, 2*faultDuration)
	})
}

func TestRequestEndsWaitForNextSearch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startLargeCluster(t)
		members := c.listForwarded()
		c.faults.setFaults(faults{isInMinority: mapAddresses(c.listForwarders(), true)})
		time.Sleep(syncTimeout)
		for _, member := range members {
			_, err := member.getAdmin().ListTokens(c.newContext(testTimeout), &rootdiffv1.ListTokensRequest{})
			require.NoError(t, err, member.address)
		}
	})
}

func TestOneSearchPassesHungForwarderAndTwoHungVoters(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startLargeCluster(t)
		leader := c.getMetadataLeader()
		follower := c.voters[slices.IndexFunc(c.voters, func(n *testNode) bool { return n != leader })]
		for _, node := range append(c.listForwarders(), leader, follower) {
			c.mutex.Lock()
			c.listeners[node.address] = bufconn.Listen(1) // It accepts no connection, so every call times out.
			c.mutex.Unlock()
			node.stop()
		}
		time.Sleep(faultDuration)
		for _, node := range c.listRunning() {
			require.Less(t, node.agent.Stats().SyncAge, faultDuration, node.address)
		}
	})
}

func TestMinorityDialsLittle(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startLargeCluster(t)
		minority := c.listForwarded()
		rand.New(rand.NewPCG(1, 0)).Shuffle(len(minority), func(i, j int) { minority[i], minority[j] = minority[j], minority[i] })
		minority = minority[:runningNodeCount/5]
		counts := c.injectFaults(faults{isInMinority: mapAddresses(minority, true)}, faultDuration)
		assert.LessOrEqual(t, sumCounts(counts.dials, minority), 12*len(minority))
	})
}

func TestLargeClusterReplacesDeadRelay(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startLargeCluster(t)
		relay := slices.DeleteFunc(c.selectNodes(c.relayIDs), func(n *testNode) bool { return slices.Contains(c.voters, n) })[0]
		relay.stop()
		time.Sleep(2 * faultDuration)
		require.NotContains(t, c.getRelayIDs(), relay.getID())
		require.Len(t, c.getRelayIDs(), len(c.relayIDs))
	})
}

// A half-dead relay can fall silent just before it would report its verdict, which takes up to 5 of the 10 s.
func TestSilentRelayLosesItsRoleWithinFiveSeconds(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startLargeCluster(t)
		time.Sleep(2 * faultDuration)
		relay := c.selectNodes(c.relayIDs)[:1]
		c.faults.setFaults(faults{isInMinority: mapAddresses(relay, true)})
		time.Sleep(relaySilenceTimeout + heartbeatInterval + 200*time.Millisecond)
		require.NotContains(t, c.getRelayIDs(), relay[0].getID())
	})
}

// After a partition, the leader is the one that was named before it.
func TestParentThatAnswersAgainMakesTheLeaderTheNextAttempt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		c.waitUntilSettled()
		node := c.getMetadataLeader()
		leader, follower := &parent{address: node.address}, &parent{}
		s := &syncLoop{Agent: node.agent, planner: parentPlanner{parents: map[string]*parent{leader.address: leader}}, namedLeaderID: node.getID()}
		for _, isFirstAnswer := range []bool{true, false} {
			leader.calledAt = time.Now()
			s.recordResult(syncResult{parent: follower, response: &peerpb.SyncResponse{Leader: node.getID()}})
			require.Equal(t, isFirstAnswer, leader.calledAt.IsZero())
		}
	})
}
