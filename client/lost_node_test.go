package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A lost node may still run, and a shard's last leader or fallback replica may still name it.
func TestNodeThatTheTopologyOmitsGetsNoRequest(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := startFakeCluster(t, 1).newClient(t, Config{})
		topology, err := client.GetTopology(t.Context())
		require.NoError(t, err)
		cluster, lostID := client.cluster.Load(), topology.Nodes[0].Id
		stream, failure := cluster.selectExchange(0, lostID, 0, readLane)
		require.Nil(t, failure)
		require.Equal(t, lostID, stream.node.id)

		topology.Version, topology.Nodes = topology.Version+1, topology.Nodes[1:]
		require.Nil(t, client.installTopology(topology))
		stream, failure = cluster.selectExchange(0, lostID, 0, readLane)
		require.Nil(t, failure)
		require.NotEqual(t, lostID, stream.node.id)
	})
}
