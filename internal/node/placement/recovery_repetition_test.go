package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// The replica restarts between the two attempts, and so has another commit index.
func TestRepeatedRecoveryKeepsTheStandbyRoots(t *testing.T) {
	for _, commitIndex := range []uint64{28, 30, 31} {
		d := newDraft(newTestState(3, 1))
		d.Shards[0].HasStandbyCopy = true
		recordForce := func(commitIndex, lastIndex, index uint64) {
			d.recordForcedShard(&peerpb.ForcedGroup{NodeId: 1, ReplicaId: 1, CommitIndex: commitIndex, LastIndex: lastIndex, Index: index, KeepsStandbyRoots: true})
		}
		recordForce(30, 31, 1000)
		recordForce(commitIndex, 31, 2000)
		require.Empty(t, listStandbyLossGenerations(d.ClusterState), "commit index %d", commitIndex)
		recordForce(2010, 2010, 3000)
		require.Equal(t, map[uint32]uint64{0: 3000}, listStandbyLossGenerations(d.ClusterState), "the cluster has had no standby site since")
	}
}
