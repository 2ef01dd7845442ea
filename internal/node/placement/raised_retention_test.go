package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestNodeThatMissedAShortRetentionNarrowsTheMargin(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		leader, isolated := c.getMetadataLeader(), c.nodes[0]
		if isolated == leader {
			isolated = c.nodes[1]
		}
		time.Sleep(10 * time.Second)
		confirmedAt, earlier := time.Now(), isolated.agent.GetRetention()
		require.Greater(t, earlier.GetMargin(confirmedAt), wire.GetRetentionMargin(0))

		c.faults.setFaults(faults{isInMinority: map[string]bool{isolated.address: true}})
		for _, retention := range []time.Duration{5 * time.Second, earlier.Period} {
			_, err := leader.getAdmin().SetConfig(c.newContext(testTimeout), &rootdiffv1.SetConfigRequest{RetentionMs: uint64(retention.Milliseconds())})
			require.NoError(t, err)
		}
		c.faults.setFaults(faults{})
		time.Sleep(10 * time.Second)
		for _, node := range c.nodes {
			policy := node.agent.GetRetention()
			require.Equal(t, wire.GetRetentionMargin(0), policy.GetMargin(confirmedAt))
			require.Equal(t, earlier.GetMargin(confirmedAt), policy.GetMargin(time.Now()))
		}
	})
}
