//go:build cluster

package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// writeFlushedHistory gives shard 0 several large files on each node, and returns a root from each.
func writeFlushedHistory(c *Cluster) (roots []wire.Root) {
	for round := 0; len(roots) < 4 || len(listLargeFiles(c, 0)) < 3 || len(listLargeFiles(c, 1)) < 3 || len(listLargeFiles(c, 2)) < 3; round++ {
		c.PutKeys(fmt.Sprintf("parcel/%d/", round), 200, 64<<10)
		current := c.ListRoots()[0]
		roots = append(roots, wire.Root{Position: current.Position, Hash: current.Root})
	}
	return roots
}

// listLargeFiles returns the files of shard 0 on a node that hold values, oldest first.
func listLargeFiles(c *Cluster, index int) (paths []string) {
	candidates, err := filepath.Glob(filepath.Join(c.Nodes()[index].DataDirectory, "shards", "0000", "*"))
	require.NoError(c.t, err)
	for _, path := range candidates {
		if info, err := os.Stat(path); err == nil && info.Size() > 32<<10 && !strings.HasSuffix(path, ".tmp") {
			paths = append(paths, path)
		}
	}
	return paths
}

// flipBit changes one bit of a file in place, at a fraction of its size.
func flipBit(t *testing.T, path string, fraction float64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	data, offset := make([]byte, 1), int64(float64(info.Size())*fraction)
	_, err = file.ReadAt(data, offset)
	require.NoError(t, err)
	data[0] ^= 1
	_, err = file.WriteAt(data, offset)
	require.NoError(t, err)
}

func verifyAllHistory(c *Cluster, roots []wire.Root) {
	c.PutKeys("later/", 100, 64)
	c.WaitUntilHealthy()
	c.VerifyReplicas()
	for index := range c.Nodes() {
		c.VerifyHistory(index, 0, roots)
	}
}

func TestTwoDamagedReplicasAndAnEmptyOneHeal(t *testing.T) {
	t.Parallel()
	// A restart replays the files after the last checkpoint, so damage there keeps both replicas from opening.
	for name, isRestarted := range map[string]bool{"while_running": false, "while_stopped": true} {
		t.Run(name, func(t *testing.T) {
			c := startParallel(t, localcluster.Config{ShardCount: 1})
			roots := writeFlushedHistory(c)
			if isRestarted {
				c.Kill(0)
				c.Kill(1)
			}
			first, second := listLargeFiles(c, 0), listLargeFiles(c, 1)
			flipBit(t, first[0], 0.1)
			flipBit(t, second[len(second)-1], 0.5)
			eraseNode(c, 2)
			if isRestarted {
				c.StartNodes(0, 1)
			}
			c.WaitForDiff(2, 0, nil, &roots[len(roots)-1], nil)
			verifyAllHistory(c, roots)
		})
	}
}

func TestScrubReportsDamageUntilItIsRepaired(t *testing.T) {
	// At this rate the repair takes several seconds.
	c := startParallel(t, localcluster.Config{ShardCount: 1, ExtraArguments: []string{"--scrub-period", "2s", "--repair-rate", "10MiB"}})
	roots := writeFlushedHistory(c)
	damaged, others := c.FindRoles(0)
	flipBit(t, listLargeFiles(c, damaged)[0], 0.1)
	c.WaitForMetric(damaged, "rootdiff_incomplete_replicas", 1)
	output, err := c.RunCommand(damaged, "status", "--check")
	require.Error(t, err, output)
	assert.Contains(t, output, "repairing a damaged file")
	// The reason is another while the damaged leader hands over.
	WaitUntil(t, Timeout, func() error {
		output, err := c.RunCommand(damaged, "node", "safe-to-stop", fmt.Sprint(c.Nodes()[others[0]].ID))
		require.Error(t, err, output)
		if !strings.Contains(output, "incomplete history") {
			return fmt.Errorf("expected the damage as the reason, actual %q", output)
		}
		return nil
	})
	c.PutKeys("meanwhile/", 100, 64)
	c.WaitForDiff(damaged, 0, &roots[len(roots)-1], &roots[len(roots)-1], c.WaitForDiff(others[0], 0, nil, &roots[len(roots)-1], nil))

	c.WaitForMetric(damaged, "rootdiff_repaired_replicas_total", 1)
	verifyAllHistory(c, roots)
	assert.EqualValues(t, 1, c.ReadMetric(damaged, "rootdiff_damaged_stores_total"))
	assert.Zero(t, c.ReadMetric(damaged, "rootdiff_snapshots_received_total"))
	assert.Less(t, c.ReadMetric(damaged, "rootdiff_history_received_bytes_total"), float64(4<<20), "only the damaged part should travel")
}

func TestDamagedLeaderDoesNotBlockARebuild(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1})
	roots := writeFlushedHistory(c)
	leader, followers := c.FindRoles(0)
	flipBit(t, listLargeFiles(c, leader)[0], 0.1)
	eraseNode(c, followers[0])
	c.VerifyHistory(followers[0], 0, roots)
}
