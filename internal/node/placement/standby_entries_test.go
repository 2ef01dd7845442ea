package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// Nodes 1 to 3 are the lost primary site. The entry at index 15 has added the standby replica of node 4.
func TestRecoveryKeepsStandbyRootsOnlyWithEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		standby                    *peerpb.ReplicaInspection
		losesFormerStandby, isKept bool
	}{
		"restarted":                        {standby: &peerpb.ReplicaInspection{LastIndex: 15}, isKept: true},
		"restarted during its rebuild":     {standby: &peerpb.ReplicaInspection{LastIndex: 14}},
		"behind only the configuration":    {standby: &peerpb.ReplicaInspection{LastIndex: 14, StandbyIndex: 14}, isKept: true},
		"unproven":                         {standby: &peerpb.ReplicaInspection{LastIndex: 20, MayBeRolledBack: true}},
		"unproven, and knows the index":    {standby: &peerpb.ReplicaInspection{LastIndex: 20, MayBeRolledBack: true, StandbyIndex: 18}, isKept: true},
		"a former standby site also fails": {standby: &peerpb.ReplicaInspection{LastIndex: 20, StandbyIndex: 18}, losesFormerStandby: true},
	} {
		state := newTestState(5, 1)
		state.Nodes[3].Node.Site, state.Nodes[4].Node.Site = "b", "c"
		record := state.Shards[0]
		record.Placement, record.StandbyNodeIds = &rootdiffv1.ShardPlacement{NodeIds: []uint32{1, 2, 3}}, []uint32{4}
		if test.losesFormerStandby {
			record.StandbyNodeIds = []uint32{5, 4}
		}
		test.standby.ReplicaId, test.standby.LastTerm = 4, 1
		test.standby.Configuration = &peerpb.VoterSets{Index: 15, Members: []uint64{1, 2, 3, 4}, Voters: []uint64{1, 2, 3}}
		nodes := map[uint32]*peerpb.NodeInspection{4: {Replicas: []*peerpb.ReplicaInspection{test.standby}}}
		require.Equal(t, test.isKept, newSurvey(state, nodes, []uint32{1, 2, 3, 5}).planGroup(record, false).force.KeepsStandbyRoots, name)
	}
}

func TestStatusIgnoresTheReplicasOfAFormerStandbySite(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		c.addSiteNode("b").waitUntilRunning()
		next := c.addSiteNode("c").waitUntilRunning()
		require.NoError(t, c.setStandbySite("b"))
		c.waitUntilSettled()

		c.faults.setFaults(faults{isInMinority: mapAddresses([]*testNode{next}, true)})
		require.NoError(t, c.setStandbySite("c"))
		time.Sleep(time.Minute)
		status := c.getStatus()
		require.False(t, status.IsHealthy)
		require.True(t, status.Standby.IsLagUnknown)
		require.Equal(t, status.Config.ShardCount+1, status.Standby.BuildingGroupCount)

		c.faults.setFaults(faults{})
		require.Equal(t, []uint32{next.getID()}, c.waitUntilSettled().Metadata.StandbyNodeIds)
	})
}
