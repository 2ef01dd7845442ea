package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

func TestRecoveryNamesAShardWhoseQuorumIsAllDamaged(t *testing.T) {
	configuration := &peerpb.VoterSets{Index: 5, Members: []uint64{1, 2, 3}, Voters: []uint64{1, 2, 3}}
	replicas := map[uint32]*peerpb.ReplicaInspection{
		2: {ReplicaId: 2, LastIndex: 9, Configuration: configuration}, 3: {ReplicaId: 3, LastIndex: 9, IsDamaged: true, Configuration: configuration},
	}
	require.Nil(t, planFirstShard(replicas, []uint32{1}, 0))
	replicas[2].IsDamaged = true
	plan := planFirstShard(replicas, []uint32{1}, 0)
	require.NotNil(t, plan)
	require.Nil(t, plan.force)
	require.Contains(t, plan.report.Problem, "--empty-lost-shards")
}

func TestNodeWithoutTheOnlyReplicaOfAShardHasAReplacedDisk(t *testing.T) {
	state := newTestState(3, 1)
	state.Metadata.Placement, state.Shards[0].Placement = &rootdiffv1.ShardPlacement{}, &rootdiffv1.ShardPlacement{NodeIds: []uint32{1}}
	s := newSurvey(state, map[uint32]*peerpb.NodeInspection{1: {}, 2: {}}, nil)
	require.True(t, s.hasReplacedDisk(1))
	require.False(t, s.hasReplacedDisk(2))
}
