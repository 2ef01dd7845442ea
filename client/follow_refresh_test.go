package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// startFencedMember follows a prefix that no key has on shard 0, and returns after the first batch. The topology reports retention.
func startFencedMember(t *testing.T, fake *fakeCluster, retention *atomic.Int64) *shardLog {
	setRetention := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, response, connection, options...)
		if topology, isTopology := response.(*rootdiffv1.Topology); isTopology {
			topology.RetentionMs = uint64(time.Duration(retention.Load()).Milliseconds())
		}
		return err
	}
	coordinator, log := &scriptedCoordinator{leaseIDs: map[uint32]uint64{0: 1}}, new(shardLog)
	client := fake.newClient(t, Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(coordinator.answerCall, setRetention)}})
	options := FollowOptions{Group: "dock", StoreCursors: true, FencedSink: true, Prefixes: [][]byte{[]byte("unwritten")}}
	runInBackground(t, func(ctx context.Context) error { return client.Follow(ctx, options, log.recordBatch) })
	time.Sleep(time.Second)
	require.NotEmpty(t, log.takeShards())
	return log
}

// follow-2
func TestBusyShardOfAFencedMemberGetsABatchAtEachRefresh(t *testing.T) {
	runVirtualCluster(t, 1, func(t *testing.T, fake *fakeCluster) {
		var retention atomic.Int64
		retention.Store(int64(time.Minute))
		log := startFencedMember(t, fake, &retention)
		// The shard advances during every read, so the follower always has a page outstanding.
		fake.runLocked(func() {
			fake.modifyPage = func(node *fakeNode, _ *rootdiffv1.PageRead, _ *rootdiffv1.PageReadResult) {
				node.responseDelay = 100 * time.Millisecond
			}
		})
		runInBackground(t, func(ctx context.Context) error {
			for wait.Sleep(ctx, 20*time.Millisecond) {
				fake.publishValues(0, 1, 1)
			}
			return nil
		})
		for range 3 {
			time.Sleep(wire.GetMaxCursorDelay(time.Minute) + 500*time.Millisecond)
			require.NotEmpty(t, log.takeShards())
		}
	})
}

// fleet-7
func TestFencedMemberRefreshesItsCursorsAfterTheRetentionIsLowered(t *testing.T) {
	runVirtualCluster(t, 1, func(t *testing.T, fake *fakeCluster) {
		var retention atomic.Int64
		retention.Store(int64(24 * time.Hour))
		log := startFencedMember(t, fake, &retention)
		fake.publishValues(0, 1, 1)
		time.Sleep(10 * time.Second)
		require.Empty(t, log.takeShards())
		retention.Store(int64(15 * time.Second))
		fake.runLocked(func() { fake.moveCount++ }) // The topology gets a new version.
		time.Sleep(10 * time.Second)
		require.NotEmpty(t, log.takeShards())
	})
}
