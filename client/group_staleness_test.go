package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestMemberListsAKeptShardThatFallsBehindAfterAReassignment(t *testing.T) {
	t.Parallel()
	t.Run("the handler fails", func(t *testing.T) { testKeptShardIsListed(t, false) })
	t.Run("LoadCursors fails", func(t *testing.T) { testKeptShardIsListed(t, true) })
}

func testKeptShardIsListed(t *testing.T, loadsCursors bool) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 2})
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints()})
	require.NoError(t, err)
	defer store.Close()
	var otherMember sync.WaitGroup
	defer otherMember.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	otherOptions := client.FollowOptions{Group: "dock", StoreCursors: !loadsCursors, OnError: func(error) {}}
	if loadsCursors {
		otherOptions.LoadCursors = func(context.Context) (map[uint32]client.Cursor, error) { return nil, nil }
	}
	startOtherMember := sync.OnceFunc(func() {
		otherMember.Go(func() {
			_ = store.Follow(ctx, otherOptions, func(context.Context, *client.Batch) error { return nil })
		})
	})

	var assignedShards []uint32
	isCaughtUp, hasFailed := map[uint32]bool{}, false
	options := otherOptions
	if loadsCursors {
		options.LoadCursors = func(context.Context) (map[uint32]client.Cursor, error) {
			if hasFailed = len(assignedShards) == 1; hasFailed {
				return nil, assert.AnError
			}
			return nil, nil
		}
	}
	options.OnAssign = func(shards []uint32) {
		assignedShards = shards
		for index := 0; index < 16 && len(shards) == 1; index++ { // A kept shard gets a batch only if it changes.
			_, err := store.Put(ctx, []byte{'a' + byte(index)}, []byte("value"))
			assert.NoError(t, err)
		}
	}
	options.OnHeartbeat = func(staleShards []uint32) {
		if hasFailed && slices.Equal(staleShards, assignedShards) {
			cancel()
		}
	}
	err = store.Follow(ctx, options, func(_ context.Context, batch *client.Batch) error {
		if len(assignedShards) == 1 {
			hasFailed = true
			return assert.AnError
		}
		isCaughtUp[batch.Shard] = batch.CaughtUp
		if isCaughtUp[0] && isCaughtUp[1] {
			startOtherMember()
		}
		return nil
	})
	require.ErrorIs(t, err, context.Canceled, "no heartbeat listed the kept shard")
}

func TestDeferringMemberMustConfirm(t *testing.T) {
	t.Parallel()
	checkHeartbeat := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		heartbeat, _ := request.(*rootdiffv1.GroupHeartbeat)
		assert.False(t, heartbeat.GetIsConfirmationOptional(), "a stuck member would have no lag")
		return invoke(ctx, method, request, response, connection, options...)
	}
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(checkHeartbeat)}})
	require.NoError(t, err)
	defer store.Close()
	options := client.FollowOptions{Group: "billing", DeferConfirmation: true, LoadCursors: func(context.Context) (map[uint32]client.Cursor, error) { return nil, nil }}
	require.NoError(t, store.Follow(t.Context(), options, func(context.Context, *client.Batch) error { return client.StopFollow(nil) }))
}
