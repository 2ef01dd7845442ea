package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/placement/planner"
)

func TestNewMetadataLeaderReportsNoLeaderlessShards(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, maxPolledNodes+4, &rootdiffv1.ClusterConfig{ShardCount: 12})
		former := c.getMetadataLeader()
		// Only the metadata group changes its leader below.
		require.NoError(t, former.agent.leader.Load().mutate(t.Context(), func(d *draft) error {
			voterIDs := d.Metadata.Placement.NodeIds
			former.host.Load().SetDesiredNodes(d.Metadata.Group, d.Version, slices.Concat(voterIDs[1:], voterIDs[:1]))
			return nil
		}))
		successor := former
		for deadline := time.Now().Add(time.Minute); successor == former; time.Sleep(time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the metadata leader did not change")
			for _, node := range c.nodes {
				if node != former && node.agent.leader.Load() != nil {
					successor = node
				}
			}
		}
		require.Zero(t, successor.agent.Stats().LeaderlessShardCount)
		require.Zero(t, c.getStatus().LeaderlessShardCount)
		time.Sleep(livenessTimeout)
		require.Equal(t, len(c.nodes), c.getMetadataLeader().agent.Stats().LiveNodeCount)
	})
}

func TestNodeWithThreeSilentForwardersIsNotDown(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startLargeCluster(t)
		l := c.getMetadataLeader().agent.leader.Load()
		state, id := l.agent.getState(), uint32(blockNodeCount)
		for len(listForwarders(state, id)) < forwarderCount {
			id--
		}
		time.Sleep(2 * faultDuration)
		c.faults.setFaults(faults{requestLatencies: mapAddresses(c.selectNodes(listForwarders(state, id)), faultDuration)})
		for range 150 {
			time.Sleep(100 * time.Millisecond)
			require.Less(t, l.describeNodes(state, time.Now())[id-1].Health, planner.Down)
		}
	})
}
