//go:build cluster

package operations

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func TestSuccessorDeliversKeysThatChangedBack(t *testing.T) {
	c := startCluster(t, localcluster.Config{ShardCount: 1})
	store, copied := c.newClient(), map[string]string{}
	var mutex sync.Mutex
	applyBatch := func(_ context.Context, batch *client.Batch) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, change := range batch.Changes {
			copied[string(change.Key)] = string(change.Value)
			if change.Kind == client.ChangeDelete {
				delete(copied, string(change.Key))
			}
		}
		return nil
	}
	// A member with losesCursors stores none, like one that crashes before its next heartbeat.
	writeAndFollow := func(expected map[string]string, losesCursors bool) {
		for _, key := range []string{"added", "deleted", "updated"} {
			var err error
			if value, found := expected[key]; found {
				_, err = store.Put(c.newContext(), []byte(key), []byte(value))
			} else {
				_, err = store.Delete(c.newContext(), []byte(key))
			}
			require.NoError(t, err)
		}
		stop := c.startFollower(client.FollowOptions{Group: "billing", StoreCursors: true, DeferConfirmation: losesCursors}, applyBatch)
		defer stop()
		c.waitUntil(func(collect *assert.CollectT) {
			mutex.Lock()
			defer mutex.Unlock()
			assert.Equal(collect, expected, maps.Clone(copied))
		})
	}
	original := map[string]string{"deleted": "a", "updated": "a"}
	writeAndFollow(original, false)
	writeAndFollow(map[string]string{"added": "b", "updated": "b"}, true)
	writeAndFollow(original, false)
}

func TestLateConfirmationRepairsTheCopy(t *testing.T) {
	c := startCluster(t, localcluster.Config{ShardCount: 1})
	store := c.newClient()
	var copied atomic.Value
	applyBatch := func(_ context.Context, batch *client.Batch) error {
		for _, change := range batch.Changes {
			copied.Store(string(change.Value))
		}
		return nil
	}
	putValue := func(value string) {
		_, err := store.Put(c.newContext(), []byte("parcel"), []byte(value))
		require.NoError(t, err)
	}
	waitForValue := func(expected string) {
		c.waitUntil(func(collect *assert.CollectT) { assert.Equal(collect, expected, copied.Load()) })
	}
	connection, err := c.Nodes()[0].DialListener()
	require.NoError(t, err)
	defer connection.Close()
	putValue("loaded")
	streamContext, endStream := context.WithCancel(c.newContext())
	defer endStream()
	stream, err := v1.NewStoreClient(connection).Follow(streamContext, &v1.FollowRequest{Group: "billing"})
	require.NoError(t, err)
	var response *v1.FollowResponse
	for len(response.GetBatches()) == 0 {
		response, err = stream.Recv()
		require.NoError(t, err)
	}
	endStream()
	putValue("delivered")
	defer c.startFollower(client.FollowOptions{Group: "billing", StoreCursors: true}, applyBatch)()
	waitForValue("delivered")

	copied.Store(string(response.Batches[0].Changes[0].Value))
	_, err = v1.NewGroupsClient(connection).ConfirmCursors(c.newContext(), &v1.ConfirmCursorsRequest{Group: "billing", Cursors: []string{response.Batches[0].Cursor}})
	require.NoError(t, err)
	waitForValue("delivered")
}
