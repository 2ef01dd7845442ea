//go:build cluster

package scenarios

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// Without the checkpoint, every later restart would replay the whole burst.
func TestEveryReplicaCheckpointsABurstAfterItsEnd(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1})
	ctx := c.newContext()
	// Long keys make the dirty nodes exceed the 8 MiB of a periodic checkpoint with few writes.
	for index := range 40_000 {
		key := fmt.Appendf(nil, "%d%0400d", index, index)
		require.NoError(t, c.Client.PutAsync(ctx, key, []byte("value"), func(_ client.WriteResult, err error) { assert.NoError(t, err) }))
	}
	require.NoError(t, c.Client.Flush(ctx))
	for index := range c.Nodes() {
		c.WaitForMetric(index, "rootdiff_history_checkpoints_total", 1)
	}
}
