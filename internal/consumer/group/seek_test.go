package group

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func TestSeekOutlastsLateConfirmationsAndItsCoordinator(t *testing.T) {
	for _, isFenced := range []bool{false, true} {
		h := newHarness(t, 1)
		seek := func(cursors map[uint32]client.CursorInfo) error {
			_, err := h.coordinator.SeekGroups(groupName, nil, cursors, h.now)
			h.saveChanges(false)
			return err
		}
		target, err := client.ParseCursor(client.Cursor(buildCursor(0, 3)))
		require.NoError(t, err)
		cursors := map[uint32]client.CursorInfo{0: target}
		killed := h.startProcess("killed", isFenced)
		require.NoError(t, h.confirm(killed.deliverBatch(0, 5)))
		lateReceipt := killed.deliverBatch(0, 6)
		require.ErrorIs(t, seek(cursors), apierror.ConditionFailed)
		h.now = h.now.Add(recoveryDuration)
		if !isFenced {
			require.ErrorContains(t, seek(cursors), "may still apply a batch")
			_, err := h.coordinator.RemoveMember(groupName, nil, "killed", h.now)
			require.NoError(t, err)
		}
		require.ErrorIs(t, seek(map[uint32]client.CursorInfo{1: target}), apierror.InvalidArgument)
		require.EqualValues(t, 5, h.getCommittedShard(0).Generation)

		require.NoError(t, seek(cursors))
		h.replaceCoordinator()
		require.NoError(t, h.confirm(lateReceipt))
		next := h.newProcess("next", isFenced)
		h.runProcesses(2*recoveryDuration, next)
		require.EqualValues(t, 3, getOldestGeneration(next.getCursor(0)))
	}
}
