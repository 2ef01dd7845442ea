//go:build simulation

package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
)

// The founder starts as the only metadata voter. Once the status is healthy, the cluster must survive the loss of its disk.
func TestNewHealthyClusterSurvivesTheLossOfItsFounder(t *testing.T) {
	RunTest(t, Options{SeedCount: 4}, func(t *testing.T) {
		cluster := StartCluster(t, Config{})
		status := cluster.WaitUntilHealthy()
		founder := slices.IndexFunc(cluster.ListNodes(), func(node check.Node) bool { return node.GRPCAddress == status.Nodes[0].GrpcAddress })
		cluster.Kill(founder)
		require.NoError(t, cluster.GetDisk(founder).Erase())
		require.NoError(t, cluster.Restart(founder))
		cluster.WaitUntilHealthy()
	})
}
