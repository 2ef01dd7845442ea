//go:build cluster

package operations

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func TestLateBatchOfGoMemberThatDiesAfterItsReturnIsRepaired(t *testing.T) {
	c := startCluster(t, localcluster.Config{ShardCount: 1})
	store, options := c.newClient(), client.FollowOptions{Group: "dock", StoreCursors: true, OnError: func(error) {}}
	var (
		copied                 atomic.Value
		isCutOff, isHandling   atomic.Bool
		answeredHeartbeatCount atomic.Int64
	)
	putValue := func(value string) {
		_, err := store.Put(c.newContext(), []byte("parcel"), []byte(value))
		require.NoError(t, err)
	}
	waitForDelivery := func() {
		c.waitUntil(func(collect *assert.CollectT) { assert.Equal(collect, "delivered", copied.Load()) })
	}
	dropHeartbeats := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		_, isHeartbeat := request.(*v1.GroupHeartbeat)
		if isHeartbeat && isCutOff.Load() {
			return net.ErrClosed
		}
		err := invoke(ctx, method, request, response, connection, options...)
		if isHeartbeat && err == nil {
			answeredHeartbeatCount.Add(1)
		}
		return err
	}
	config := client.Config{Endpoints: c.Endpoints()}
	config.DialOptions = append(config.DialOptions, grpc.WithChainUnaryInterceptor(dropHeartbeats))
	late, err := client.New(config)
	require.NoError(t, err)
	defer late.Close()
	putValue("loaded")
	var member sync.WaitGroup
	defer member.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	member.Go(func() {
		_ = late.Follow(ctx, options, func(context.Context, *client.Batch) error {
			isCutOff.Store(true)
			isHandling.Store(true)
			<-ctx.Done()
			return ctx.Err()
		})
	})
	c.waitUntil(func(collect *assert.CollectT) { assert.True(collect, isHandling.Load()) })
	putValue("delivered")
	c.startFollower(options, func(_ context.Context, batch *client.Batch) error {
		for _, change := range batch.Changes {
			copied.Store(string(change.Value))
		}
		return nil
	})
	waitForDelivery()

	answeredHeartbeatCount.Store(0)
	isCutOff.Store(false)
	c.waitUntil(func(collect *assert.CollectT) { assert.Positive(collect, answeredHeartbeatCount.Load()) })
	// The blocked handler applies its batch, and the member dies.
	copied.Store("loaded")
	isCutOff.Store(true)
	waitForDelivery()
}
