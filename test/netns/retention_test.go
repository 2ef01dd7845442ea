//go:build netns && linux

package netns

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

// overwriteUntilRefused overwrites keyCount keys in turn until a write gets disk_full, which must precede maxBytes. Each write has the client's timeout.
func overwriteUntilRefused(t *testing.T, c *scenarios.Cluster, keyCount, valueBytes, maxBytes int) {
	const batchKeys = 250
	for start, isRefused := 0, false; !isRefused; start += batchKeys {
		require.Less(t, start*valueBytes, maxBytes, "acknowledged bytes without a refusal")
		errs := make([]error, batchKeys)
		var writers sync.WaitGroup
		for index := range batchKeys {
			writers.Go(func() {
				key, value := fmt.Sprint("parcel/", (start+index)%keyCount), scenarios.NewValue(valueBytes)
				_, errs[index] = c.Client.Put(t.Context(), []byte(key), value)
				if errs[index] == nil {
					c.Model.Record(key, value)
				}
			})
		}
		writers.Wait()
		for _, err := range errs {
			if errors.Is(err, client.ErrDiskFull) {
				isRefused = true
			} else {
				require.NoError(t, err)
			}
		}
		// The nodes measure their disks once a second, and 512 MiB have a reserve of 25 MiB.
		time.Sleep(time.Duration(batchKeys*valueBytes) * time.Second / (20 << 20))
	}
}

// The history of overwrites fills the disks, and only a shorter retention frees them.
func TestScenarioShorterRetentionFreesAFullDisk(t *testing.T) {
	t.Parallel()
	const valueBytes, liveBytes = 4096, 80 << 20
	for _, test := range []struct{ shardCount, diskMiB int }{{2, 512}, {64, 512}, {64, 1024}} {
		t.Run(fmt.Sprintf("%d_shards_on_%d_MiB", test.shardCount, test.diskMiB), func(t *testing.T) {
			t.Parallel()
			c, _ := startOnSizedDisks(t, localcluster.Config{ShardCount: test.shardCount}, int64(test.diskMiB)<<20)
			overwriteUntilRefused(t, c, liveBytes/valueBytes, valueBytes, test.diskMiB<<20)
			output, err := c.RunCommand(0, "cluster", "set", "--retention", "1s", "--force")
			require.NoError(t, err, output)
			waitUntilWritable(t, c)
			for index := range c.Nodes() {
				scenarios.WaitUntil(t, scenarios.Timeout, func() error {
					if diskBytes := c.ReadMetric(index, "rootdiff_history_disk_bytes"); diskBytes > 2*liveBytes {
						return fmt.Errorf("node index %d: expected at most %d bytes of history, actual %.0f", index, 2*liveBytes, diskBytes)
					}
					return nil
				})
			}
			c.VerifyReplicas()
		})
	}
}
