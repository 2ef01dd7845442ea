package doorbell

import (
	"testing"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestRelayGetsNoRootFromAnotherClusterAtTheLeadersAddress(t *testing.T) {
	runCluster(t, 4, 1, func(_ *testing.T, c *testCluster) {
		foreignNode, foreignTopology := c.nodes[0], c.topology.CloneVT()
		c.topology.ClusterId, foreignTopology.ClusterId = []byte{1}, []byte{2}
		foreignNode.relay.config.GetTopology = func() *rootdiffv1.Topology { return foreignTopology }
		foreignNode.slots.Publish(0, makeRoot(0, 500), 0)

		subscriber := c.subscribe(4)
		subscriber.requireGenerations(time.Second, map[uint32]uint64{0: 1})
		c.publish(0, 2, 0)
		subscriber.requireGenerations(time.Second, map[uint32]uint64{0: 2})
	})
}
