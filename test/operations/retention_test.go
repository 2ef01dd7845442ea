//go:build cluster

package operations

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// writeEveryShard changes each shard and returns the new roots.
func (c *cluster) writeEveryShard(store *client.Client) []client.ShardRoot {
	isWritten := map[uint32]bool{}
	for index := 0; len(isWritten) < c.ShardCount(); index++ {
		key := fmt.Append(nil, "parcel/", index)
		shard, err := store.Locate(c.newContext(), key)
		require.NoError(c.t, err)
		if !isWritten[shard] {
			_, err = store.Put(c.newContext(), key, fmt.Append(nil, time.Now().UnixNano()))
			require.NoError(c.t, err)
			isWritten[shard] = true
		}
	}
	roots, err := store.ListShards(c.newContext())
	require.NoError(c.t, err)
	return roots
}

func (c *cluster) readDiff(store *client.Client, from client.ShardRoot) error {
	return store.Diff(c.newContext(), client.DiffOptions{Shard: from.Shard, From: from.Cursor}, func(client.Page) error { return nil })
}

func TestLeaderThatMissedARetentionIncreaseExpiresNothing(t *testing.T) {
	const initialRetention = 2 * time.Second
	c := startCluster(t, localcluster.Config{NodeCount: 7, ShardCount: 32, Retention: initialRetention, Proxies: true})
	var status struct {
		Metadata struct {
			NodeIDs []uint32 `json:"node_ids"`
		}
	}
	c.decodeOutput(t, &status, "status")
	var voterIndexes, otherIndexes []int
	for index, node := range c.Nodes() {
		if slices.Contains(status.Metadata.NodeIDs, node.ID) {
			voterIndexes = append(voterIndexes, index)
		} else {
			otherIndexes = append(otherIndexes, index)
		}
	}
	require.Len(t, otherIndexes, 2)
	c.Network.Partition(voterIndexes, otherIndexes)
	output, err := exec.CommandContext(c.newContext(), clustertest.GetBinary(t), "cluster", "set", "--retention", "24h", "--endpoints", c.Endpoints()[voterIndexes[0]]).CombinedOutput()
	require.NoError(t, err, string(output))

	store := c.newClient()
	roots := c.writeEveryShard(store)
	require.True(t, slices.ContainsFunc(roots, func(root client.ShardRoot) bool {
		return slices.Contains(otherIndexes, c.FindNodeIndex(root.Leader))
	}), "no shard has its quorum on nodes %v", otherIndexes)
	for deadline := time.Now().Add(4 * initialRetention); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		c.writeEveryShard(store)
	}
	for _, root := range roots {
		assert.NoError(t, c.readDiff(store, root), "shard %d, led by node %d", root.Shard, root.Leader)
	}
}
