//go:build cluster

package scenarios

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func getMembershipPath(c *Cluster, index int) string {
	return filepath.Join(c.Nodes()[index].DataDirectory, "cluster", "membership")
}

func waitForStoredIdentity(c *Cluster, index int) {
	WaitUntil(c.t, Timeout, func() error {
		require.NoError(c.t, c.Err())
		_, err := os.Stat(getMembershipPath(c, index))
		return err
	})
}

func killAndDeleteIdentity(c *Cluster, index int) {
	waitForStoredIdentity(c, index)
	c.Kill(index)
	paths, err := filepath.Glob(getMembershipPath(c, index) + "*")
	require.NoError(c.t, err)
	for _, path := range paths {
		require.NoError(c.t, os.Remove(path))
	}
}

// A kill before the identity is stored leaves a log without groups.
func TestInterruptedJoinOfAOneReplicaClusterIsRepeated(t *testing.T) {
	c := startParallel(t, localcluster.Config{NodeCount: 3, ShardCount: 1, ReplicaCount: 1})
	index, err := c.AddNode()
	require.NoError(t, err)
	killAndDeleteIdentity(c, index)
	c.StartNodes(index)
	waitForStoredIdentity(c, index)
	c.WaitUntilHealthy()
}

func TestSoleReplicaWithoutItsIdentityKeepsItsFiles(t *testing.T) {
	const index = 2
	c := startParallel(t, localcluster.Config{NodeCount: 3, ShardCount: 3, ReplicaCount: 1})
	c.WriteEveryShard()
	killAndDeleteIdentity(c, index)
	argv := c.Nodes()[index].Argv
	output, err := exec.CommandContext(c.newContext(), argv[0], argv[1:]...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "restore a backup")
	paths, err := filepath.Glob(filepath.Join(c.Nodes()[index].DataDirectory, "damaged-*"))
	require.NoError(t, err)
	require.Empty(t, paths)
}
