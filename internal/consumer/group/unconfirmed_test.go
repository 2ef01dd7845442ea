package group

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// recoverUnconfirmed is recoverMetadata before the operator's confirmation.
func (h *harness) recoverUnconfirmed(survivingTable Table) {
	h.recoverMetadata(survivingTable)
	h.coordinator.isUnconfirmed = true
}

// startFencedReader returns a member that has confirmed a cursor of shard 0.
func (h *harness) startFencedReader() *process {
	p := h.startProcess("a", true)
	require.NoError(h, h.confirm(p.deliverBatch(0, 7)))
	return p
}

func TestLostSeekLeavesNoCursorInUse(t *testing.T) {
	for _, repeatsSeek := range []bool{false, true} {
		h := newHarness(t, 1)
		h.startFencedReader().leave()
		h.recoverUnconfirmed(h.table)
		h.now = h.now.Add(recoveryDuration)
		require.ErrorIs(t, h.newProcess("a", true).renew(), apierror.ConditionFailed)
		stream := h.newProcess("b", true)
		stream.defersConfirmation = true
		h.runProcesses(3*recoveryDuration, stream)
		require.Empty(t, stream.shards)
		require.Equal(t, wire.UnknownMemberID, stream.blockers[0].Member)
		stream.leave()

		expected := buildCursor(0, 7)
		if repeatsSeek {
			_, err := h.coordinator.SeekGroups(groupName, nil, nil, h.now)
			require.NoError(t, err)
			expected = ""
		}
		h.coordinator.confirmMetadata()
		require.Equal(t, expected, h.startProcess("c", true).getCursor(0))
	}
}

func TestRunningFencedMemberNeedsNoConfirmation(t *testing.T) {
	for _, defersConfirmation := range []bool{false, true} {
		h := newHarness(t, 1)
		p := h.startFencedReader()
		p.defersConfirmation = defersConfirmation
		h.recoverUnconfirmed(h.table)
		h.runProcesses(3*recoveryDuration, p)
		require.Equal(t, []uint32{0}, p.shards)
		require.Empty(t, p.blockers)
	}
}

// The lost lease may be in a snapshot that a lost seek has started, so its successor must not begin at the stored cursor.
func TestLostLeaseThatHasNotCaughtUpConfirmsNoCursor(t *testing.T) {
	h := newHarness(t, 1)
	first := h.startProcess("a", false)
	require.NoError(t, h.confirm(first.deliverBatch(0, 7)))
	first.leave()
	survivingTable := maps.Clone(h.table)
	_, err := h.coordinator.SeekGroups(groupName, nil, nil, h.now)
	require.NoError(t, err)
	second := h.startProcess("a", false)
	second.defersConfirmation = true
	h.recoverUnconfirmed(survivingTable)
	h.runProcesses(3*recoveryDuration, second)
	require.Empty(t, second.shards)
}

func TestNewExclusiveGroupWaitsWhileTheMetadataIsUnconfirmed(t *testing.T) {
	h := newHarness(t, 1)
	h.startProcess("hung", false)
	h.recoverUnconfirmed(Table{})
	successor := h.startProcess("b", false)
	h.coordinator.confirmMetadata()
	h.runProcesses(recoveryDuration, successor)
	require.Empty(t, successor.shards)
	require.NoError(t, h.removeMember(wire.UnknownMemberID))
	h.runProcesses(recoveryDuration, successor)
	require.Equal(t, []uint32{0}, successor.shards)
}
