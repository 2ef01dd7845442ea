//go:build netns && linux

package netns

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

func shortenRetention(t *testing.T, c *scenarios.Cluster, index int) {
	scenarios.WaitUntil(t, scenarios.Timeout, func() error {
		_, err := c.RunCommand(index, "cluster", "set", "--retention", "1s", "--force")
		return err
	})
}

// Another program fills the disks and never frees them. A shorter retention is the only remedy.
func TestScenarioShorterRetentionFreesDisksWithNoFreeSpace(t *testing.T) {
	t.Parallel()
	const volumeBytes, historyBytes, roundBytes, keyCount = 600 << 20, 192 << 20, 2 << 20, 128
	startWithHistory := func(t *testing.T) (c *scenarios.Cluster, disks []disk, writeRounds func(byteCount int)) {
		c, disks = startOnSizedDisks(t, localcluster.Config{ShardCount: 2}, volumeBytes)
		writeRounds = func(byteCount int) {
			for range byteCount / roundBytes {
				c.PutKeys("parcel/", keyCount, roundBytes/keyCount)
			}
		}
		writeRounds(historyBytes)
		for index := range disks {
			c.WaitForMetric(index, "rootdiff_disk_preallocated_bytes", roundBytes)
			c.WaitForMetric(index, "rootdiff_history_checkpoints_total", 2)
		}
		return c, disks, writeRounds
	}

	// The follower uses up what its log may have, and so cannot append the entries with the new horizon.
	t.Run("one_node_behind", func(t *testing.T) {
		t.Parallel()
		c, disks, writeRounds := startWithHistory(t)
		leader, followers := c.FindRoles(0)
		full := followers[0]
		disks[full].fill(t, 0)
		writeRounds(historyBytes / 2)
		scenarios.WaitUntil(t, scenarios.Timeout, func() error {
			if !strings.Contains(c.Nodes()[full].ReadLogTail(), "the disk is full") {
				return errors.New("no write waits for space")
			}
			return nil
		})
		shortenRetention(t, c, leader)
		c.WaitForMetric(full, "rootdiff_disk_free_bytes", historyBytes/4)
		c.VerifyReplicas()
		c.WaitUntilHealthy()
	})

	t.Run("all_nodes_under_load", func(t *testing.T) {
		t.Parallel()
		c, disks, _ := startWithHistory(t)
		for _, d := range disks {
			d.fill(t, 0)
		}
		uncertain := writeUntilRefused(t, c)
		time.Sleep(3 * time.Second)
		recordCount := 0
		for _, err := range c.Client.Scan(t.Context(), client.ScanOptions{Prefix: []byte("parcel/")}) {
			require.NoError(t, err, "a scan needs a publish point in the log")
			recordCount++
		}
		require.Equal(t, keyCount, recordCount)
		shortenRetention(t, c, 0)
		waitUntilWritable(t, c)
		recordOutcomes(t, c, uncertain)
		c.VerifyReplicas()
	})
}
