//go:build netns && linux

package netns

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/planted"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

func listShardDirectories(t *testing.T, d disk) []string {
	paths, err := filepath.Glob(filepath.Join(d.mountPath, "shards", "*"))
	require.NoError(t, err)
	return paths
}

func TestScenarioDrainFreesADiskWithNoFreeSpace(t *testing.T) {
	t.Parallel()
	c, disks := startOnDisks(t, localcluster.Config{ShardCount: 1})
	_, followers := c.FindRoles(0)
	full := followers[0]
	c.PutKeys("parcel/", 1, 1<<20)
	c.VerifyReplicas()
	disks[full].fill(t, 0)
	// The log has room for this entry. Its expiry starts the first flush, which has none for the earlier value.
	c.PutKeys("parcel/", 1, 8)
	shortenRetention(t, c, followers[1])
	scenarios.WaitUntil(t, scenarios.Timeout, func() error {
		if logTail := c.Nodes()[full].ReadLogTail(); !strings.Contains(logTail, "the disk is full") {
			return errors.New("no write waits for space")
		}
		return nil
	})
	verifyDrainFreesDisk(t, c, disks, full, followers[1])
}

func TestScenarioDrainFreesADiskWhoseLogWaitsForSpace(t *testing.T) {
	t.Parallel()
	c, disks := startOnDisks(t, localcluster.Config{ShardCount: 1})
	_, followers := c.FindRoles(0)
	full := followers[0]
	for range 6 {
		c.PutKeys("parcel/", 128, 64<<10)
	}
	c.VerifyReplicas()
	disks[full].fill(t, 0)
	for range 4 {
		c.PutKeys("parcel/", 128, 64<<10)
	}
	verifyDrainFreesDisk(t, c, disks, full, followers[1])
}

func verifyDrainFreesDisk(t *testing.T, c *scenarios.Cluster, disks []disk, full, healthy int) {
	_, err := c.AddNode()
	require.NoError(t, err)
	scenarios.WaitUntil(t, scenarios.Timeout, func() error {
		_, err := c.RunCommand(healthy, "node", "drain", fmt.Sprint(c.Nodes()[full].ID))
		return err
	})
	scenarios.WaitUntil(t, scenarios.Timeout, func() error {
		if paths := listShardDirectories(t, disks[full]); len(paths) > 0 {
			return fmt.Errorf("the full node still has %v", paths)
		}
		return nil
	})
	c.VerifyReplicas(c.ListOtherNodes(full)...)
}

// Until the move has ended, the quorum is that of the source, and not that of the node on which the shard is placed.
func TestScenarioMoveOffAFullDiskRefusesWritesUntilItEnds(t *testing.T) {
	t.Parallel()
	c, disks := startOnDisks(t, localcluster.Config{NodeCount: 3, ShardCount: 1, ReplicaCount: 1})
	c.PutKeys("parcel/", 100, 64)
	source := slices.IndexFunc(disks, func(d disk) bool { return len(listShardDirectories(t, d)) > 0 })
	// The log may still create a file of 16 MiB.
	disks[source].fill(t, diskBytes/24)
	scenarios.WaitUntil(t, scenarios.Timeout, func() error {
		if _, err := c.Client.Delete(t.Context(), []byte("absent")); !errors.Is(err, client.ErrDiskFull) {
			return fmt.Errorf("expected disk_full, actual %w", err)
		}
		return nil
	})
	output, err := c.RunCommand(source, "node", "drain", fmt.Sprint(c.Nodes()[source].ID))
	require.NoError(t, err, output)
	scenarios.WaitUntil(t, scenarios.Timeout, func() error {
		_, err := c.Client.Delete(t.Context(), []byte("parcel/0000000"))
		return err
	})
	root, err := c.ReadReplicaRoot(source, 0)
	require.Error(t, err, "the full node has stored the write, at %s", root.Position)
}

// The node's old files are linked as retired stores, so deleting the moved ones frees nothing by itself.
func TestScenarioNodeThatLostItsLogRebuildsWithoutSpaceForASecondCopy(t *testing.T) {
	t.Parallel()
	c, disks := startOnDisks(t, localcluster.Config{ShardCount: 1})
	for round := range 12 {
		c.PutKeys(fmt.Sprint("parcel/", round, "/"), 128, 64<<10)
	}
	c.VerifyReplicas()
	// The stops flush, and the peers' logs then no longer reach a new replica.
	for index := range c.Nodes() {
		require.NoError(t, c.Terminate(index))
		c.StartNodes(index)
		c.WaitUntilHealthy()
	}
	require.NoError(t, c.Terminate(0))
	require.NoError(t, os.RemoveAll(filepath.Join(disks[0].mountPath, "log")))
	disks[0].fill(t, diskBytes/16)
	c.StartNodes(0)
	scenarios.WaitUntil(t, scenarios.Timeout, func() error {
		// The node creates its new log after it has linked the moved files.
		_, err := os.Stat(filepath.Join(disks[0].mountPath, "log", "LOCK"))
		paths, _ := filepath.Glob(filepath.Join(disks[0].mountPath, "damaged-*", "cluster"))
		if err != nil || len(paths) != 1 {
			return errors.Join(err, errors.New("the node has not moved its files"))
		}
		return os.RemoveAll(filepath.Dir(paths[0]))
	})
	c.VerifyReplicas()
}

