//go:build cluster

package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// Two nodes of six are cut off from the other four, and the clients reach all. Each side has the quorum of some
// shards, so no single relay has every doorbell.
func TestScenarioClientsReachBothSidesOfAPartition(t *testing.T) {
	c := startParallel(t, localcluster.Config{NodeCount: 6, ShardCount: 24, RepairGrace: time.Hour, Proxies: true})
	subscribers := startSubscribers(c)
	topology, err := c.Client.GetTopology(t.Context())
	require.NoError(t, err)
	replicaIDs := topology.Shards[0].NodeIds
	minority, majority := []int{c.FindNodeIndex(replicaIDs[0]), c.FindNodeIndex(replicaIDs[1])}, []int(nil)
	for index := range c.Nodes() {
		if index != minority[0] && index != minority[1] {
			majority = append(majority, index)
		}
	}
	c.Network.Partition(minority, majority)
	c.WriteEveryShard()
	for _, subscriber := range subscribers {
		subscriber.WaitForModel()
		WaitUntil(t, Timeout, func() error {
			for shard := range uint32(c.ShardCount()) {
				if subscriber.IsStale(shard) {
					return fmt.Errorf("shard %d is stale", shard)
				}
			}
			return nil
		})
	}
	for range 3 {
		c.WriteEveryShard()
		verifyConvergence(subscribers, time.Now())
	}
}
