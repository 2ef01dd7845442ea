package doorbell

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

var eightRelayIDs = []uint32{93, 94, 95, 96, 97, 98, 99, 100}

func TestOneBackupCollectorReplacesASilentCollector(t *testing.T) {
	runCluster(t, largeNodeCount, collectedShardCount, func(t *testing.T, c *testCluster) {
		subscribers := c.startRelays(eightRelayIDs)
		collector := c.nodes[slices.MinFunc(eightRelayIDs, wire.OrderRelays(0))-1]
		collector.isCutOff.Store(true)
		c.publishAll(2, 0)
		requireAllShards(700*time.Millisecond, 2, subscribers)
		for range 20 {
			// The silent collector keeps its own feed.
			require.Equal(t, 2, c.nodes[0].relay.Stats().OutboundFeedCount)
			requireAllShards(250*time.Millisecond, 2, subscribers)
		}
		collector.isCutOff.Store(false)
		time.Sleep(3 * idleTimeout)
		c.requireOneFeedPerLeader()
	})
}

func TestRelayOfOneShardAsksTheLeaderWhenNoOtherRelayAnswers(t *testing.T) {
	for name, stopNode := range map[string]func(*testNode){
		"silent":   func(node *testNode) { node.isCutOff.Store(true) },
		"refusing": func(node *testNode) { _ = node.listener.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, largeNodeCount, 1, func(t *testing.T, c *testCluster) {
				c.topology.RelayNodeIds = eightRelayIDs
				for _, id := range eightRelayIDs {
					stopNode(c.nodes[id-1])
				}
				subscriber := c.subscribe(50)
				subscriber.requireGenerations(1500*time.Millisecond, map[uint32]uint64{0: 1})
				for generation := uint64(2); generation < 100; generation++ {
					c.publish(0, generation, 0)
					subscriber.requireGenerations(100*time.Millisecond, map[uint32]uint64{0: generation})
				}
				require.Less(t, c.dials.Load(), int64(len(eightRelayIDs))*int64(12*time.Second/minFeedRetryInterval))
			})
		})
	}
}

func TestLaggingRelayOpensFewerFeeds(t *testing.T) {
	runCluster(t, largeNodeCount, 90, func(t *testing.T, c *testCluster) {
		c.topology.RelayNodeIds = []uint32{100}
		c.subscribe(99)
		time.Sleep(time.Second)
		relay := c.nodes[98].relay
		relay.mutex.Lock()
		defer relay.mutex.Unlock()
		relay.feeds[feedKey{100, true}].isFailing = true
		for frameDelay, expected := range map[time.Duration]int{0: 16, feedLagUnit: 8, time.Second: 1} {
			earlierFeedCount := len(relay.feeds)
			relay.frameDelay = frameDelay
			relay.planFeeds(time.Now())
			require.Equal(t, expected, len(relay.feeds)-earlierFeedCount)
		}
	})
}
