//go:build cluster

package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// Every replica closes at a lookup in its idempotency file. Transient damage is gone when the replica reads it again.
func TestShardRecoversAfterAllReplicasClose(t *testing.T) {
	t.Parallel()
	for _, isTransient := range []bool{false, true} {
		t.Run(fmt.Sprint("transient=", isTransient), func(t *testing.T) {
			const keyCount = 6000
			c, key := startParallel(t, localcluster.Config{ShardCount: 1}), []byte("counter")
			writeAll := func() {
				for index := range keyCount {
					require.NoError(t, c.Client.PutAsync(t.Context(), key, fmt.Append(nil, index), nil, client.WithIdempotencyKey(fmt.Sprint(index))))
				}
			}
			writeAll()
			require.NoError(t, c.Client.Flush(t.Context()))
			_, err := c.Client.Delete(t.Context(), key)
			require.NoError(t, err)
			roots := writeFlushedHistory(c)
			flipBits := func() {
				for index, node := range c.Nodes() {
					path := filepath.Join(node.DataDirectory, "shards", "0000", "idempotency", "0000000001.run")
					// The link outlives a rewrite of the file.
					linkPath := filepath.Join(node.DataDirectory, "damaged.run")
					_ = os.Link(path, linkPath)
					offset := int64(50_000)
					if !isTransient {
						offset *= int64(index)
					}
					flipBit(t, linkPath, offset)
				}
			}
			flipBits()
			writeAll()
			if isTransient {
				for index := range c.Nodes() {
					c.WaitForMetric(index, "rootdiff_damaged_replicas_total", 1)
				}
				flipBits()
			}
			require.NoError(t, c.Client.Flush(t.Context()))
			verifyAllHistory(c, roots)
		})
	}
}
