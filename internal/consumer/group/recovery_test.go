package group

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// moveInLostInterval returns two members with one shard each. The surviving record has both shards at the first, or is absent.
func moveInLostInterval(t *testing.T, losesRecord, defersConfirmation bool) (h *harness, first, second *process) {
	h = newHarness(t, 2)
	first, second = h.newProcess("a", false), h.newProcess("b", false)
	first.defersConfirmation, second.defersConfirmation = defersConfirmation, defersConfirmation
	h.runProcesses(3*recoveryDuration, first)
	survivingTable := maps.Clone(h.table)
	if losesRecord {
		clear(survivingTable)
	}
	h.runProcesses(3*recoveryDuration, first, second)
	require.Equal(t, [][]uint32{{0}, {1}}, [][]uint32{first.shards, second.shards})
	h.recoverMetadata(survivingTable)
	return h, first, second
}

func TestHolderOfALostLeaseKeepsItsShard(t *testing.T) {
	for _, losesRecord := range []bool{false, true} {
		for _, defersConfirmation := range []bool{false, true} {
			t.Run(fmt.Sprintf("losesRecord=%t,defersConfirmation=%t", losesRecord, defersConfirmation), func(t *testing.T) {
				h, first, second := moveInLostInterval(t, losesRecord, defersConfirmation)
				for range 2 {
					h.runProcesses(3*recoveryDuration, first)
					require.Equal(t, []uint32{0}, first.shards, "the second member hangs in a batch of shard 1")
					require.Len(t, first.blockers, 1)
					require.Equal(t, wire.UnknownMemberID, first.blockers[0].Member)
					require.Equal(t, []uint32{1}, first.blockers[0].Shards)
					h.replaceCoordinator()
				}
				h.runProcesses(3*recoveryDuration, first, second)
				require.Equal(t, [][]uint32{{0}, {1}}, [][]uint32{first.shards, second.shards})
				require.Empty(t, h.getStatus().BlockingMembers)
				require.ErrorIs(t, h.removeMember(wire.UnknownMemberID), apierror.NotFound)
			})
		}
	}
}

func TestOperatorEndsTheWaitForAnUnknownHolder(t *testing.T) {
	for _, defersConfirmation := range []bool{false, true} {
		h, _, _ := moveInLostInterval(t, false, defersConfirmation)
		require.ErrorIs(t, h.removeMember(wire.UnknownMemberID), apierror.ConditionFailed, "running members need time to report")
		restarted := h.newProcess("a", false)
		restarted.defersConfirmation = defersConfirmation
		h.runProcesses(3*recoveryDuration, restarted)
		require.Empty(t, restarted.shards)
		require.NoError(t, h.removeMember(wire.UnknownMemberID))
		h.replaceCoordinator()
		h.runProcesses(3*recoveryDuration, restarted)
		require.Equal(t, []uint32{0, 1}, restarted.shards)
		require.Empty(t, restarted.blockers)
	}
}

// The lost interval may have started the group again, or have made it exclusive.
func TestStoppedGroupHasUnknownHoldersAfterARecovery(t *testing.T) {
	for _, wasFenced := range []bool{false, true} {
		h := newHarness(t, 1)
		h.startProcess("a", wasFenced).leave()
		h.recoverMetadata(h.table)
		h.now = h.now.Add(recoveryDuration)
		p := h.startProcess("b", false)
		require.Empty(t, p.shards)
		p.leave()
		_, err := h.coordinator.SeekGroups(groupName, nil, nil, h.now)
		require.ErrorContains(t, err, wire.UnknownMemberID)
		require.ErrorContains(t, h.newProcess("c", true).renew(), wire.UnknownMemberID)
	}
}

func TestRecoveryBlocksNoFencedOrLaterGroup(t *testing.T) {
	h := newHarness(t, 1)
	h.startProcess("a", true)
	h.recoverMetadata(h.table)
	require.Equal(t, []uint32{0}, h.startProcess("b", true).shards)

	h = newHarness(t, 1)
	h.recoverMetadata(h.table)
	h.startProcess("a", false).leave()
	h.replaceCoordinator()
	require.Equal(t, []uint32{0}, h.startProcess("b", false).shards)
}
