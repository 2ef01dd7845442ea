//go:build netns && linux

package netns

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

func listShardDirectories(t *testing.T, d disk) []string {
	paths, err := filepath.Glob(filepath.Join(d.mountPath, "shards", "*"))
	require.NoError(t, err)
	return paths
}

// The full node's log and its flushes wait for space.
func TestScenarioDrainFreesADiskWithNoFreeSpace(t *testing.T) {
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
	_, err := c.AddNode()
	require.NoError(t, err)
	scenarios.WaitUntil(t, scenarios.Timeout, func() error {
		_, err := c.RunCommand(followers[1], "node", "drain", fmt.Sprint(c.Nodes()[full].ID))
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
