package doorbell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	partitionNodeCount, partitionShardCount = 300, 290
	cutOffRelayID                           = 297
)

// runCutOffRelay calls test while a relay has been cut off from all nodes for 4 s, and has missed generation 2.
func runCutOffRelay(t *testing.T, test func(*testing.T, *testCluster, *testSubscriber)) {
	runCluster(t, partitionNodeCount, partitionShardCount, func(t *testing.T, c *testCluster) {
		c.topology.RelayNodeIds = []uint32{cutOffRelayID, 298, 299, 300}
		c.dialTimeout.Store(int64(400 * time.Millisecond))
		subscriber := c.subscribe(cutOffRelayID)
		time.Sleep(time.Second)
		c.setReachableCount(0)
		c.publishAll(2, 0)
		time.Sleep(4 * time.Second)
		test(t, c, subscriber)
	})
}

// setReachableCount cuts off the nodes from index count on, and heals the others.
func (c *testCluster) setReachableCount(count int) {
	for index, node := range c.nodes {
		node.isCutOff.Store(index >= count)
	}
}

func (s *testSubscriber) requireRecovery(timeout time.Duration) {
	s.t.Helper()
	expected := map[uint32]uint64{}
	for shard := range uint32(partitionShardCount) {
		expected[shard] = 2
	}
	s.requireGenerations(timeout, expected)
	require.Empty(s.t, s.observeAfter(heartbeatInterval).staleShards)
}

func TestCutOffRelayRecoversWhileHalfOfTheCollectorsStayUnreachable(t *testing.T) {
	runCutOffRelay(t, func(_ *testing.T, c *testCluster, subscriber *testSubscriber) {
		c.setReachableCount(partitionNodeCount - 2)
		subscriber.requireRecovery(1500 * time.Millisecond)
	})
}

func TestCutOffRelayRecoversWhileShortOfCPU(t *testing.T) {
	runCutOffRelay(t, func(_ *testing.T, c *testCluster, subscriber *testSubscriber) {
		readCost := &c.nodes[cutOffRelayID-1].readCost
		readCost.Store(int64(600 * time.Microsecond))
		defer func() {
			readCost.Store(0)
			time.Sleep(maxFeedSilenceTimeout) // Virtual time stops with the test, so the processor must be free by then.
		}()
		c.setReachableCount(partitionNodeCount)
		subscriber.requireRecovery(5 * time.Second)
	})
}

func TestStaleShardIsReachedWhileTheRelayHearsMostReplicas(t *testing.T) {
	runCluster(t, 5, 3, func(t *testing.T, c *testCluster) {
		subscriber := c.subscribe(1)
		require.Empty(t, subscriber.observeAfter(time.Second).reachedShards)
		for _, node := range c.nodes {
			node.freeze()
		}
		require.Equal(t, []uint32{0, 1, 2}, subscriber.observeAfter(staleAge+heartbeatInterval).reachedShards)
		c.setReachableCount(2)
		actual := subscriber.observeAfter(feedSilenceTimeout + heartbeatInterval)
		require.Equal(t, [][]uint32{{0, 1, 2}, {0}}, [][]uint32{actual.staleShards, actual.reachedShards})
	})
}

func TestUnneededFeedLeavesSharedConnectionOpen(t *testing.T) {
	runLargeCluster(t, func(t *testing.T, c *testCluster, _ []*testSubscriber) {
		relay, collector := c.nodes[testRelayIDs[0]-1].relay, c.nodes[testRelayIDs[1]-1]
		earlierDialCount := c.dials.Load()
		// The next plan ends this feed before its first frame.
		relay.mutex.Lock()
		key := feedKey{nodeID: collector.id}
		relay.getFeed(key)
		relay.feeds[key].isFailing = true
		relay.planFeeds(time.Now())
		relay.mutex.Unlock()
		time.Sleep(time.Second)
		require.Equal(t, earlierDialCount, c.dials.Load())
	})
}
