package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestFullDiskIsUnhealthy(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		for _, node := range c.nodes {
			if l := node.agent.leader.Load(); l != nil {
				state, reports := node.agent.getState(), l.getReports(time.Now())
				require.True(t, buildStatus(state, reports, false).IsHealthy)
				reports[2] = proto.CloneOf(reports[2])
				reports[2].IsDiskFull = true
				require.False(t, buildStatus(state, reports, false).IsHealthy)
				return
			}
		}
		t.Fatal("the metadata group has no leader")
	})
}

func TestNewClusterIsNotReadyWhileEveryMetadataQuorumNeedsItsFounder(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		leader := startCluster(t, 3, newSmallConfig()).getMetadataLeader()
		state, reports := leader.agent.getState(), leader.agent.leader.Load().getReports(time.Now())
		require.Empty(t, describeInitWait(state, reports))
		reports[leader.getID()] = proto.CloneOf(reports[leader.getID()])
		indexReports(reports)[state.Metadata.Group].leader.OutgoingVoters = []uint32{1}
		assert.Contains(t, describeInitWait(state, reports), "1 of 3 voters")
		assert.Equal(t, []string{"only 1 of 3 voters"}, buildStatus(state, reports, false).Metadata.Problems)
	})
}
