package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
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
	time.Sleep(wire.GroupLeaseDuration)
	var violation error
	if !isDelivered.Load() {
		violation = errors.New("after a join, shard 1 waits for the handler call of shard 0")
	}
	knownbug.ExpectRace(t, "app4-5", violation)
}
