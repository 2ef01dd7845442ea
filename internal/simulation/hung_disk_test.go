//go:build simulation

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
)

func TestNodeWhoseDiskHangsIsReplacedAfterTheRepairGrace(t *testing.T) {
	RunTest(t, Options{SeedCount: 1}, func(t *testing.T) {
		const repairGrace, keyCount = 30 * time.Second, 40
		c := StartCluster(t, Config{NodeCount: 4, RepairGrace: repairGrace})
		store, round := c.NewClient(), 0
		writeKeys := func() {
			round++
			for index := range keyCount {
				_, err := store.Put(t.Context(), fmt.Append(nil, index), fmt.Append(nil, round))
				require.NoError(t, err)
			}
		}
		countReplicas := func(index int) (count int) {
			topology, err := store.GetTopology(t.Context())
			require.NoError(t, err)
			for _, placement := range topology.Shards {
				for _, id := range append(placement.NodeIds, placement.LeavingNodeIds...) {
					if topology.Nodes[id-1].GrpcAddress == c.getNode(index).GRPCAddress {
						count++
					}
				}
			}
			return count
		}
		writeKeys()
		initialCount := countReplicas(0)
		require.NoError(t, c.GetDisk(0).SetFault(check.FaultStalledSyncs, true))
		time.Sleep(repairGrace - 5*time.Second)
		require.Equal(t, initialCount, countReplicas(0))
		time.Sleep(repairGrace)
		require.Zero(t, countReplicas(0))

		c.Kill(1) // Every shard tolerates another failure again.
		writeKeys()
		require.NoError(t, c.Restart(1))
		require.NoError(t, c.GetDisk(0).SetFault(check.FaultStalledSyncs, false))
		c.WaitUntilHealthy()
	})
}
