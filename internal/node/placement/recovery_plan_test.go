package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// planFirstShard plans a shard whose placement is nodes 1 to 3, in a cluster of six nodes. Nodes that are neither lost nor silent answer.
func planFirstShard(replicas map[uint32]*peerpb.ReplicaInspection, lostIDs []uint32, silentID uint32) *groupPlan {
	state, nodes := newTestState(6, 1), map[uint32]*peerpb.NodeInspection{}
	state.Shards[0].Placement = &rootdiffv1.ShardPlacement{NodeIds: []uint32{1, 2, 3}}
	for id := uint32(1); id <= 6; id++ {
		nodes[id] = &peerpb.NodeInspection{}
		if replica := replicas[id]; replica != nil {
			nodes[id].Replicas = []*peerpb.ReplicaInspection{replica}
		}
	}
	for _, id := range append(lostIDs, silentID) {
		delete(nodes, id)
	}
	return newSurvey(state, nodes, lostIDs).planGroup(state.Shards[0], false)
}

func TestRecoveryPlan(t *testing.T) {
	type replicas = map[uint32]*peerpb.ReplicaInspection
	stable := &peerpb.VoterSets{Index: 5, Members: []uint64{1, 2, 3, 4}, Voters: []uint64{1, 2, 3}}
	joint := &peerpb.VoterSets{Index: 6, Members: []uint64{1, 2, 3, 4}, Voters: []uint64{1, 2, 4}, OutgoingVoters: []uint64{1, 2, 3}}
	const rebuiltReplicaID = 1<<20 | 2
	for name, test := range map[string]struct {
		replicas         replicas
		lostIDs          []uint32
		silentID, nodeID uint32
		problem          string
	}{
		"a majority survives": {replicas: replicas{2: {ReplicaId: 2, Configuration: stable}, 3: {ReplicaId: 3, Configuration: stable}}, lostIDs: []uint32{1}},
		"a silent node may complete the majority": {
			replicas: replicas{3: {ReplicaId: 3, LastIndex: 9, Configuration: stable}}, lostIDs: []uint32{1}, silentID: 2, problem: "nodes [2] may have a replica",
		},
		"a silent learner may be the best": {
			replicas: replicas{3: {ReplicaId: 3, LastIndex: 9, Configuration: stable}}, lostIDs: []uint32{1, 2}, silentID: 4, problem: "nodes [4] may have a replica",
		},
		"a silent node without a replica does not matter": {
			replicas: replicas{3: {ReplicaId: 3, LastIndex: 9, Configuration: stable}}, lostIDs: []uint32{1, 2}, silentID: 5, nodeID: 3,
		},
		"the term outranks the index, and a learner counts": {
			replicas: replicas{3: {ReplicaId: 3, LastTerm: 1, LastIndex: 20, Configuration: stable}, 4: {ReplicaId: 4, LastTerm: 2, LastIndex: 9, Configuration: stable}},
			lostIDs:  []uint32{1, 2}, nodeID: 4,
		},
		"a damaged replica is skipped": {
			replicas: replicas{3: {ReplicaId: 3, LastIndex: 20, IsDamaged: true, Configuration: stable}, 4: {ReplicaId: 4, LastIndex: 9, Configuration: stable}},
			lostIDs:  []uint32{1, 2}, nodeID: 4,
		},
		"a new replica on a voter's node has no vote and no data": {
			replicas: replicas{2: {ReplicaId: rebuiltReplicaID, Configuration: stable}, 3: {ReplicaId: 3, LastIndex: 9, IsDamaged: true, Configuration: stable}},
			lostIDs:  []uint32{1}, problem: "no undamaged replica",
		},
		"the newest configuration needs both majorities": {
			replicas: replicas{2: {ReplicaId: 2, LastIndex: 9, Configuration: joint}, 3: {ReplicaId: 3, LastIndex: 5, Configuration: stable}},
			lostIDs:  []uint32{1, 4}, nodeID: 2,
		},
		"a pending configuration forces nothing": {
			replicas: replicas{
				2: {ReplicaId: 2, LastIndex: 6, Configuration: stable, PendingConfigurations: []*peerpb.VoterSets{joint}}, 3: {ReplicaId: 3, LastIndex: 5, Configuration: stable},
			},
			lostIDs: []uint32{1, 4}, problem: "has yet to commit",
		},
	} {
		t.Run(name, func(t *testing.T) {
			plan := planFirstShard(test.replicas, test.lostIDs, test.silentID)
			if test.nodeID == 0 && test.problem == "" {
				require.Nil(t, plan)
				return
			}
			require.Equal(t, test.nodeID, plan.force.GetNodeId())
			require.Contains(t, plan.report.Problem, test.problem)
		})
	}
}

// The advice to restore a backup would discard the shards, which may all survive.
func TestLostMetadataGroupNeedsNoBackup(t *testing.T) {
	s := newSurvey(newTestState(3, 1), map[uint32]*peerpb.NodeInspection{3: {}}, []uint32{1, 2})
	report := s.planGroups(false)[0].report
	require.True(t, report.IsMetadata)
	require.Contains(t, report.Problem, "loses only stored cursors")
	require.NotContains(t, report.Problem, "backup")
}

func TestForcedPositionExceedsTheKnownOnesWhenClocksAreBehind(t *testing.T) {
	configuration := &peerpb.VoterSets{Members: []uint64{1, 2, 3}, Voters: []uint64{1, 2, 3}}
	plan := planFirstShard(map[uint32]*peerpb.ReplicaInspection{3: {ReplicaId: 3, Term: 1 << 35, LastIndex: 9, AppliedIndex: 1 << 40, Configuration: configuration}}, []uint32{1, 2}, 0)
	plan.setPosition(&peerpb.ClusterState{VersionBase: 2e15}, &peerpb.RecoveryFence{Epoch: 1e15})
	require.Equal(t, []uint64{1<<35 + forcedTermMargin, 1<<40 + forcedIndexMargin}, []uint64{plan.force.Term, plan.force.Index})
	plan.setPosition(&peerpb.ClusterState{VersionBase: 2e15}, &peerpb.RecoveryFence{Epoch: 4e15})
	require.Equal(t, []uint64{4e10, 2e15}, []uint64{plan.force.Term, plan.force.Index})
}

func TestConcurrentFencesMergeIntoOneThatCoversBoth(t *testing.T) {
	first := &peerpb.RecoveryFence{Epoch: 10, Survivors: map[uint32]uint64{2: 20, 3: 30}, LostNodeIds: []uint32{1}}
	second := &peerpb.RecoveryFence{Epoch: 20, Survivors: map[uint32]uint64{1: 10, 3: 30}, LostNodeIds: []uint32{2}}
	for _, merged := range []*peerpb.RecoveryFence{mergeFences(first, second), mergeFences(second, first)} {
		require.EqualValues(t, 21, merged.Epoch)
		require.Equal(t, map[uint32]uint64{3: 30}, merged.Survivors)
		for _, earlier := range []*peerpb.RecoveryFence{nil, first, second} {
			require.Same(t, merged, mergeFences(earlier, merged))
			require.Same(t, merged, mergeFences(merged, earlier))
		}
		require.False(t, isExcluded(merged, second, &Identity{NodeID: 3, DiskID: 30}))
		require.True(t, isExcluded(merged, second, &Identity{NodeID: 1, DiskID: 10}))
		require.True(t, isExcluded(merged, nil, &Identity{NodeID: 3, DiskID: 31}), "the former disk of a survivor")
	}
}
