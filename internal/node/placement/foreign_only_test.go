package placement

import (
	"errors"
	"testing"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func expectStartOfForeignMember(t *testing.T, bugID string, node *testNode) {
	time.Sleep(10 * time.Second)
	var violation error
	if node.host.Load() != nil {
		violation = errors.New("the node runs as a member of the other cluster")
	}
	knownbug.ExpectFailure(t, bugID, violation)
}

func TestEmptyNodeThatReachesOnlyAnotherClusterWaits(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		for _, node := range c.nodes {
			node.stop()
		}
		c.startForeignNode(c.nodes[0].address)
		expectStartOfForeignMember(t, "field-6", c.addNode())
	})
}

func TestForeignDirectoryWithTheSameAddressWaitsForTheNetwork(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		foreign := c.startForeignNode("node3")
		foreign.stop()
		node := c.newNode()
		node.fs = foreign.fs
		c.faults.setFaults(faults{isInMinority: map[string]bool{node.address: true}})
		expectStartOfForeignMember(t, "field-10", node.start())
	})
}
