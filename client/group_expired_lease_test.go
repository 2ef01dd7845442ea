package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestPausedMemberGetsResnapshotOnlyIfTheGroupsCursorHasExpired(t *testing.T) {
	t.Parallel()
	t.Run("stored cursors", func(t *testing.T) { testPauseBeyondTheRetention(t, true, true) })
	t.Run("own cursors", func(t *testing.T) { testPauseBeyondTheRetention(t, false, true) })
	t.Run("no successor", func(t *testing.T) { testPauseBeyondTheRetention(t, false, false) })
}

func testPauseBeyondTheRetention(t *testing.T, storesCursors, hasSuccessor bool) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1, Retention: 2 * time.Second})
	var isPaused atomic.Bool
	dropHeartbeats := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if heartbeat, _ := request.(*rootdiffv1.GroupHeartbeat); heartbeat.GetMember() == "paused" && isPaused.Load() {
			return apierror.New(apierror.Unavailable, "the member is paused")
		}
		return invoke(ctx, method, request, response, connection, options...)
	}
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(dropHeartbeats)}})
	require.NoError(t, err)
	defer store.Close()
	var successor sync.WaitGroup
	defer successor.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()

	var cursor client.Cursor
	var hasTakenOver atomic.Bool
	options := client.FollowOptions{Group: "dock", StoreCursors: storesCursors, FencedSink: storesCursors, Concurrency: 1, OnError: func(error) {}}
	successorOptions := options
	successorOptions.AllowResnapshot, options.GroupMember = true, "paused"
	if !storesCursors {
		options.LoadCursors = func(context.Context) (map[uint32]client.Cursor, error) {
			return map[uint32]client.Cursor{0: cursor}, nil
		}
	}
	options.OnAssign = func([]uint32) {
		if hasTakenOver.Load() {
			cancel()
		}
	}
	err = store.Follow(ctx, options, func(_ context.Context, batch *client.Batch) error {
		cursor = batch.Cursor
		isPaused.Store(true)
		if hasSuccessor {
			successor.Go(func() {
				assert.ErrorIs(t, store.Follow(ctx, successorOptions, func(context.Context, *client.Batch) error {
					hasTakenOver.Store(true)
					return nil
				}), context.Canceled)
			})
		}
		for isExpired := false; (!isExpired || hasTakenOver.Load() != hasSuccessor) && wait.Sleep(ctx, 100*time.Millisecond); {
			_, _ = store.Put(ctx, []byte("clock"), []byte(time.Now().String())) // The next iteration repeats a failed write.
			isExpired = errors.Is(store.Diff(ctx, client.DiffOptions{From: cursor}, func(client.Page) error { return nil }), client.ErrResnapshotRequired)
		}
		// The member's next read precedes the answer to its heartbeat.
		time.AfterFunc(wire.GroupHeartbeatInterval, func() { isPaused.Store(false) })
		return nil
	})
	if hasSuccessor {
		require.ErrorIs(t, err, context.Canceled)
	} else {
		require.ErrorIs(t, err, client.ErrResnapshotRequired)
	}
}
