package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// The nodes on the side of a deposed leader still get its answers for a while.
func TestNoNodeConfirmsARetentionThatWasReplaced(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 7, newSmallConfig())
		oldLeader := c.getMetadataLeader()
		isInMinority := map[string]bool{}
		var majorityNode *testNode
		for _, node := range c.nodes {
			require.WithinDuration(t, time.Now(), node.agent.GetRetention().ConfirmedAt, 2*heartbeatInterval)
			if node == oldLeader || !isHostedOn(node.agent.getState().Metadata, node.getID()) {
				isInMinority[node.address] = true
			} else {
				majorityNode = node
			}
		}
		c.faults.setFaults(faults{isInMinority: isInMinority})
		partitionedAt := time.Now()
		c.waitUntil("the majority has changed the retention", func() bool {
			_, err := majorityNode.getAdmin().SetConfig(c.newContext(time.Second), &rootdiffv1.SetConfigRequest{RetentionMs: 99_000})
			return err == nil
		})
		time.Sleep(10 * time.Second)
		for _, node := range c.nodes {
			policy := node.agent.GetRetention()
			require.Equal(t, isInMinority[node.address], policy.Period != 99*time.Second)
			require.Equal(t, isInMinority[node.address], !policy.ConfirmedAt.After(partitionedAt), node.address)
		}
		c.faults.setFaults(faults{})
		time.Sleep(10 * time.Second)
		for _, node := range c.nodes {
			require.WithinDuration(t, time.Now(), node.agent.GetRetention().ConfirmedAt, 2*heartbeatInterval)
		}
	})
}
