package doorbell

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const settleTime = 150 * time.Millisecond

func TestRelayDialsOnlyLeadersOfSubscribedShards(t *testing.T) {
	runCluster(t, 6, 6, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		require.Zero(t, c.dials.Load())

		s := c.subscribe(1, 0, 2, 2)
		s.requireGenerations(5*time.Second, map[uint32]uint64{0: 1, 2: 1})
		require.EqualValues(t, 1, c.dials.Load())
		require.Equal(t, 1, c.nodes[2].relay.Stats().OutboundFeedCount)

		s.cancel()
		time.Sleep(3 * idleTimeout)
		for _, node := range c.nodes {
			stats := node.relay.Stats()
			require.Zero(t, stats.InboundFeedCount+stats.OutboundFeedCount+stats.SubscriberCount)
		}

		c.publish(2, 7, 0)
		actual := c.subscribe(1, 2).observeAfter(settleTime)
		require.Equal(t, observation{generations: map[uint32]uint64{2: 7}, doorbellCount: 1}, actual, "the root from before the idle period is not delivered")
	})
}

func TestQuietRelayAddsNoDelay(t *testing.T) {
	runCluster(t, 4, 4, func(t *testing.T, c *testCluster) {
		s := c.subscribe(1, 1)
		time.Sleep(time.Second)
		for generation := uint64(2); generation < 50; generation++ {
			c.publish(1, generation, 0)
			s.requireGenerations(0, map[uint32]uint64{1: generation})
			time.Sleep(23 * time.Millisecond)
		}
	})
}

func TestUnknownShardIsRefused(t *testing.T) {
	runCluster(t, 1, 4, func(t *testing.T, c *testCluster) {
		require.ErrorIs(t, c.nodes[0].relay.serveSubscriber(t.Context(), &rootdiffv1.WatchFramesRequest{Shards: []uint32{4}}, nil), apierror.InvalidArgument)
	})
}

func TestRelayAsksFollowersWhenLeaderIsSilent(t *testing.T) {
	runCluster(t, 4, 4, func(t *testing.T, c *testCluster) {
		s := c.subscribe(4, 0)
		s.requireGenerations(time.Second, map[uint32]uint64{0: 1})
		c.nodes[0].isCutOff.Store(true)
		c.publish(0, 2, 0)
		s.requireGenerations(600*time.Millisecond, map[uint32]uint64{0: 2})
		require.Empty(t, s.observeAfter(3*time.Second).staleShards)

		c.leaders[0].Store(3)
		time.Sleep(2 * idleTimeout)
		require.Zero(t, c.nodes[1].relay.Stats().OutboundFeedCount, "the follower is no longer asked")
		require.Equal(t, 1, c.nodes[2].relay.Stats().OutboundFeedCount)
	})
}

func TestLatestRootArrivesAfterHealing(t *testing.T) {
	for outage := 10 * time.Second; outage < 11200*time.Millisecond; outage += 170 * time.Millisecond {
		runCluster(t, 4, 4, func(t *testing.T, c *testCluster) {
			s := c.subscribe(4, 0)
			time.Sleep(time.Second)
			for _, node := range c.nodes[:3] {
				node.isCutOff.Store(true)
			}
			c.publish(0, 2, 0)
			require.Equal(t, []uint32{0}, s.observeAfter(outage).staleShards)
			for _, node := range c.nodes[:3] {
				node.isCutOff.Store(false)
			}
			s.requireGenerations(1300*time.Millisecond, map[uint32]uint64{0: 2})
			require.Empty(t, s.observeAfter(250*time.Millisecond).staleShards)
		})
	}
}

func TestRootWithOldConfirmationIsWithheld(t *testing.T) {
	runCluster(t, 1, 2, func(t *testing.T, c *testCluster) {
		early := c.subscribe(1)
		time.Sleep(time.Second)
		c.nodes[0].freeze()
		time.Sleep(2 * time.Second)
		late := c.subscribe(1)
		require.Equal(t, observation{generations: map[uint32]uint64{}, staleShards: []uint32{0, 1}, reachedShards: []uint32{0, 1}}, late.observeAfter(time.Second))

		c.nodes[0].frozenAt.Store(nil)
		late.requireGenerations(settleTime, map[uint32]uint64{0: 1, 1: 1})
		require.Equal(t, 2, early.observeAfter(time.Second).doorbellCount)
	})
}

func TestFirstConfirmationPrecedesHeartbeatAndSharesOneFrame(t *testing.T) {
	runCluster(t, 1, 1, func(t *testing.T, c *testCluster) {
		c.addNode(2)
		replica, relay := c.nodes[0], c.nodes[1].relay
		replica.frozenAt.Store(&time.Time{})
		replica.slots.Clear(0)
		var subscribers []*testSubscriber
		for range 20 {
			subscribers = append(subscribers, c.subscribe(2))
		}
		for index, depth := range []uint8{3, 5} {
			replica.slots.Publish(0, makeRoot(0, uint64(index+2)), depth)
			subscribers[0].requireGenerations(time.Second, map[uint32]uint64{})
		}
		time.Sleep(wait.GetGridDelay(minFeedHeartbeatInterval) + time.Millisecond)
		earlierFrameCount := relay.Stats().FramesEncoded

		replica.frozenAt.Store(nil)
		time.Sleep(confirmationPollInterval)
		for _, s := range subscribers {
			require.Equal(t, observation{generations: map[uint32]uint64{0: 3}, depth: 3, doorbellCount: 1}, s.observeAfter(0))
		}
		require.EqualValues(t, 1, relay.Stats().FramesEncoded-earlierFrameCount)
	})
}

