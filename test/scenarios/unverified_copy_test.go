//go:build cluster

package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// A value is intact only in the log of a replica that needs a rebuild.
func TestRebuildKeepsTheLastReadableCopyOfAnUnflushedValue(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1, Binary: buildSmallLimitsBinary(t)})
	roots := writeRounds(c, 2)
	leader, followers := c.FindRoles(0)
	holder := followers[1]
	// Each stop flushes, so the holder has several files, and only the next writes in its log.
	require.NoError(t, c.Terminate(holder))
	c.StartNodes(holder)
	roots = append(roots, writeRounds(c, 1)...)
	c.VerifyReplicas()
	require.NoError(t, c.Terminate(holder))
	c.StartNodes(holder)
	c.PutKeys("parcel/0/", 1, 256<<10)
	// The block in the middle of the value holds no other.
	values := [][]byte{readRoundValues(c, 1, 0)[0][128<<10:]}
	roots = append(roots, *convertRoot(c.ListRoots()[0]))
	c.VerifyReplicas()
	// The entries of this write tell the holder's log that the previous one is committed.
	c.PutKeys("parcel/0/", 1, 8)
	c.VerifyReplicas()
	c.Kill(holder)
	require.NoError(t, os.Remove(listShardFiles(c, holder)[0]))
	roots = append(roots, writeRounds(c, 6)...)
	waitForMerges(c)
	damageValues(c, leader, values)
	damageValues(c, followers[0], values)
	c.StartNodes(holder)
	verifyAllHistory(c, roots)
}

func hasShardDirectory(c *Cluster, index int, name string) bool {
	_, err := os.Stat(filepath.Join(c.Nodes()[index].DataDirectory, "shards", name))
	return err == nil
}

// A value is intact only in the files that a node has retired, as after a cancelled move.
func TestFormerMemberKeepsTheLastReadableCopyOfAValue(t *testing.T) {
	c := startParallel(t, localcluster.Config{NodeCount: 4, ShardCount: 1})
	c.PutKeys("parcel/0/", 20, 8<<10)
	values, root := readRoundValues(c, 1, 10), convertRoot(c.ListRoots()[0])
	c.PutKeys("parcel/0/", 20, 8)
	former := slices.IndexFunc([]int{0, 1, 2, 3}, func(index int) bool { return !hasShardDirectory(c, index, "0000") })
	members := c.ListOtherNodes(former)
	c.VerifyReplicas(members...)
	expected := c.WaitForDiff(members[0], 0, nil, root, nil)
	for index := range c.Nodes() {
		require.NoError(t, c.Terminate(index))
	}
	retiredPath := filepath.Join(c.Nodes()[former].DataDirectory, "shards", "0000.retired", "0")
	require.NoError(t, os.CopyFS(retiredPath, os.DirFS(filepath.Join(c.Nodes()[members[0]].DataDirectory, "shards", "0000"))))
	for _, index := range members {
		damageValues(c, index, values)
	}
	c.StartNodes(0, 1, 2, 3)
	WaitUntil(t, Timeout, func() error {
		if hasShardDirectory(c, former, "0000.retired") {
			return fmt.Errorf("%s still exists", retiredPath)
		}
		return nil
	})
	require.Equal(t, expected, c.WaitForDiff(members[0], 0, nil, root, nil))
}

// A value is intact only in the shard's files on a node that has lost its log.
func TestNodeThatLostItsLogKeepsTheLastReadableCopyOfAValue(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1})
	c.PutKeys("parcel/0/", 20, 8<<10)
	values, roots := readRoundValues(c, 1, 10), []wire.Root{*convertRoot(c.ListRoots()[0])}
	c.PutKeys("parcel/0/", 20, 8)
	c.VerifyReplicas()
	for index := range c.Nodes() {
		require.NoError(t, c.Terminate(index))
		c.StartNodes(index)
		c.WaitUntilHealthy()
	}
	require.NoError(t, c.Terminate(2))
	damageValues(c, 0, values)
	damageValues(c, 1, values)
	require.NoError(t, os.RemoveAll(filepath.Join(c.Nodes()[2].DataDirectory, "log")))
	c.StartNodes(2)
	c.WaitForDiff(2, 0, nil, &roots[0], nil)
	verifyAllHistory(c, roots)
}
