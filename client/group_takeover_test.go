package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func startSingleNodeClient(t *testing.T, config localcluster.Config) *client.Client {
	config.NodeCount = 1
	store, err := client.New(client.Config{Endpoints: clustertest.Start(t, config).Endpoints()})
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func TestStandByRetriesItsFirstLoadAtATakeover(t *testing.T) {
	t.Parallel()
	store := startSingleNodeClient(t, localcluster.Config{ShardCount: 1})
	var hasFailed atomic.Bool
	isAssigned, result := make(chan struct{}, 1), make(chan error, 1)
	standBy := client.FollowOptions{Group: "dock", OnError: func(error) {}, LoadCursors: func(context.Context) (map[uint32]client.Cursor, error) {
		if !hasFailed.Swap(true) {
			return nil, errors.New("injected")
		}
		return map[uint32]client.Cursor{}, nil
	}}
	delayTakeover := sync.OnceFunc(func() { time.Sleep(2 * wire.GroupLeaseDuration) })
	standBy.OnAssign = func([]uint32) {
		delayTakeover()
		wait.Notify(isAssigned)
	}
	require.NoError(t, store.Follow(t.Context(), client.FollowOptions{Group: "dock"}, func(context.Context, *client.Batch) error {
		go func() {
			defer wait.Notify(isAssigned)
			result <- store.Follow(t.Context(), standBy, func(context.Context, *client.Batch) error { return client.StopFollow(nil) })
		}()
		<-isAssigned
		return client.StopFollow(nil)
	}))
	require.NoError(t, <-result)
}

func TestShardsContinueWhileAnAssignmentWaitsForASlowHandler(t *testing.T) {
	t.Parallel()
	store := startSingleNodeClient(t, localcluster.Config{ShardCount: 2})
	var members sync.WaitGroup
	defer members.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isBlocked, isDelivered atomic.Bool
	runMember := func() {
		_ = store.FollowChanges(ctx, client.FollowOptions{Group: "search", Concurrency: 2}, func(_ context.Context, shard uint32, _ *client.Change) error {
			isDelivered.CompareAndSwap(false, shard == 1)
			return nil
		}, func(ctx context.Context, batch *client.Batch) error {
			if batch.Shard == 0 {
				isBlocked.Store(true)
				<-ctx.Done()
			}
			return nil
		})
	}
	members.Go(runMember)
	require.Eventually(t, isBlocked.Load, time.Minute, time.Millisecond)
	members.Go(runMember)
	time.Sleep(wire.GroupLeaseDuration)
	for index := range 16 {
		_, err := store.Put(ctx, fmt.Append(nil, index), []byte("value"))
		require.NoError(t, err)
	}
	require.Eventually(t, isDelivered.Load, time.Minute, time.Millisecond, "after a join, shard 1 waits for the handler call of shard 0")
}

func TestBusyHandlersDoNotPutOffAnAssignment(t *testing.T) {
	const shardCount = 8
	t.Parallel()
	store := startSingleNodeClient(t, localcluster.Config{ShardCount: shardCount})
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	goroutines.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			_, _ = store.Put(ctx, fmt.Append(nil, index), []byte("value"))
		}
	})
	var assignedCounts [2]atomic.Int64
	for member, expectedCount := range []int64{shardCount, shardCount / 2} {
		options := client.FollowOptions{Group: "search", Concurrency: shardCount, OnAssign: func(shards []uint32) { assignedCounts[member].Store(int64(len(shards))) }}
		goroutines.Go(func() {
			_ = store.Follow(ctx, options, func(_ context.Context, batch *client.Batch) error {
				time.Sleep(time.Duration(200+17*batch.Shard) * time.Millisecond)
				return nil
			})
		})
		require.Eventually(t, func() bool { return assignedCounts[member].Load() == expectedCount }, time.Minute, time.Millisecond)
	}
}

func TestGroupWithoutMatchingWritesGetsNoBatchesAndHasNoLag(t *testing.T) {
	const shardCount = 2
	t.Parallel()
	store := startSingleNodeClient(t, localcluster.Config{ShardCount: shardCount})
	var members sync.WaitGroup
	defer members.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	kinds := []client.FollowOptions{{Group: "own"}, {Group: "stored", StoreCursors: true}, {Group: "fenced", StoreCursors: true, FencedSink: true}}
	var caughtUpCount, changeCount atomic.Int64
	for _, options := range kinds {
		options.Prefixes = [][]byte{[]byte("deliveries/")}
		members.Go(func() {
			_ = store.Follow(ctx, options, func(_ context.Context, batch *client.Batch) error {
				if batch.CaughtUp {
					caughtUpCount.Add(1)
				}
				changeCount.Add(int64(len(batch.Changes)))
				return nil
			})
		})
	}
	require.Eventually(t, func() bool { return caughtUpCount.Load() >= int64(len(kinds)*shardCount) }, time.Minute, time.Millisecond)
	for index := range 50 {
		_, err := store.Put(ctx, fmt.Append(nil, index), []byte("value"))
		require.NoError(t, err)
		time.Sleep(20 * time.Millisecond)
	}
	topology, err := store.GetTopology(ctx)
	require.NoError(t, err)
	pool := rpc.NewPool()
	defer pool.Close()
	connection, err := pool.Get(topology.Nodes[0].GrpcAddress)
	require.NoError(t, err)
	time.Sleep(wire.GroupLeaseDuration) // The coordinator learns of the writes.
	require.Eventually(t, func() bool {
		response, err := rootdiffv1.NewAdminClient(connection).ListConsumers(ctx, &rootdiffv1.ListConsumersRequest{})
		consumers := response.GetConsumers()
		return err == nil && len(consumers) == len(kinds) && !slices.ContainsFunc(consumers, func(c *rootdiffv1.ConsumerStatus) bool { return c.IsLagUnknown || c.LagMs > 0 })
	}, 30*time.Second, 100*time.Millisecond)
	// A shard reads pages for a second if it fails to join in time.
	require.Less(t, caughtUpCount.Load(), int64(len(kinds)*shardCount+40))
	_, err = store.Put(ctx, []byte("deliveries/1"), []byte("value"))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return changeCount.Load() == int64(len(kinds)) }, time.Minute, time.Millisecond)
}
