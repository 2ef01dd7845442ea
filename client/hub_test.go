package client

import (
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestShardStaysStaleOnARelayThatDoesNotListItYet(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		fake.runLocked(func() {
			fake.unlistedFrameCount = 3
			for _, node := range fake.nodes {
				node.isStale = true
			}
		})
		client := fake.newClient(t, Config{})
		var heartbeatCount, freshCount atomic.Int32
		options := WatchOptions{OnHeartbeat: func(staleShards []uint32) {
			if heartbeatCount.Add(1); len(staleShards) == 0 {
				freshCount.Add(1)
			}
		}}
		runInBackground(t, func(ctx context.Context) error {
			return client.Watch(ctx, options, func(context.Context, []Doorbell) error { return nil })
		})
		waitUntil(t, "the client has read three streams and sent a heartbeat", func() (isDone bool) {
			fake.runLocked(func() { isDone = fake.listingStreamCount >= 3 })
			return isDone && heartbeatCount.Load() > 0
		})
		assert.Zero(t, freshCount.Load())
	})
}

func TestStartOnAHealthyClusterListsNoStaleShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 8)
		// As a relay that is starting, the node confirms one more shard in each frame.
		fake.runLocked(func() { fake.confirmsGradually = true })
		start := time.Now()
		watch := startWatch(t, fake.newClient(t, Config{}), WatchOptions{})
		watch.waitUntil(t, "the relay is connected", func() bool { return watch.staleCount == 0 })
		watch.mutex.Lock()
		defer watch.mutex.Unlock()
		assert.False(t, watch.hadStaleShards && time.Since(start) < (startTicks-1)*monitorInterval)
	})
}

func TestSubscriptionKeepsTheMinimumDepthOfEachShard(t *testing.T) {
	const shardCount = 70
	random := rand.New(rand.NewPCG(1, 2))
	newSet := func() shardSet { return newShardSet(shardCount) }
	hub := &doorbellHub{cluster: new(cluster), rootTable: newRootTable(shardCount)}
	hub.cluster.routing.Store(&routingTable{retentionMargin: math.MaxInt64})
	s := &subscription{hub: hub, shards: newShardSet(shardCount, 0, 63, 64, 69), dirty: newSet(), heldBack: newSet(), suspended: newSet()}
	var generation uint64
	takenGenerations := map[uint32]uint64{}
	for range 200 {
		expected, actual := map[uint32]uint8{}, map[uint32]uint8{}
		for range random.IntN(4) {
			var doorbells []byte
			for shard := range uint32(shardCount) {
				if random.IntN(2) == 0 {
					continue
				}
				depth := uint8(random.IntN(4))
				generation++
				doorbells = wire.AppendDoorbell(doorbells, &wire.Doorbell{Shard: shard, Depth: depth, Root: wire.Root{Position: wire.Position{Generation: generation}}})
				earlier, found := expected[shard]
				if s.shards.hasShard(shard) && (!found || depth < earlier) {
					expected[shard] = depth
				}
			}
			hub.recordDoorbells(&relaySource{delivered: newSet(), behind: newSet()}, &frame{doorbells: doorbells})
			s.markDirty(hub.advanced, 0)
		}
		s.takeDoorbells(func(shard uint32, depths wire.DepthHistory, root *wire.Root) {
			actual[shard], takenGenerations[shard] = depths.GetMinimumAfter(takenGenerations[shard]), root.Generation
		})
		assert.Equal(t, expected, actual)
	}
}

func TestFailedSubscriptionReadsNothingOfALaterFeed(t *testing.T) {
	const shardCount = 1
	hub := &doorbellHub{feed: &relayFeed{cancel: func() {}}}
	s := &subscription{hub: hub, cancel: func(error) {}, isHeartbeatDue: true,
		shards: newShardSet(shardCount, 0), dirty: newShardSet(shardCount, 0)}
	hub.subscriptions = []*subscription{s}
	hub.failSubscriptions(apierror.New(apierror.Unauthenticated, "the token is revoked"))
	// The next subscribe replaces the roots with zero values, and its feed then confirms the shard.
	hub.roots, hub.confirmed = make([]wire.Root, shardCount), newShardSet(shardCount, 0)
	s.takeDoorbells(func(shard uint32, _ wire.DepthHistory, root *wire.Root) {
		t.Errorf("shard %d: unexpected root %s", shard, root)
	})
	_, isHeartbeatDue := s.takeHeartbeat(nil)
	assert.False(t, isHeartbeatDue)
}