func TestScenarioNodeThatLostItsLogWaitsForSpaceToMoveItsFiles(t *testing.T) {
	t.Parallel()
	c, disks := startOnDisks(t, localcluster.Config{ShardCount: 1})
	c.PutKeys("parcel/", 50, 64)
	require.NoError(t, c.Terminate(0))
	// A zeroed file header is damage.
	require.NoError(t, os.WriteFile(filepath.Join(disks[0].mountPath, "log", "0000000000000001.log"), make([]byte, 4096), 0o600))
	runCommand(t, "sync", "-f", disks[0].mountPath)
	disks[0].fill(t, 0)
	c.StartNodes(0)
	scenarios.WaitUntil(t, scenarios.Timeout, func() error {
		require.NoError(t, c.Err())
		if logTail := c.Nodes()[0].ReadLogTail(); !strings.Contains(logTail, "the disk is full") {
			return errors.New("the node does not wait for space")
		}
		return nil
	})
	disks[0].free(t)
	c.VerifyReplicas()
}

// The missed change sets have twice the free space, and the current state a twentieth or a quarter. With several shards,
// the change sets of any one would fit, and beyond 16 some snapshots end before others begin.
func TestScenarioReturningReplicaWithoutSpaceForItsMissedChangesFetchesTheState(t *testing.T) {
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "rootdiff")
	require.NoError(t, planted.Build(binary, []string{failpoint.SmallLimits}))
	for _, test := range []struct{ shardCount, prefixCount int }{{1, 1}, {16, 6}, {32, 6}} {
		t.Run(fmt.Sprint(test.shardCount, "_shards"), func(t *testing.T) {
			t.Parallel()
			verifyReturnWithoutSpace(t, localcluster.Config{ShardCount: test.shardCount, Binary: binary}, test.prefixCount)
		})
	}
}

// verifyReturnWithoutSpace overwrites the keys of one of prefixCount prefixes in each round.
func verifyReturnWithoutSpace(t *testing.T, config localcluster.Config, prefixCount int) {
	const freeBytes, roundBytes, keyCount = 48 << 20, 2 << 20, 500
	c, disks := startOnDisks(t, config)
	writeRounds := func(roundCount int) {
		for round := range roundCount {
			c.PutKeys(fmt.Sprint("parcel/", round%prefixCount, "/"), keyCount, roundBytes/keyCount)
		}
	}
	writeRounds(prefixCount)
	c.VerifyReplicas()
	leader, followers := c.FindRoles(0)
	returning := followers[0]
	require.NoError(t, c.Terminate(returning))
	writeRounds(2 * freeBytes / roundBytes)
	waitForLogTruncation(t, c, leader, 3*roundBytes*prefixCount)
	disks[returning].fill(t, freeBytes)
	c.StartNodes(returning)
	c.WaitForMetric(returning, "rootdiff_snapshots_received_total", 1)
	c.VerifyReplicas()
	// The snapshots must have left space for further writes.
	writeRounds(prefixCount)
	c.VerifyReplicas()
	disks[returning].free(t)
	c.WaitUntilHealthy()
}

// terminateReplica stops a node of a cluster with one shard, and returns the index of a log entry that it lacks.
func terminateReplica(t *testing.T, c *scenarios.Cluster, index int) (missedIndex uint64) {
	require.NoError(t, c.Terminate(index))
	c.PutKeys("clock/", 1, 8)
	return c.ListRoots()[0].Position.Generation
}

// waitForTruncatedEntry returns once the entry at entryIndex of a cluster's only shard has left the leader's log.
func waitForTruncatedEntry(t *testing.T, c *scenarios.Cluster, leader int, entryIndex uint64) {
	scenarios.WaitUntil(t, scenarios.Timeout, func() error {
		c.PutKeys("clock/", 1, 8)
		if count := c.ReadMetric(leader, "rootdiff_log_truncated_entries_total"); count < float64(entryIndex) {
			return fmt.Errorf("the leader has truncated %.0f entries, expected %d", count, entryIndex)
		}
		return nil
	})
}

func waitForLogTruncation(t *testing.T, c *scenarios.Cluster, leader, maxLogBytes int) {
	scenarios.WaitUntil(t, scenarios.Timeout, func() error {
		c.PutKeys("clock/", 1, 8)
		if logBytes := c.ReadMetric(leader, "rootdiff_log_bytes"); logBytes > float64(maxLogBytes) {
			return fmt.Errorf("the leader's log still has %.0f bytes", logBytes)
		}
		return nil
	})
}

