package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *fakeCluster) setRelaysStale(isStale bool) {
	f.runLocked(func() {
		for _, node := range f.nodes {
			node.isStale = isStale
		}
	})
}

func TestFollowListsAShardUntilItsCopyCoversTheOutage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const shardCount = 2
		fake := startFakeCluster(t, shardCount)
		client := fake.newClient(t, Config{})
		var batchCount, heartbeatCount, staleCount atomic.Int32
		options := FollowOptions{Concurrency: 2, OnHeartbeat: func(staleShards []uint32) {
			staleCount.Store(int32(len(staleShards)))
			heartbeatCount.Add(1)
		}}
		resume := make(chan struct{})
		runInBackground(t, func(ctx context.Context) error {
			return client.Follow(ctx, options, func(ctx context.Context, batch *Batch) error {
				if batchCount.Add(1); len(batch.Changes) > 0 {
					select {
					case <-resume:
					case <-ctx.Done():
					}
				}
				return nil
			})
		})
		waitUntil(t, "the snapshots arrive", func() bool { return batchCount.Load() == shardCount })
		fake.setRelaysStale(true)
		waitUntil(t, "all shards are stale", func() bool { return staleCount.Load() == shardCount })
		putValue(t, client, "key", "written during the outage")
		fake.setRelaysStale(false)
		waitUntil(t, "the diff reaches the handler", func() bool { return batchCount.Load() > shardCount })
		earlierCount := heartbeatCount.Load()
		waitUntil(t, "two more heartbeats arrive", func() bool { return heartbeatCount.Load() >= earlierCount+2 })
		require.EqualValues(t, 1, staleCount.Load())
		close(resume)
		waitUntil(t, "no shard is stale", func() bool { return staleCount.Load() == 0 })
	})
}

func TestFollowListsAShardThatHasFallenBehind(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := startFakeCluster(t, 2).newClient(t, Config{})
		var batchCount, staleCount atomic.Int32
		options := FollowOptions{Concurrency: 2, OnHeartbeat: func(staleShards []uint32) { staleCount.Store(int32(len(staleShards))) }}
		resume := make(chan struct{})
		runInBackground(t, func(ctx context.Context) error {
			return client.Follow(ctx, options, func(ctx context.Context, batch *Batch) error {
				batchCount.Add(1)
				if len(batch.Changes) > 0 {
					select {
					case <-resume:
					case <-ctx.Done():
					}
				}
				return nil
			})
		})
		waitUntil(t, "the snapshots arrive", func() bool { return batchCount.Load() == 2 })
		putValue(t, client, "key", "delivered late")
		waitUntil(t, "its shard is listed", func() bool { return staleCount.Load() == 1 })
		close(resume)
		waitUntil(t, "no shard is stale", func() bool { return staleCount.Load() == 0 })
	})
}

// A blocked OnHeartbeat stands for a pause of the process, after which a frame can precede the first heartbeat.
func TestFollowListsAShardAfterAnOutageBetweenTwoHeartbeats(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const shardCount = 2
		fake := startFakeCluster(t, shardCount)
		client := fake.newClient(t, Config{})
		var batchCount, heartbeatCount atomic.Int32
		staleCounts := make(chan int)
		runInBackground(t, func(ctx context.Context) error {
			options := FollowOptions{Concurrency: 3, OnHeartbeat: func(staleShards []uint32) {
				heartbeatCount.Add(1)
				select {
				case staleCounts <- len(staleShards):
				case <-ctx.Done():
				}
			}}
			return client.Follow(ctx, options, func(ctx context.Context, batch *Batch) error {
				if batchCount.Add(1); len(batch.Changes) > 0 {
					<-ctx.Done()
				}
				return nil
			})
		})
		waitUntil(t, "the snapshots and a heartbeat arrive", func() bool { return batchCount.Load() == shardCount && heartbeatCount.Load() == 1 })
		hub := &client.cluster.Load().hub
		fake.setRelaysStale(true)
		waitUntil(t, "no shard is confirmed", func() bool { return hub.copyConfirmedShards().isEmpty() })
		putValue(t, client, "key", "written during the outage")
		fake.setRelaysStale(false)
		waitUntil(t, "the outage ends and the diff reaches the handler", func() bool {
			return len(hub.copyConfirmedShards().listShards()) == shardCount && batchCount.Load() > shardCount
		})
		<-staleCounts
		require.Equal(t, 1, <-staleCounts)
	})
}
