package group

import (
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// openStream returns a running process of the member "a".
func (h *harness) openStream(runID string) *process {
	p := h.newProcess("a", false)
	p.runID, p.defersConfirmation = runID, true
	h.runProcesses(3*recoveryDuration, p)
	return p
}

func (h *harness) sendDeparture(member, runID string) error {
	return h.sendRequest(&rootdiffv1.GroupHeartbeat{IsConfirmation: true, IsLeaving: true, Member: member, RunId: runID}).Err
}

func TestDelayedDepartureReleasesNoLeaseOfALaterProcess(t *testing.T) {
	for _, isRetried := range []bool{false, true} {
		h := newHarness(t, 1)
		h.openStream("first").deliverBatch(0, 5)
		h.openStream("first").deliverBatch(0, 5)
		if isRetried {
			require.NoError(t, h.sendDeparture("a", "first"))
			require.Equal(t, leaseFree, h.getCommittedShard(0).LeaseState)
		}
		restarted, other := h.openStream("second"), h.newProcess("b", false)
		restarted.deliverBatch(0, 5)
		for range 2 {
			require.NoError(t, h.sendDeparture("a", "first"))
			require.ErrorIs(t, h.sendDeparture("a", ""), apierror.InvalidArgument)
			h.runProcesses(2*recoveryDuration, other, restarted)
			require.Empty(t, other.shards)
			h.replaceCoordinator()
		}
	}
}

// A join of the first run is delayed with its departure, and inherits the shard of the second run.
func TestDelayedJoinAndDepartureReleaseNoLeaseOfALaterRun(t *testing.T) {
	h := newHarness(t, 1)
	h.openStream("first")
	require.NoError(t, h.sendDeparture("a", "first"))
	h.openStream("second").deliverBatch(0, 5)
	for range 2 {
		delayed := h.openStream("first")
		delayed.deliverBatch(0, 5)
		require.NoError(t, delayed.renew())
	}
	require.NoError(t, h.sendDeparture("a", "first"))
	require.Empty(t, h.startProcess("b", false).shards)
}

func TestRunThatHasReplacedACrashedOneCanLeave(t *testing.T) {
	for _, hasChanges := range []bool{false, true} {
		h := newHarness(t, 1)
		h.openStream("crashed").deliverBatch(0, 5)
		restarted := h.openStream("second")
		if hasChanges {
			require.NoError(t, h.confirm(restarted.deliverBatch(0, 5)))
		} else {
			restarted.leases.GetLease(0).IsCaughtUp = true
		}
		require.NoError(t, restarted.renew())
		restarted.deliverBatch(0, 9)
		require.NoError(t, h.sendDeparture("a", "second"))
		require.ErrorIs(t, restarted.renew(), apierror.ConditionFailed)
		require.Equal(t, []uint32{0}, h.startProcess("b", false).shards)
	}
}
