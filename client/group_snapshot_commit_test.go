package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// followWithConfirmations starts a member with stored cursors, whose calls of ConfirmCursors confirm answers.
func followWithConfirmations(t *testing.T, fake *fakeCluster, coordinator *scriptedCoordinator, confirm func(shards []uint32) error,
	handler func(context.Context, *Batch) error) {
	answerConfirmation := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker,
		options ...grpc.CallOption) error {
		confirmation, isConfirmation := request.(*rootdiffv1.ConfirmCursorsRequest)
		if !isConfirmation {
			return invoke(ctx, method, request, response, connection, options...)
		}
		var shards []uint32
		for _, text := range confirmation.Cursors {
			receipt, err := wire.ParseReceipt(text)
			assert.NoError(t, err)
			shards = append(shards, receipt.Shard)
		}
		return confirm(shards)
	}
	client := fake.newClient(t, Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(answerConfirmation, coordinator.answerCall)}})
	runInBackground(t, func(ctx context.Context) error {
		return client.Follow(ctx, FollowOptions{Group: "dock", StoreCursors: true, Concurrency: 2, OnError: func(error) {}}, handler)
	})
}

// overload-3
func TestSnapshotRootsShareTheirCommits(t *testing.T) {
	const shardCount = 64
	runVirtualCluster(t, shardCount, func(t *testing.T, fake *fakeCluster) {
		coordinator, delivered := &scriptedCoordinator{leaseIDs: map[uint32]uint64{}}, new(shardLog)
		for shard := range uint32(shardCount) {
			coordinator.leaseIDs[shard] = 1
		}
		var callCount atomic.Int32
		var isCommitted [shardCount]atomic.Bool
		followWithConfirmations(t, fake, coordinator, func(shards []uint32) error {
			callCount.Add(1)
			time.Sleep(wire.GroupHeartbeatInterval)
			for _, shard := range shards {
				isCommitted[shard].Store(true)
			}
			return nil
		}, func(ctx context.Context, batch *Batch) error {
			assert.True(t, isCommitted[batch.Shard].Load(), "a batch of shard %d precedes the commit of its root", batch.Shard)
			return delivered.recordBatch(ctx, batch)
		})
		time.Sleep(wire.GroupLeaseDuration)
		require.Len(t, delivered.takeShards(), shardCount)
		require.LessOrEqual(t, callCount.Load(), int32(2))
	})
}

func TestLostShardDoesNotFailTheSnapshotsOfOthers(t *testing.T) {
	runVirtualCluster(t, 3, func(t *testing.T, fake *fakeCluster) {
		coordinator, delivered := &scriptedCoordinator{leaseIDs: map[uint32]uint64{0: 1, 1: 1, 2: 1}}, new(shardLog)
		followWithConfirmations(t, fake, coordinator, func(shards []uint32) error {
			time.Sleep(wire.GroupHeartbeatInterval / 7)
			if containsShard(mergeShards(shards, nil), 1) {
				return apierror.New(apierror.ConditionFailed, "injected")
			}
			return nil
		}, delivered.recordBatch)
		time.Sleep(wire.GroupHeartbeatInterval / 2)
		coordinator.assignShards(map[uint32]uint64{0: 1, 2: 1})
		require.Equal(t, []uint32{0, 2}, delivered.takeShards())
	})
}
