//go:build cluster

package operations

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func TestResnapshotClearsTheStoredCursorBeforeItsFirstBatch(t *testing.T) {
	c := startCluster(t, localcluster.Config{ShardCount: 1, Retention: time.Second})
	store := c.newClient()
	readFirstBatch := func(options client.FollowOptions) (first client.Batch) {
		options.Group, options.GroupMember, options.StoreCursors = "dock", "a", true
		require.NoError(t, store.Follow(c.newContext(), options, func(_ context.Context, batch *client.Batch) error {
			first = *batch
			return client.StopFollow(nil)
		}))
		return first
	}
	confirmed := readFirstBatch(client.FollowOptions{DeferConfirmation: true})
	require.NoError(t, store.ConfirmCursors(c.newContext(), client.Confirmation{Group: "dock", Cursors: []client.Cursor{confirmed.Cursor}}))
	stored := readFirstBatch(client.FollowOptions{DeferConfirmation: true}).PreviousCursor
	c.waitUntil(func(collect *assert.CollectT) {
		_, err := store.Put(c.newContext(), []byte("clock"), []byte(rand.Text()))
		assert.NoError(collect, err)
		assert.ErrorIs(collect, store.Diff(c.newContext(), client.DiffOptions{From: stored}, func(client.Page) error { return nil }), client.ErrResnapshotRequired)
	})
	require.True(t, readFirstBatch(client.FollowOptions{DeferConfirmation: true, AllowResnapshot: true}).SnapshotBegin)

	require.Empty(t, readFirstBatch(client.FollowOptions{AllowResnapshot: true}).PreviousCursor)
}
