package security

import (
	"context"
	"fmt"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// The light token writes through a gateway, so the shard's leader learns of it from the metadata leader.
func TestBulkTokenTakesTurnsBesideALightOneAndLosesNoWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	heavy, light := c.nodes[0].newClient(t, c.createToken(t, "backfill", "read,write")), c.createToken(t, "scanners", "write")
	var gateway *node
	roots, err := heavy.ListShards(newContext(t))
	require.NoError(t, err)
	waitUntil(t, func(collect *assert.CollectT) {
		topology, err := heavy.GetTopology(newContext(t))
		require.NoError(collect, err)
		for _, member := range topology.Nodes {
			for _, n := range c.nodes {
				if member.Id != roots[0].Leader && member.HttpAddress == n.HTTPAddress {
					gateway = n
				}
			}
		}
		require.NotNil(collect, gateway)
	})
	ctx, stopLight := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopLight()
	writers.Go(func() {
		for wait.Sleep(ctx, 4*pollInterval) {
			assert.NoError(t, gateway.callHTTP(t, light, "PUT", "/v1/kv/light", ""))
		}
	})
	var sentCount, changedCount atomic.Int64
	waitUntil(t, func(collect *assert.CollectT) {
		for range 4 {
			require.NoError(collect, heavy.PutAsync(ctx, fmt.Append(nil, "bulk/", sentCount.Add(1)), make([]byte, 200<<10), func(result client.WriteResult, err error) {
				if assert.NoError(t, err) && result.Changed {
					changedCount.Add(1)
				}
			}))
		}
		require.NoError(collect, heavy.Flush(ctx))
		var metrics string
		for _, n := range c.nodes {
			metrics += n.fetchBody(t, c.admin, "/metrics")
		}
		require.True(collect, regexp.MustCompile(`(?m)^rootdiff_bulk_write_turns_total [1-9]`).MatchString(metrics))
	})
	require.Equal(t, sentCount.Load(), changedCount.Load())
}
