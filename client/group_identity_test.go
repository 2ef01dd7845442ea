package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// addressReuse has two clusters of one node. Every address leads to the original one until switchClusters.
type addressReuse struct {
	*testing.T
	original, replacement *localcluster.Cluster
	target                atomic.Value
}

func startAddressReuse(t *testing.T, originalShardCount int) *addressReuse {
	t.Parallel()
	r := &addressReuse{T: t, original: clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: originalShardCount}),
		replacement: clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1})}
	r.target.Store(r.original.Endpoints()[0])
	return r
}

// newClient returns a client of the cluster that runs at its first call.
func (r *addressReuse) newClient(endpointCount int, options ...grpc.DialOption) *client.Client {
	store, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:1", "127.0.0.1:2"}[:endpointCount], DialOptions: options, Timeout: time.Minute,
		Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", r.target.Load().(string))
		}})
	require.NoError(r, err)
	r.Cleanup(func() { _ = store.Close() })
	return store
}

func (r *addressReuse) switchClusters() {
	r.target.Store(r.replacement.Endpoints()[0])
	r.original.Kill(0)
}

// startFollow fails the test if Follow returns before stop or the end of the test.
func startFollow(t *testing.T, store *client.Client, options client.FollowOptions, handler func(context.Context, *client.Batch) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	options.OnError = func(error) {}
	var follower sync.WaitGroup
	follower.Go(func() { assert.ErrorIs(t, store.Follow(ctx, options, handler), context.Canceled) })
	stop = func() { cancel(); follower.Wait() }
	t.Cleanup(stop)
	return stop
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 5*time.Millisecond)
}

func TestOtherClusterRefusesHeartbeatsAndReportsAsUnavailable(t *testing.T) {
	for name, options := range map[string]client.FollowOptions{
		"report": {ConsumerName: "dock"}, "member": {Group: "dock"}, "member_with_stored_cursors": {Group: "dock", StoreCursors: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := startAddressReuse(t, 1)
			var foreignCallCount, batchCount atomic.Int64
			checkCall := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				var server peer.Peer
				err := invoke(ctx, method, request, response, connection, append(options, grpc.Peer(&server))...)
				if method != rootdiffv1.Replica_GetTopology_FullMethodName && server.Addr != nil && server.Addr.String() == r.replacement.Endpoints()[0] && ctx.Err() == nil {
					if assert.Error(t, err, method) {
						assert.ErrorIs(t, apierror.Convert(err), client.ErrUnavailable, method)
					}
					foreignCallCount.Add(1)
				}
				return err
			}
			startFollow(t, r.newClient(1, grpc.WithChainUnaryInterceptor(checkCall)), options, func(context.Context, *client.Batch) error {
				batchCount.Add(1)
				return nil
			})
			waitUntil(t, func() bool { return batchCount.Load() > 0 })
			r.switchClusters()
			// Every fourth heartbeat has the cursors.
			waitUntil(t, func() bool { return foreignCallCount.Load() > 4 || t.Failed() })
			// A member with exclusive leases would wait for its cluster before it ends.
			r.target.Store(r.original.Endpoints()[0])
			r.replacement.Kill(0)
			require.NoError(t, r.original.Restart(0))
		})
	}
}
