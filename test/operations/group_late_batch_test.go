//go:build cluster

package operations

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func TestUnconfirmedLateBatchOfStreamIsRepaired(t *testing.T) {
	for _, ending := range []string{"disconnect", "confirm_last_cursor"} {
		t.Run(ending, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{ShardCount: 1})
			store := c.newClient()
			var (
				copied   atomic.Value
				isPaused atomic.Bool
			)
			putValue := func(value string) {
				_, err := store.Put(c.newContext(), []byte("parcel"), []byte(value))
				require.NoError(t, err)
			}
			waitForDelivery := func() {
				c.waitUntil(func(collect *assert.CollectT) { assert.Equal(collect, "delivered", copied.Load()) })
			}
			connection, err := c.Nodes()[0].DialListener()
			require.NoError(t, err)
			defer connection.Close()
			groups := v1.NewGroupsClient(connection)
			putValue("loaded")
			streamContext, endStream := context.WithCancel(c.newContext())
			defer endStream()
			stream, err := v1.NewStoreClient(connection).Follow(streamContext, &v1.FollowRequest{Group: "dock", KeepAlive: true})
			require.NoError(t, err)
			receiveBatch := func() *v1.ChangeBatch {
				for {
					response, err := stream.Recv()
					require.NoError(t, err)
					for _, assignment := range response.Assignments {
						go func() {
							for wait.Sleep(streamContext, 200*time.Millisecond) {
								if !isPaused.Load() {
									_, _ = groups.ConfirmCursors(streamContext, &v1.ConfirmCursorsRequest{Group: "dock", Member: assignment.Member})
								}
							}
						}()
					}
					if len(response.Batches) > 0 {
						return response.Batches[0]
					}
				}
			}
			lateBatch := receiveBatch()
			isPaused.Store(true)
			var hasShard atomic.Bool
			stopSuccessor := c.startFollower(client.FollowOptions{Group: "dock", StoreCursors: true}, func(_ context.Context, batch *client.Batch) error {
				hasShard.Store(true)
				for _, change := range batch.Changes {
					copied.Store(string(change.Value))
				}
				return nil
			})
			c.waitUntil(func(collect *assert.CollectT) { assert.True(collect, hasShard.Load()) })
			for response := (&v1.FollowResponse{}); len(response.Assignments) == 0; {
				response, err = stream.Recv()
				require.NoError(t, err)
			}
			putValue("delivered")
			waitForDelivery()

			copied.Store(string(lateBatch.Changes[0].Value))
			if ending == "disconnect" {
				endStream()
				waitForDelivery()
				return
			}
			stopSuccessor()
			isPaused.Store(false)
			for copied.Load() != "delivered" {
				batch := receiveBatch()
				for _, change := range batch.Changes {
					copied.Store(string(change.Value))
				}
				require.NoError(t, store.ConfirmCursors(c.newContext(), client.Confirmation{Group: "dock", Cursors: []client.Cursor{client.Cursor(batch.Cursor)}}))
			}
		})
	}
}

func TestPausedStreamWithoutKeepAliveLosesItsShards(t *testing.T) {
	c := startCluster(t, localcluster.Config{ShardCount: 1})
	connection, err := c.Nodes()[0].DialListener()
	require.NoError(t, err)
	defer connection.Close()
	stream, err := v1.NewStoreClient(connection).Follow(c.newContext(), &v1.FollowRequest{Group: "dock"})
	require.NoError(t, err)
	for response := (&v1.FollowResponse{}); len(response.Batches) == 0; {
		response, err = stream.Recv()
		require.NoError(t, err)
	}
	ctx, cancel := context.WithTimeoutCause(t.Context(), 5*time.Second, errors.New("the stand-by got no batch in 5 s"))
	defer cancel()
	err = c.newClient().Follow(ctx, client.FollowOptions{Group: "dock", StoreCursors: true}, func(context.Context, *client.Batch) error { return client.StopFollow(nil) })
	if err != nil {
		require.Error(t, ctx.Err(), err)
	}
	// On an overloaded machine the node's own renewal may be late.
	knownbug.ExpectRace(t, "K20", err)
}
