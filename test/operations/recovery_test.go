//go:build cluster

package operations

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// TestLostQuorumRunbook follows docs/operations.md after two of three nodes, which had a write that the third lacks, are lost.
func TestLostQuorumRunbook(t *testing.T) {
	const exitUsage, exitConditionFailed, exitResnapshot = 2, 4, 6
	var exitCount atomic.Int32
	c := startCluster(t, localcluster.Config{ShardCount: 2, OnExit: func(int, error) { exitCount.Add(1) }})
	store, lostNodes := c.newClient(), c.formatID(0)+","+c.formatID(1)
	putKey := func(key, value string) (cursor string) {
		result, err := store.Put(c.newContext(), []byte("{tag}"+key), []byte(value))
		require.NoError(t, err)
		roots, err := store.ListShards(c.newContext(), result.Shard)
		require.NoError(t, err)
		return string(roots[0].Cursor)
	}
	survivingCursor := putKey("invoice", "kept")
	var followed atomic.Value
	go func() {
		_ = c.newClient().Follow(t.Context(), client.FollowOptions{AllowResnapshot: true}, func(_ context.Context, batch *client.Batch) error {
			for _, change := range batch.Changes {
				if string(change.Key) == "{tag}invoice" {
					followed.Store(string(change.Value))
				}
			}
			return nil
		})
	}()
	require.NoError(t, c.WaitUntilReplicated(c.newContext()))
	assert.Contains(t, c.requireExitCode(exitConditionFailed, "cluster", "recover", "--lost-nodes", lostNodes, "--force"), "answers")
	require.NoError(t, c.Terminate(2))
	lostCursor := putKey("invoice", "lost")
	c.waitUntil(func(t *assert.CollectT) { assert.Equal(t, "lost", followed.Load()) })
	c.Kill(0)
	c.Kill(1)
	require.NoError(t, c.Restart(2))

	c.waitUntil(func(t *assert.CollectT) {
		var plan struct{ Groups []struct{ Action string } }
		c.decodeOutput(t, &plan, "cluster", "recover", "--lost-nodes", lostNodes, "--dry-run")
		assert.Equal(t, []struct{ Action string }{{"restart"}, {"restart"}, {"restart"}}, plan.Groups)
	})
	assert.Contains(t, c.requireExitCode(exitUsage, "cluster", "recover", "--lost-nodes", lostNodes), "--force")
	assert.Contains(t, c.requireExitCode(0, "cluster", "recover", "--lost-nodes", lostNodes, "--force"), "Restarted 3 groups")
	assert.Contains(t, c.requireExitCode(0, "cluster", "recover", "--lost-nodes", lostNodes, "--force"), "No group was restarted")

	putKey("later", "written by the same client")
	c.waitUntil(func(t *assert.CollectT) { assert.Equal(t, "kept", followed.Load()) })
	assert.Contains(t, c.requireExitCode(0, "diff", "--from", survivingCursor), "written by the same client")
	c.requireExitCode(exitResnapshot, "diff", "--from", lostCursor)

	for index, node := range c.Nodes()[:2] {
		require.NoError(t, c.Restart(index))
		c.waitUntil(func(t *assert.CollectT) { assert.False(t, c.IsRunning(index)) })
		assert.Contains(t, fmt.Sprint(node.ReadLogTail()), "is no survivor")
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, c.Restart(index))
	}
	c.waitUntil(func(t *assert.CollectT) {
		var status struct {
			IsHealthy bool `json:"is_healthy"`
			Nodes     []struct{ ID uint32 }
		}
		c.decodeOutput(t, &status, "status")
		assert.True(t, status.IsHealthy)
		assert.Len(t, status.Nodes, 3)
	})
	assert.EqualValues(t, 2, exitCount.Load())
	c.Kill(2)
	assert.Equal(t, "kept\n", c.requireExitCode(0, "get", "{tag}invoice"))
}
