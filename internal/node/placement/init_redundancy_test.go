package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

func TestShardsWaitForMetadataVotersButNotForAStoppedOne(t *testing.T) {
	state := &peerpb.ClusterState{Config: &rootdiffv1.ClusterConfig{ReplicaCount: 3}, InitialNodeCount: 3}
	for id := range uint32(4) {
		state.Nodes = append(state.Nodes, &peerpb.NodeRecord{State: nodeActive, Node: &rootdiffv1.Node{Id: id + 1}})
	}
	isRedundant := func(report *peerpb.ReplicaReport) bool {
		return hasInitialRedundancy(state, groupObservation{leader: report})
	}
	require.False(t, isRedundant(nil))
	require.False(t, isRedundant(&peerpb.ReplicaReport{Voters: []uint32{1}, CaughtUp: []uint32{1}}))
	require.False(t, isRedundant(&peerpb.ReplicaReport{Voters: []uint32{1, 2, 3}, OutgoingVoters: []uint32{1}, CaughtUp: []uint32{1, 2, 3}}))
	require.True(t, isRedundant(&peerpb.ReplicaReport{Voters: []uint32{1, 2, 3}, CaughtUp: []uint32{1, 2}}))
}
