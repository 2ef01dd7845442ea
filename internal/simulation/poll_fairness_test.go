//go:build simulation

package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestPollsOfChangingNodesStarveNoShard(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		const shardCount, busyShardCount, maxPollCount = 32, 28, 40
		cluster := startPollCluster(t, Config{ShardCount: shardCount})
		p := cluster.newPoller(new(rootdiffv1.FollowRequest))
		p.cursors = cluster.listCursors()
		// The backlog of the first shards fills more than maxPollCount responses.
		for shard := range uint32(busyShardCount) {
			for index, key := 0, cluster.findKey(shard); index < 20; index++ {
				cluster.writeValue(fmt.Sprint(key, index), strings.Repeat("v", 60_000))
			}
		}
		for shard := uint32(busyShardCount); shard < shardCount; shard++ {
			cluster.writeValue(cluster.findKey(shard), "value")
		}
		pollCount := 0
		for ; len(p.listWrongShards(cluster.listShards()[busyShardCount:])) > 0; pollCount++ {
			p.pollNode(pollCount%len(cluster.stores), time.Second)
		}
		t.Logf("the other shards needed %d polls", pollCount)
		require.LessOrEqual(t, pollCount, maxPollCount)
	})
}

// findKey returns a key prefix of shard.
func (c *pollCluster) findKey(shard uint32) string {
	for index := 0; ; index++ {
		key := fmt.Sprintf("{%d}", index)
		actual, err := c.store.Locate(c.t.Context(), []byte(key))
		require.NoError(c.t, err)
		if actual == shard {
			return key
		}
	}
}