func TestDelayedFrameDoesNotRenewConfirmation(t *testing.T) {
	runCluster(t, 1, 1, func(t *testing.T, c *testCluster) {
		c.addNode(2)
		s := c.subscribe(2)
		time.Sleep(time.Second)
		// The frame is 1 s old when it is sent and 1.9 s old when it is read, as by a paused relay.
		c.nodes[0].freeze()
		time.Sleep(time.Second)
		c.nodes[0].feedDelay.Store(int64(900 * time.Millisecond))
		c.nodes[0].slots.Publish(0, makeRoot(0, 2), 0)
		s.requireGenerations(time.Second, map[uint32]uint64{0: 1})
		c.nodes[0].frozenAt.Store(nil)
		s.requireGenerations(time.Second, map[uint32]uint64{0: 2})
	})
}

func TestDepthIsMinimumOverSkippedRoots(t *testing.T) {
	runCluster(t, 1, 1, func(t *testing.T, c *testCluster) {
		fast, slow := c.subscribe(1), c.subscribe(1)
		time.Sleep(time.Second)
		slow.stall.Store(int64(2 * time.Second))
		time.Sleep(heartbeatInterval) // The stall begins with a heartbeat.
		for index, depth := range []uint8{5, 3, 7} {
			c.publish(0, uint64(index+2), depth)
			require.Equal(t, depth, fast.observeAfter(settleTime).depth)
		}
		require.EqualValues(t, 3, slow.observeAfter(2*time.Second).depth)
	})
}

func TestDepthHistoryMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var history wire.DepthHistory
	var depths []uint8
	for version := range uint64(300) {
		depths = append(depths, uint8(random.IntN(wire.MaxDepth+1)))
		history = history.AddMark(version+1, depths[version])
		after := random.Uint64N(version + 1)
		require.Equal(t, slices.Min(depths[after:]), history.GetMinimumAfter(after))
		require.LessOrEqual(t, len(history), wire.MaxDepth+1)
	}
}

func TestScenarioNeverReadingSubscriber(t *testing.T) {
	const shardCount = 512
	runCluster(t, 1, shardCount, func(t *testing.T, c *testCluster) {
		connection, err := c.newPool(grpc.WithStaticStreamWindowSize(64 << 10)).Get("node1")
		require.NoError(t, err)
		stream, err := rootdiffv1.NewReplicaClient(connection).WatchFrames(t.Context(), &rootdiffv1.WatchFramesRequest{})
		require.NoError(t, err)
		healthy, relay := c.subscribe(1, 3), c.nodes[0].relay
		for generation := uint64(2); generation < 62; generation++ {
			for shard := range uint32(shardCount) {
				c.publish(shard, generation, 0)
			}
			healthy.requireGenerations(100*time.Millisecond, map[uint32]uint64{3: generation})
			if generation == 48 {
				require.Equal(t, 2, relay.Stats().SubscriberCount)
			}
		}
		require.Equal(t, 1, relay.Stats().SubscriberCount)
		require.EqualValues(t, 1, relay.Stats().SlowSubscriberDisconnects)
		relay.mutex.Lock()
		require.Len(t, relay.selections, 1)
		relay.mutex.Unlock()
		for err == nil {
			_, err = stream.Recv()
		}
		require.Equal(t, apierror.SlowSubscriber, apierror.Convert(err).Code)
	})
}

func TestScenarioHotFanOut(t *testing.T) {
	const subscriberCount, stalledCount, commitsPerMillisecond = 3000, 100, 40
	runCluster(t, 1, 4, func(t *testing.T, c *testCluster) {
		random := rand.New(rand.NewPCG(3, 4))
		subscribers := make([]*testSubscriber, subscriberCount)
		for index := range subscribers {
			subscribers[index] = c.subscribe(1, 0, 1)
			if index < stalledCount {
				subscribers[index].stall.Store(int64(2 * time.Second))
			}
		}
		generation, start := uint64(1), time.Now()
		for elapsed := range 1500 {
			for range commitsPerMillisecond {
				generation++
				c.publish(0, generation, 0)
			}
			index := stalledCount + random.IntN(subscriberCount-stalledCount)
			if actual := subscribers[index].observeAfter(time.Millisecond); elapsed > 250 && actual.doorbellCount > 0 {
				require.Greater(t, actual.generations[0], generation-150*commitsPerMillisecond, "subscriber %d is more than 150 ms behind", index)
				subscribers[index].cancel()
				subscribers[index] = c.subscribe(1, 0, 1)
			}
		}
		require.Equal(t, 1500*time.Millisecond, time.Since(start), "publishing never waits")
		stats := c.nodes[0].relay.Stats()
		require.Less(t, stats.FramesSent, uint64(17*subscriberCount))
		require.Less(t, stats.FramesEncoded, stats.FramesSent/10)
		time.Sleep(time.Second)
		for _, s := range subscribers {
			s.requireGenerations(0, map[uint32]uint64{0: generation, 1: 1})
		}
	})
}
