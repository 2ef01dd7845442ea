package planner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMoveToTargetWithoutCopySpaceIsAbandoned(t *testing.T) {
	s := newSimulation(t, 3, 1, 8, 3)
	s.converge()
	s.addNodes(1, 1)
	s.runRound(func() bool { return false })
	require.NotZero(t, s.moveCount)
	s.getNode(4).IsDiskLow, s.getNode(4).LacksCopySpace = true, true
	s.runRound(func() bool { return false })
	replicaCounts, _ := s.countLoads()
	require.Equal(t, []int{8, 8, 8, 0}, replicaCounts)
}

func TestMetadataVotersNeedNoCopySpace(t *testing.T) {
	s := newSimulation(t, 3, 1, 8, 3)
	s.converge()
	s.addNodes(2, 1)
	for index := range s.Nodes {
		s.Nodes[index].IsDiskLow, s.Nodes[index].LacksCopySpace = true, true
	}
	for range 3 {
		s.runRound(func() bool { return false })
		require.Len(t, s.Metadata.Nodes, 5)
	}
}
