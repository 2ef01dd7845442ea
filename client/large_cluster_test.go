package client

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

const cutOffDialDuration = 400 * time.Millisecond

// runCutOffClient runs test in virtual time, with a client that knows 1,000 nodes and reaches none.
func runCutOffClient(t *testing.T, test func(t *testing.T, client *Client, dialCount *atomic.Int64)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var dialCount atomic.Int64
		config := Config{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			dialCount.Add(1)
			wait.Sleep(ctx, cutOffDialDuration)
			return nil, syscall.EHOSTUNREACH
		}}
		topology := &rootdiffv1.Topology{ClusterId: make([]byte, len(ClusterID{})), Version: 1, ShardCount: 512,
			RelayNodeIds: []uint32{1, 2, 3, 4, 5, 6, 7, 8}, Shards: slices.Repeat([]*rootdiffv1.ShardPlacement{{}}, 512)}
		for id := uint32(1); id <= 1000; id++ {
			address := fmt.Sprint("127.0.0.1:", id)
			config.Endpoints, topology.Nodes = append(config.Endpoints, address), append(topology.Nodes, &rootdiffv1.Node{Id: id, GrpcAddress: address})
		}
		client, err := New(config)
		require.NoError(t, err)
		defer client.Close()
		require.Nil(t, client.installTopology(topology))
		client.nextRefresh = getMonotonicTime() // Virtual time precedes the start of the process.
		test(t, client, &dialCount)
	})
}

func TestCutOffWatcherOfLargeClusterDialsAtABoundedRate(t *testing.T) {
	runCutOffClient(t, func(t *testing.T, client *Client, dialCount *atomic.Int64) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, client.Watch(ctx, WatchOptions{}, nil), context.DeadlineExceeded)
		require.Greater(t, dialCount.Load(), int64(time.Minute/cutOffDialDuration))
		require.LessOrEqual(t, dialCount.Load(), int64((1+maxHedgedRequestCount)*time.Minute/cutOffDialDuration))
	})
}

func TestFramesUpdateTheRelaysOfTheRoutingTable(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client, expected := fake.newClient(t, Config{}), []uint32{1, 2}
		fake.runLocked(func() { fake.frameRelayIDs = expected })
		watch := startWatch(t, client, WatchOptions{})
		watch.waitForWrite(t, putValue(t, fake.newClient(t, Config{}), "key", "first"))
		watch.waitForWrite(t, putValue(t, fake.newClient(t, Config{}), "key", "second"))
		require.Equal(t, expected, client.cluster.Load().routing.Load().relayIDs)
	})
}

func TestPagesAndPushesShareAReplicaIfNodesOutnumberShards(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ nodeCount, shardCount, expectedPushIndex int }{{1000, 512, 1}, {17, 1, 1}, {16, 1, 0}, {512, 512, 0}, {24, 512, 0}} {
		topology := &rootdiffv1.Topology{Shards: slices.Repeat([]*rootdiffv1.ShardPlacement{{NodeIds: []uint32{1, 2, 3}}}, test.shardCount)}
		for index := range test.nodeCount {
			topology.Nodes = append(topology.Nodes, &rootdiffv1.Node{Id: uint32(index + 1)})
		}
		routing := newRoutingTable(topology, "")
		require.Equal(t, 1, routing.getPageReplicaIndex(0), "%+v", test)
		require.Equal(t, test.expectedPushIndex, routing.getPushReplicaIndex(0), "%+v", test)
	}
}
