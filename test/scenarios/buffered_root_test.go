//go:build cluster

package scenarios

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func TestRootThatWaitedInTheReadersBufferIsDiffable(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1, Retention: 2 * time.Second})
	ctx := c.newContext()
	stream, err := rootdiffv1.NewStoreClient(c.GetConnection(0)).Watch(ctx, &rootdiffv1.WatchRequest{})
	require.NoError(t, err)
	_, err = stream.Header() // It arrives with the first message.
	require.NoError(t, err)
	firstCursor, writeCount := c.ListRoots()[0].Cursor, 0
	WaitUntil(t, Timeout, func() error {
		writeCount++
		_, err := c.Client.Put(ctx, []byte("key"), []byte(strconv.Itoa(writeCount)))
		require.NoError(t, err)
		if !errors.Is(c.Client.Diff(ctx, client.DiffOptions{From: firstCursor}, ignorePage), client.ErrResnapshotRequired) {
			return errors.New("the first root has not expired")
		}
		return nil
	})

	var response *rootdiffv1.WatchResponse
	for err == nil && len(response.GetDoorbells()) == 0 {
		response, err = stream.Recv()
	}
	var violation error
	if err == nil {
		violation = c.Client.Diff(ctx, client.DiffOptions{From: client.Cursor(response.Doorbells[0].Cursor)}, ignorePage)
	}
	knownbug.ExpectFailure(t, "K30", violation)
}

func TestRootOfAPageThatWaitedForTheHandlerIsDiffable(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 2, Retention: 2 * time.Second})
	ctx, roots, writeCount := c.newContext(), c.ListRoots(), 0
	var violation error
	require.NoError(t, c.Client.Follow(ctx, client.FollowOptions{AllowResnapshot: true}, func(_ context.Context, batch *client.Batch) error {
		if writeCount > 0 {
			violation = c.Client.Diff(ctx, client.DiffOptions{Shard: batch.Shard, From: batch.Cursor}, ignorePage)
			return client.StopFollow(nil)
		}
		time.Sleep(time.Second) // The other shard's page arrives.
		other := roots[1-batch.Shard]
		WaitUntil(t, Timeout, func() error {
			writeCount++
			_, err := c.Client.Put(ctx, []byte(strconv.Itoa(writeCount)), nil)
			require.NoError(t, err)
			if !errors.Is(c.Client.Diff(ctx, client.DiffOptions{Shard: other.Shard, From: other.Cursor}, ignorePage), client.ErrResnapshotRequired) {
				return errors.New("the root of the waiting page has not expired")
			}
			return nil
		})
		return nil
	}))
	knownbug.ExpectRace(t, "rec-2", violation)
}
