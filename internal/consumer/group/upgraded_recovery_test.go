package group

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/metadata"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// stateLeader implements only GetState.
type stateLeader struct {
	metadata.Leader
	state *peerpb.ClusterState
}

func (l stateLeader) GetState() *peerpb.ClusterState { return l.state }

func TestRecoveryOfAnEarlierFormatBlocksNoGroup(t *testing.T) {
	h := newHarness(t, 1)
	h.startProcess("a", false).leave()
	hasUnknownHolders := func(isUnconfirmed *bool) bool {
		leader := stateLeader{state: &peerpb.ClusterState{ForcedVersion: 7, IsUnconfirmed: isUnconfirmed}}
		return NewService(t.Context(), leader, h.table.ListRecords, metadata.ClockBound{}).coordinator.groups[getRecordID(h.table.ListRecords()[0])].hasUnknownHolders()
	}
	require.False(t, hasUnknownHolders(nil))
	require.True(t, hasUnknownHolders(new(true)))
	require.True(t, hasUnknownHolders(new(false)))
}
