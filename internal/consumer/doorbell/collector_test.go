package doorbell

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const largeNodeCount, collectedShardCount = 100, 12

// The relays have no replicas.
var testRelayIDs = []uint32{98, 99, 100}

// runLargeCluster subscribes to all shards on each relay.
func runLargeCluster(t *testing.T, test func(*testing.T, *testCluster, []*testSubscriber)) {
	runCluster(t, largeNodeCount, collectedShardCount, func(t *testing.T, c *testCluster) {
		test(t, c, c.startRelays(testRelayIDs))
	})
}

// startRelays makes relayIDs the relays, and returns a subscriber on each that has all shards.
func (c *testCluster) startRelays(relayIDs []uint32) (subscribers []*testSubscriber) {
	c.topology.RelayNodeIds = relayIDs
	for _, id := range relayIDs {
		subscribers = append(subscribers, c.subscribe(id))
	}
	requireAllShards(time.Second, 1, subscribers)
	return subscribers
}

func (c *testCluster) publishAll(generation uint64, depth uint8) {
	for shard := range c.topology.ShardCount {
		c.publish(shard, generation, depth)
	}
}

func requireAllShards(delay time.Duration, generation uint64, subscribers []*testSubscriber) {
	expected := map[uint32]uint64{}
	for shard := range uint32(collectedShardCount) {
		expected[shard] = generation
	}
	time.Sleep(delay)
	for _, s := range subscribers {
		s.requireGenerations(0, expected)
		require.Empty(s.t, s.observeAfter(0).staleShards)
	}
}

func (c *testCluster) requireOneFeedPerLeader() {
	for _, node := range c.nodes[:collectedShardCount] {
		require.Equal(c.t, 1, node.relay.Stats().OutboundFeedCount, "node %d", node.id)
	}
}

func TestLeaderFeedsOnlyItsCollector(t *testing.T) {
	runLargeCluster(t, func(t *testing.T, c *testCluster, subscribers []*testSubscriber) {
		time.Sleep(3 * idleTimeout)
		c.publishAll(2, 5)
		requireAllShards(20*time.Millisecond, 2, subscribers)
		require.EqualValues(t, 5, subscribers[0].observeAfter(0).depth)
		c.requireOneFeedPerLeader()
		require.EqualValues(t, collectedShardCount+3*2, c.dials.Load())

		// A relay without subscribers collects for as long as another relay needs it.
		subscribers[0].cancel()
		time.Sleep(3 * idleTimeout)
		c.publishAll(3, 0)
		requireAllShards(20*time.Millisecond, 3, subscribers[1:])
		c.requireOneFeedPerLeader()
		subscribers[1].cancel()
		subscribers[2].cancel()
		time.Sleep(5 * idleTimeout)
		for _, node := range c.nodes {
			require.Zero(t, node.relay.Stats().OutboundFeedCount, "node %d", node.id)
		}
	})
}

func TestRelayAsksLeadersWhenCollectorIsSilent(t *testing.T) {
	runLargeCluster(t, func(_ *testing.T, c *testCluster, subscribers []*testSubscriber) {
		collector := c.nodes[testRelayIDs[0]-1]
		collector.isCutOff.Store(true)
		c.publishAll(2, 0)
		requireAllShards(700*time.Millisecond, 2, subscribers)
		requireAllShards(5*time.Second, 2, subscribers)
		collector.isCutOff.Store(false)
		time.Sleep(3 * idleTimeout)
		c.requireOneFeedPerLeader()
	})
}

func TestCutOffRelayRecoversThroughCollectorsWithinOneConnectTimeout(t *testing.T) {
	testCutOffRelayRecovery(t, 300, idleTimeout+time.Second, 2500*time.Millisecond, 2700*time.Millisecond)
}

func testCutOffRelayRecovery(t *testing.T, nodeCount uint32, interval time.Duration, outages ...time.Duration) {
	const dialTimeout = 400 * time.Millisecond
	shardCount := nodeCount - 10
	runCluster(t, nodeCount, shardCount, func(t *testing.T, c *testCluster) {
		c.topology.RelayNodeIds = []uint32{nodeCount - 3, nodeCount - 2, nodeCount - 1, nodeCount}
		c.dialTimeout.Store(int64(dialTimeout))
		subscriber := c.subscribe(nodeCount)
		setCutOff := func(isCutOff bool) {
			for _, node := range c.nodes {
				node.isCutOff.Store(isCutOff)
			}
		}
		// The outages end in different phases of the retry intervals.
		for index, outage := range outages {
			time.Sleep(interval)
			setCutOff(true)
			expected := map[uint32]uint64{}
			for shard := range shardCount {
				expected[shard] = uint64(index + 2)
			}
			c.publishAll(uint64(index+2), 0)
			time.Sleep(outage)
			setCutOff(false)
			subscriber.requireGenerations(dialTimeout+maxFeedFrameInterval+planInterval, expected)
		}
	})
}

func TestCutOffRelayRarelyRedialsItsFeeds(t *testing.T) {
	const nodeCount, shardCount = 300, 290
	runCluster(t, nodeCount, shardCount, func(t *testing.T, c *testCluster) {
		for index := range uint32(25) {
			c.topology.RelayNodeIds = append(c.topology.RelayNodeIds, nodeCount-index)
		}
		c.dialTimeout.Store(int64(400 * time.Millisecond))
		for _, node := range c.nodes {
			node.isCutOff.Store(true)
		}
		c.subscribe(nodeCount)
		time.Sleep(2 * time.Second)
		earlierDialCount := c.dials.Load()
		time.Sleep(4 * time.Second)
		require.Less(t, c.dials.Load()-earlierDialCount, int64(3*nodeCount))
	})
}

func TestCollectorDoesNotRenewConfirmation(t *testing.T) {
	runLargeCluster(t, func(t *testing.T, c *testCluster, subscribers []*testSubscriber) {
		for _, node := range c.nodes[:3] {
			node.freeze()
		}
		other := testRelayIDs[slices.IndexFunc(testRelayIDs, func(id uint32) bool { return id != slices.MinFunc(testRelayIDs, wire.OrderRelays(0)) })]
		time.Sleep(2 * time.Second)
		c.nodes[0].slots.Publish(0, makeRoot(0, 2), 0)
		observed := c.subscribe(other, 0).observeAfter(time.Second)
		require.Empty(t, observed.generations)
		require.Equal(t, []uint32{0}, observed.staleShards)
		for _, s := range subscribers {
			require.EqualValues(t, 1, s.observeAfter(0).generations[0])
		}
	})
}
