package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestSnapshotAfterAHandlerErrorClearsTheConfirmedCursor(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	// A member learns its stored cursor every 2 s. The error must come before that.
	omitLeases := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if heartbeat, isHeartbeat := request.(*rootdiffv1.GroupHeartbeat); isHeartbeat {
			heartbeat.NeedsLeases = false
		}
		return invoke(ctx, method, request, response, connection, options...)
	}
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(omitLeases)}})
	require.NoError(t, err)
	defer store.Close()
	options := client.FollowOptions{Group: "dock", GroupMember: "a", StoreCursors: true, DeferConfirmation: true, OnError: func(error) {}}
	batchCount := 0
	require.NoError(t, store.Follow(t.Context(), options, func(ctx context.Context, batch *client.Batch) error {
		batchCount++
		switch batchCount {
		case 1:
			assert.NoError(t, store.ConfirmCursors(ctx, client.Confirmation{Group: "dock", Cursors: []client.Cursor{batch.Cursor}}))
			_, err := store.Put(ctx, []byte("parcel"), nil)
			assert.NoError(t, err)
			return nil
		case 2:
			return assert.AnError
		}
		// The handler deletes the shard's rows, and its process ends.
		assert.True(t, batch.SnapshotBegin)
		return client.StopFollow(nil)
	}))
	require.NoError(t, store.Follow(t.Context(), options, func(_ context.Context, batch *client.Batch) error {
		assert.True(t, batch.SnapshotBegin, "the successor continues from a cursor that does not describe the copy")
		return client.StopFollow(nil)
	}))
}
