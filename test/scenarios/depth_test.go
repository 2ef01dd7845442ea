//go:build cluster

package scenarios

import (
	"context"
	"io"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func TestResumedConsumerGetsTheMinimumDepthSinceItsCursor(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1})
	ctx, sharedClient := c.newContext(), c.NewClient()
	c.StartWatch(sharedClient)
	// readDepth returns the minimum depth of the doorbells from cursor to target.
	readDepth := func(consumer *client.Client, cursor client.Cursor, target client.Position) uint8 {
		depth := uint8(255)
		err := consumer.Watch(ctx, client.WatchOptions{Cursors: []client.Cursor{cursor}}, func(_ context.Context, doorbells []client.Doorbell) error {
			depth = min(depth, doorbells[0].Depth)
			if doorbells[0].Position.Compare(target) >= 0 {
				return io.EOF
			}
			return nil
		})
		require.ErrorIs(t, err, io.EOF)
		return depth
	}
	var cursors []client.Cursor
	var last client.Position
	for index, depth := range []uint32{4, 0, 9, 5, 32} {
		cursors = append(cursors, c.ListRoots()[0].Cursor)
		write, err := c.Client.Put(ctx, []byte("key"), []byte(strconv.Itoa(index)), client.WithDepth(depth))
		require.NoError(t, err)
		last = write.Position
		require.EqualValues(t, depth, readDepth(sharedClient, cursors[index], last))
	}

	for index, expected := range []uint8{0, 0, 5, 5, 32} {
		assert.Equal(t, expected, readDepth(sharedClient, cursors[index], last), "cursor %d on a client with another watch", index)
		assert.Equal(t, expected, readDepth(c.NewClient(), cursors[index], last), "cursor %d on a new client", index)
		options := client.FollowOptions{Prefixes: [][]byte{[]byte("other/")}, LoadCursors: func(context.Context) (map[uint32]client.Cursor, error) {
			return map[uint32]client.Cursor{0: cursors[index]}, nil
		}}
		require.NoError(t, sharedClient.Follow(ctx, options, func(_ context.Context, batch *client.Batch) error {
			assert.Equal(t, expected, batch.Depth, "the empty first batch from cursor %d", index)
			return client.StopFollow(nil)
		}))
	}
}
