//go:build cluster

package scenarios

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// Two replicas have unread damage in the same value. The third can read it, but needs a rebuild.
func TestRebuildKeepsTheLastReadableCopyOfAValue(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1})
	roots := writeFlushedHistory(c)
	leader, followers := c.FindRoles(0)
	holder, values := followers[1], readRoundValues(c, 1, 10)
	require.NoError(t, c.Terminate(holder))
	listSegments := func() []string {
		return slices.DeleteFunc(listShardFiles(c, holder), func(path string) bool { return filepath.Ext(path) != ".segment" })
	}
	// The first segment has the value, so the gap must follow it. The history can be as few as two segments, and each stop adds one.
	for len(listSegments()) < 3 {
		c.StartNodes(holder)
		c.PutKeys("padding/", 1, 64)
		c.VerifyReplicas()
		require.NoError(t, c.Terminate(holder))
	}
	segments := listSegments()
	require.NoError(t, os.Remove(segments[len(segments)-2]))
	damageValues(c, leader, values)
	damageValues(c, followers[0], values)
	c.StartNodes(holder)
	c.WaitForDiff(holder, 0, nil, &roots[len(roots)-1], nil)
	verifyAllHistory(c, roots)
}
