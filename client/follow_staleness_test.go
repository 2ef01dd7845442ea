package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFollowListsAShardUntilItsCopyCoversTheOutage(t *testing.T) {
	t.Parallel()
	const shardCount = 2
	fake := startFakeCluster(t, shardCount)
	client := fake.newClient(t, Config{})
	setRelaysStale := func(isStale bool) {
		fake.runLocked(func() {
			for _, node := range fake.nodes {
				node.isStale = isStale
			}
		})
	}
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
	setRelaysStale(true)
	waitUntil(t, "all shards are stale", func() bool { return staleCount.Load() == shardCount })
	putValue(t, client, "key", "written during the outage")
	setRelaysStale(false)
	waitUntil(t, "the diff reaches the handler", func() bool { return batchCount.Load() > shardCount })
	earlierCount := heartbeatCount.Load()
	waitUntil(t, "two more heartbeats arrive", func() bool { return heartbeatCount.Load() >= earlierCount+2 })
	require.EqualValues(t, 1, staleCount.Load())
	close(resume)
	waitUntil(t, "no shard is stale", func() bool { return staleCount.Load() == 0 })
}

func TestFollowListsAShardThatHasFallenBehind(t *testing.T) {
	t.Parallel()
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
}
