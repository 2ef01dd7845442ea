package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// followMovedShards moves the only replica of each shard from node 1 to node 2, and requires that a write then arrives within 2 s.
func followMovedShards(t *testing.T, shardCount int, options FollowOptions) {
	runVirtualCluster(t, shardCount, func(t *testing.T, fake *fakeCluster) {
		setPlacement := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoke(ctx, method, request, response, connection, options...)
			if topology, isTopology := response.(*rootdiffv1.Topology); isTopology {
				for _, placement := range topology.Shards {
					placement.NodeIds = []uint32{uint32(topology.Version)}
				}
			}
			return err
		}
		fake.runLocked(func() {
			hasReplicas := func(node *fakeNode) bool { return uint64(node.id) == 1+fake.moveCount }
			fake.pushes.isEnabled, fake.pushes.fault = true, func(node *fakeNode, push *wire.Push) bool {
				if !hasReplicas(node) {
					*push = wire.Push{PushAddress: push.PushAddress, Kind: wire.PushUnavailable}
				}
				return true
			}
			fake.pageFault = func(node *fakeNode, _ *rootdiffv1.PageRead) *Error {
				if !hasReplicas(node) {
					return apierror.New(apierror.NotLeader, "injected")
				}
				return nil
			}
		})
		client, log := fake.newClient(t, Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(setPlacement)}}), new(shardLog)
		runInBackground(t, func(ctx context.Context) error { return client.Follow(ctx, options, log.recordBatch) })
		time.Sleep(time.Second)
		fake.publishValues(0, 1, 1)
		time.Sleep(3 * time.Second)
		log.takeShards()
		fake.runLocked(func() { fake.moveCount++ })
		fake.publishValues(0, 1, 1)
		time.Sleep(2 * time.Second)
		require.Equal(t, []uint32{0}, log.takeShards())
	})
}

// follow-5
func TestSparseFollowerFindsAMovedShard(t *testing.T) {
	followMovedShards(t, maxDenseShardCount+1, FollowOptions{Prefixes: [][]byte{[]byte("key")}})
}

// history-6
func TestFollowerLeavesAFallbackReplicaThatHasLostItsShard(t *testing.T) {
	followMovedShards(t, 1, FollowOptions{})
}

// follow-6
func TestJoinProbesANodeThatIsDown(t *testing.T) {
	runVirtualCluster(t, 1, func(t *testing.T, fake *fakeCluster) {
		cluster, err := fake.newClient(t, Config{}).getCluster(t.Context())
		require.NoError(t, err)
		restarted := cluster.getNode(1)
		restarted.mutex.Lock()
		restarted.downError = apierror.New(apierror.Unavailable, "injected")
		restarted.mutex.Unlock()
		for _, expectedNodeID := range []uint32{2, 1} {
			route, _ := cluster.pushes.selectRoute(0, SlotID{})
			require.Equal(t, expectedNodeID, route.nodeID)
			time.Sleep(probeTimeout)
		}
	})
}
