package group

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestAddedStandbyOnlyIsTrustedOnceTheGroupHasCaughtUp(t *testing.T) {
	for _, isCaughtUp := range []bool{false, true} {
		h := newHarness(t, 1)
		first := h.startProcess("only", false)
		require.NoError(t, h.confirm(first.deliverBatch(0, 5)))
		first.deliverBatch(0, 9) // The stored cursor trails the sink.

		second := h.newProcess("only", false)
		second.isStandbyOnly = true
		h.runProcesses(3*recoveryDuration, second)
		second.leases.GetLease(0).IsCaughtUp = isCaughtUp
		require.NoError(t, second.renew())

		h.topology.RecoveryGenerations = map[uint32]uint64{0: 100}
		h.replaceCoordinator()
		if isCaughtUp {
			require.NoError(t, second.renew())
			continue
		}
		require.ErrorIs(t, second.renew(), apierror.ConditionFailed)
		h.now = h.now.Add(recoveryDuration)
		require.Equal(t, []uint32{0}, h.startProcess("only", false).shards, "a member without the option")
	}
}

func TestRemovalOfAStandbyOnlyGroupWaitsForTheStandbySite(t *testing.T) {
	const removalIndex = 7
	h, id := newHarness(t, 1), ID{groupName, wire.GroupInstancePrefix}
	first := h.newProcess("a", false)
	first.isStandbyOnly = true
	h.runProcesses(3*recoveryDuration, first)
	require.NoError(t, h.confirm(first.deliverBatch(0, 5)))
	for range 2 {
		h.coordinator.standbyIndex = removalIndex - 1
		h.coordinator.RemoveGroup(id)
		h.saveChanges(false)
		h.coordinator.recordDropIndexes(removalIndex)
		require.ErrorIs(t, h.newProcess("b", false).renew(), apierror.Unavailable)
		require.ErrorIs(t, first.renew(), apierror.Unavailable)
		require.ErrorIs(t, h.coordinator.finishRemoval(id), apierror.OutcomeUnknown)
		require.Empty(t, h.getCommittedShard(0).Cursor)
		h.replaceCoordinator()
	}
	h.coordinator.standbyIndex = removalIndex
	h.coordinator.recordDropIndexes(removalIndex)
	require.NoError(t, h.coordinator.finishRemoval(id))
	h.saveChanges(false)
	require.Empty(t, h.table)
	require.Equal(t, []uint32{0}, h.startProcess("b", false).shards)
}
