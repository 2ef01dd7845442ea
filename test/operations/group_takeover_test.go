//go:build cluster

package operations

import (
	"context"
	"maps"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
		stop := c.startFollower(client.FollowOptions{Group: "billing", GroupMember: "billing-1", StoreCursors: true, DeferConfirmation: losesCursors}, applyBatch)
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
