//go:build cluster

package scenarios

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

const historyRoundCount = 4

// readRoundValues returns the values with the given indexes in each round.
func readRoundValues(c *Cluster, roundCount int, indexes ...int) (values [][]byte) {
	for round := range roundCount {
		for _, index := range indexes {
			record, err := c.Client.Get(c.newContext(), fmt.Appendf(nil, "parcel/%d/%07d", round, index))
			require.NoError(c.t, err)
			values = append(values, record.Value)
		}
	}
	return values
}

// writeFlushedHistory writes enough to shard 0 for several flushes, and returns the root after each round.
func writeFlushedHistory(c *Cluster) (roots []wire.Root) {
	for round := range historyRoundCount {
		c.PutKeys(fmt.Sprintf("parcel/%d/", round), 200, 64<<10)
		roots = append(roots, *convertRoot(c.ListRoots()[0]))
	}
	c.VerifyReplicas()
	waitForMerges(c)
	return roots
}

func listShardFiles(c *Cluster, index int) []string {
	paths, err := filepath.Glob(filepath.Join(c.Nodes()[index].DataDirectory, "shards", "0000", "*.*"))
	require.NoError(c.t, err)
	return paths
}

// waitForMerges waits until no file of shard 0 is being written, and none has changed for two maintenance intervals.
func waitForMerges(c *Cluster) {
	var previous []string
	changedAt := time.Now()
	WaitUntil(c.t, Timeout, func() error {
		paths := slices.Concat(listShardFiles(c, 0), listShardFiles(c, 1), listShardFiles(c, 2))
		if !slices.Equal(paths, previous) || slices.ContainsFunc(paths, func(path string) bool { return filepath.Ext(path) == ".tmp" }) {
			previous, changedAt = paths, time.Now()
		}
		if time.Since(changedAt) < 2*time.Second {
			return fmt.Errorf("the files are still changing: %v", paths)
		}
		return nil
	})
}

// damageValues flips a bit in every copy that a node's files have of values. Random values are stored raw.
func damageValues(c *Cluster, index int, values [][]byte) {
	damageFileValues(c, listShardFiles(c, index), values)
}

func damageFileValues(c *Cluster, paths []string, values [][]byte) {
	damagedCount := 0
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(c.t, err)
		for _, value := range values {
			// A block may end within one of the two parts.
			if offset := max(bytes.Index(data, value[1000:1016]), bytes.Index(data, value[1016:1032])); offset >= 0 {
				flipBit(c.t, path, int64(offset))
				damagedCount++
			}
		}
	}
	require.Positive(c.t, damagedCount)
}

// flipBit changes one bit of a file in place.
func flipBit(t *testing.T, path string, offset int64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	data := make([]byte, 1)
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
			first, second := readRoundValues(c, historyRoundCount, 10, 110), readRoundValues(c, historyRoundCount, 20, 120)
			if isRestarted {
				c.Kill(0)
				c.Kill(1)
			}
			damageValues(c, 0, first)
			damageValues(c, 1, second)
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
	damageValues(c, damaged, readRoundValues(c, 1, 10))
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
	damageValues(c, leader, readRoundValues(c, 1, 10))
	eraseNode(c, followers[0])
	c.VerifyHistory(followers[0], 0, roots)
}

func TestScrubReleasesTheDamagedLogFileOfAReplicatedNode(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1, ExtraArguments: []string{"--scrub-period", "2s"}})
	c.PutKeys("parcel/", 100, 1024)
	c.VerifyReplicas()
	path := filepath.Join(c.Nodes()[1].DataDirectory, "log", "0000000000000001.log")
	flipBit(t, path, 200)
	WaitUntil(t, Timeout, func() error {
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%s still exists", path)
		}
		return nil
	})
	c.PutKeys("later/", 100, 64)
	c.VerifyReplicas()
}

func TestScrubFindsDamageInTheLogOfARunningNode(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1, ExtraArguments: []string{"--scrub-period", "2s"}})
	c.PutKeys("parcel/0/", 20, 4096)
	c.VerifyReplicas()
	// After a restart the entries are not in memory, so the damaged one has no copy on the node.
	c.Kill(1)
	c.StartNodes(1)
	c.VerifyReplicas()
	directory := c.Nodes()[1].DataDirectory
	damageFileValues(c, []string{filepath.Join(directory, "log", "0000000000000001.log")}, readRoundValues(c, 1, 10))
	WaitUntil(t, Timeout, func() error {
		if paths, _ := filepath.Glob(filepath.Join(directory, "damaged-*")); len(paths) != 1 {
			return fmt.Errorf("expected one directory of moved files, actual %v", paths)
		}
		return nil
	})
	c.PutKeys("later/", 100, 64)
	c.VerifyReplicas()
}