// The missed inserts exceed the old state, and their replay ends below the reserve. The new state exceeds the free space.
func TestScenarioReturningReplicaFinishesAReplayThatIsSmallerThanTheState(t *testing.T) {
	t.Parallel()
	const oldBytes, missedBytes, freeBytes, roundBytes, keyCount = 32 << 20, 48 << 20, 72 << 20, 2 << 20, 128
	binary := filepath.Join(t.TempDir(), "rootdiff")
	require.NoError(t, planted.Build(binary, []string{failpoint.SmallLimits}))
	c, disks := startOnDisks(t, localcluster.Config{ShardCount: 1, Binary: binary})
	insertBytes := func(prefix string, byteCount int) {
		for round := range byteCount / roundBytes {
			c.PutKeys(fmt.Sprint(prefix, round, "/"), keyCount, roundBytes/keyCount)
		}
	}
	insertBytes("old/", oldBytes)
	c.VerifyReplicas()
	leader, followers := c.FindRoles(0)
	returning := followers[0]
	firstMissedIndex := terminateReplica(t, c, returning)
	insertBytes("new/", missedBytes)
	waitForTruncatedEntry(t, c, leader, firstMissedIndex)
	disks[returning].fill(t, freeBytes)
	c.StartNodes(returning)
	t.Cleanup(func() { disks[returning].free(t) })
	c.WaitForMetric(returning, "rootdiff_snapshots_received_total", 1)
	c.VerifyReplicas()
	c.WaitUntilHealthy()
}

// The repair can copy more than the free space between two periodic measurements of the disk.
func TestScenarioRepairWithoutSpaceForTheHistoryLeavesTheReserveFree(t *testing.T) {
	t.Parallel()
	const volumeBytes, freeBytes, historyBytes, roundBytes, keyCount = 400 << 20, 56 << 20, 96 << 20, 2 << 20, 128
	binary := filepath.Join(t.TempDir(), "rootdiff")
	require.NoError(t, planted.Build(binary, []string{failpoint.SmallLimits}))
	c, disks := startOnSizedDisks(t, localcluster.Config{ShardCount: 1, Binary: binary}, volumeBytes)
	c.PutKeys("parcel/", keyCount, roundBytes/keyCount)
	c.VerifyReplicas()
	leader, followers := c.FindRoles(0)
	returning := followers[0]
	firstMissedIndex := terminateReplica(t, c, returning)
	for range historyBytes / roundBytes {
		c.PutKeys("parcel/", keyCount, roundBytes/keyCount)
	}
	waitForTruncatedEntry(t, c, leader, firstMissedIndex)
	disks[returning].fill(t, freeBytes)
	c.StartNodes(returning)
	c.WaitForMetric(returning, "rootdiff_snapshots_received_total", 1)
	c.VerifyReplicas()
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		var usage unix.Statfs_t
		require.NoError(t, unix.Statfs(disks[returning].mountPath, &usage))
		require.Greater(t, usage.Bavail, usage.Blocks/20, "the free blocks are below the reserve")
	}
	disks[returning].free(t)
	c.WaitUntilHealthy()
}

// The missed inserts exceed the free space. Each shard's new state is smaller than its old files, which are mostly history.
func TestScenarioReturningNodeReplacesItsHistoryWithMissedInserts(t *testing.T) {
	t.Parallel()
	const historyBytes, missedBytes, freeBytes, roundBytes, keyCount = 72 << 20, 56 << 20, 48 << 20, 2 << 20, 500
	binary := filepath.Join(t.TempDir(), "rootdiff")
	require.NoError(t, planted.Build(binary, []string{failpoint.SmallLimits}))
	c, disks := startOnSizedDisks(t, localcluster.Config{ShardCount: 64, Binary: binary}, 640<<20)
	for range historyBytes / roundBytes {
		c.PutKeys("old/", keyCount, roundBytes/keyCount)
	}
	c.VerifyReplicas()
	leader, followers := c.FindRoles(0)
	returning := followers[0]
	// A log that is released after the return would add to freeBytes.
	waitForLogTruncation(t, c, returning, 3*roundBytes)
	require.NoError(t, c.Terminate(returning))
	for round := range missedBytes / roundBytes {
		c.PutKeys(fmt.Sprint("new/", round, "/"), keyCount, roundBytes/keyCount)
	}
	waitForLogTruncation(t, c, leader, 3*roundBytes)
	disks[returning].fill(t, freeBytes)
	c.StartNodes(returning)
	t.Cleanup(func() { disks[returning].free(t) })
	c.WaitForMetric(returning, "rootdiff_snapshots_received_total", 1)
	c.VerifyReplicas()
}
