package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestGatewayRequestsSmallPagesAfterEmptyOnes(t *testing.T) {
	const shardCount, keyCount = 2 * maxDenseShardCount, 2*fakePageChanges + 1
	runVirtualCluster(t, shardCount, func(t *testing.T, fake *fakeCluster) {
		fake.runLocked(func() {
			fake.pushes.isEnabled = true
			fake.pushes.fault = func(_ *fakeNode, push *wire.Push) bool {
				*push = wire.Push{PushAddress: push.PushAddress, Kind: wire.PushRefused}
				return true
			}
		})
		client, log, quota := fake.newClient(t, Config{}), new(valueLog), new(gatedQuota)
		runInBackground(t, func(ctx context.Context) error {
			return client.Follow(rpc.WithPageQuota(ctx, quota), FollowOptions{Prefixes: [][]byte{[]byte("depot/")}}, log.recordBatch)
		})
		time.Sleep(200 * time.Millisecond)
		quota.setExhausted(true)
		var requestedBytes []int
		fake.runLocked(func() {
			fake.pageFault = func(_ *fakeNode, request *rootdiffv1.PageRead) *Error {
				requestedBytes = append(requestedBytes, int(request.MaxBytes))
				return nil
			}
		})
		putKeys(t, client, "depot/{1}", keyCount, "value")
		time.Sleep(100 * time.Millisecond)
		quota.setExhausted(false)
		time.Sleep(100 * time.Millisecond)
		log.mutex.Lock()
		defer log.mutex.Unlock()
		require.Len(t, log.values, keyCount)
		fake.runLocked(func() {
			require.Equal(t, []int{wire.SparsePageBytes, wire.FirstPageBytes, wire.GetNextPageBytes(wire.FirstPageBytes)}, requestedBytes)
		})
	})
}

// countingQuota counts the reservations of pages.
type countingQuota struct {
	strictQuota
	requestCount atomic.Int64
}

func (q *countingQuota) RequestPage(isLive bool, byteCount int, wake chan struct{}) bool {
	q.requestCount.Add(1)
	return q.strictQuota.RequestPage(isLive, byteCount, wake)
}

func TestSmallPagesWaitForBusyReplicasAndShareAReservation(t *testing.T) {
	const shardCount = maxDenseShardCount + 1
	runVirtualCluster(t, shardCount, func(t *testing.T, fake *fakeCluster) {
		client, log, quota := fake.newClient(t, Config{}), new(shardLog), new(countingQuota)
		cluster, err := client.getCluster(t.Context())
		require.NoError(t, err)
		busyNode := cluster.getNode(cluster.routing.Load().getReplicas(0)[0])
		busyNode.pageCount.Add(maxUnansweredPageCount)
		runInBackground(t, func(ctx context.Context) error {
			return client.Follow(rpc.WithPageQuota(ctx, quota), FollowOptions{Prefixes: [][]byte{[]byte("depot/")}}, log.recordBatch)
		})
		time.Sleep(time.Second)
		require.Zero(t, quota.requestCount.Load())
		busyNode.pageCount.Add(-maxUnansweredPageCount)
		time.Sleep(3 * replicaCheckInterval)
		require.Len(t, log.takeShards(), shardCount)
		require.EqualValues(t, 2, quota.requestCount.Load(), "the first window has all shards but one")
		require.Zero(t, quota.heldBytes.Load())
	})
}
