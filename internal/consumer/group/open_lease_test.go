package group

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// startLateBatch returns a model whose copy has the successor's value 2, and a removed member that has read the value 1.
func startLateBatch(t *testing.T, hasProxy bool) (*copyModel, *modelMember) {
	m := &copyModel{T: t, now: time.Unix(1e9, 0), roots: make([]modelContents, 1)}
	paused := &modelMember{id: "paused", requestID: 1, hasProxy: hasProxy}
	m.coordinator, m.members = NewCoordinator(nil, m.now), []*modelMember{paused}
	m.coordinator.Retention = time.Hour
	m.settle()
	m.roots = append(m.roots, modelContents{1})
	m.readBatch(paused)
	m.roots, m.members = append(m.roots, modelContents{2}), []*modelMember{{id: "successor", requestID: 1000}}
	m.settle()
	require.Equal(t, modelContents{2}, m.copied)
	return m, paused
}

func (m *copyModel) checkCopy() error {
	if expected := m.roots[len(m.roots)-1]; m.copied != expected {
		return fmt.Errorf("expected %v in the shared copy, actual %v", expected, m.copied)
	}
	return nil
}

func buildFinalReceipts(member *modelMember) []string {
	return []string{member.leases.GetReceipt(0).String()}
}

func TestLateBatchOfMemberThatReturnsAndDiesIsRepaired(t *testing.T) {
	for _, hasProxy := range []bool{false, true} {
		m, paused := startLateBatch(t, hasProxy)
		heartbeat := &rootdiffv1.GroupHeartbeat{Member: paused.id, StoresCursors: true, OpenLeases: paused.leases.ListActiveLeases()}
		if hasProxy {
			heartbeat.OpenLeases, heartbeat.FinalReceipts = nil, buildFinalReceipts(paused)
		}
		for range 20 {
			m.now = m.now.Add(wire.GroupHeartbeatInterval)
			m.sendHeartbeat(heartbeat)
			m.renewLease(m.members[0])
		}
		require.Zero(t, m.saved[0].Progress[0].RewindCount, "a member that lives reports its batch itself")
		m.applyBatch(paused)
		m.settle()
		require.NoError(t, m.checkCopy())
		require.EqualValues(t, 1, m.saved[0].Progress[0].RewindCount)
	}
}

func TestSettledOpenLeaseCausesNoRewind(t *testing.T) {
	m, paused := startLateBatch(t, false)
	m.sendHeartbeat(&rootdiffv1.GroupHeartbeat{Member: paused.id, StoresCursors: true, OpenLeases: paused.leases.ListActiveLeases()})
	m.sendHeartbeat(&rootdiffv1.GroupHeartbeat{Member: paused.id, StoresCursors: true, FinalReceipts: buildFinalReceipts(paused)})
	m.settle()
	require.Zero(t, m.saved[0].Progress[0].RewindCount)
}

func TestLateBatchOfMemberThatDiesSilentlyIsRepaired(t *testing.T) {
	m, paused := startLateBatch(t, false)
	m.applyBatch(paused)
	m.settle()
	knownbug.ExpectFailure(t, "K1", m.checkCopy())
}

func TestCursorOfALaterStreamCoversALateBatch(t *testing.T) {
	m, paused := startLateBatch(t, true)
	m.sendHeartbeat(&rootdiffv1.GroupHeartbeat{Member: paused.id, StoresCursors: true, IsLeaving: true, IsDisconnected: true, FinalReceipts: buildFinalReceipts(paused)})
	m.settle()
	// The consumer applies what its ended stream had buffered, and confirms only the cursors of its next stream.
	m.applyBatch(paused)
	m.members = []*modelMember{{id: "reconnected", requestID: 2000, hasProxy: true}}
	m.settle()
	knownbug.ExpectFailure(t, "connectors-13", m.checkCopy())
}

func TestFirstRepeatAfterManyCrashesDoesNotRewind(t *testing.T) {
	h := newLeaseHarness(t)
	repeated := buildReceipt(h.startMember(), 1)
	h.confirmReceipt(repeated)
	const lastGeneration = maxFormerLeaseCount + 3
	for generation := uint64(2); generation <= lastGeneration; generation++ {
		h.confirmReceipt(buildReceipt(h.startMember(), generation))
	}
	h.confirmReceipt(repeated)
	var violation error
	if actual := getOldestGeneration(h.startMember().Cursor); actual != lastGeneration {
		violation = fmt.Errorf("expected the stored generation %d, actual %d", lastGeneration, actual)
	}
	knownbug.ExpectFailure(t, "connectors-12", violation)
}

func TestReportAfterTheRetentionKeepsTheStoredCursorDiffable(t *testing.T) {
	m, paused := startLateBatch(t, false)
	m.now = m.now.Add(2 * m.coordinator.Retention) // Every root but the current one expires.
	m.applyBatch(paused)
	m.renewLease(paused)
	var violation error
	if actual, expected := m.saved[0].Progress[0].Generation, uint64(len(m.roots)-1); actual != expected {
		violation = fmt.Errorf("expected the stored generation %d, actual %d, which has expired", expected, actual)
	}
	knownbug.ExpectFailure(t, "connectors-14", violation)
}

func (m *copyModel) replaceCoordinator() {
	m.coordinator = NewCoordinator(m.saved, m.now)
	m.coordinator.Retention = time.Hour
}

func TestOpenLeaseOutlivesTheCoordinator(t *testing.T) {
	for _, hasProxy := range []bool{false, true} {
		m, paused := startLateBatch(t, hasProxy)
		heartbeat := &rootdiffv1.GroupHeartbeat{Member: paused.id, StoresCursors: true, OpenLeases: paused.leases.ListActiveLeases()}
		if hasProxy {
			heartbeat.OpenLeases, heartbeat.FinalReceipts = nil, buildFinalReceipts(paused)
		}
		m.sendHeartbeat(heartbeat)
		m.replaceCoordinator()
		for range recoveryDuration/wire.GroupHeartbeatInterval - 1 {
			m.now = m.now.Add(wire.GroupHeartbeatInterval)
			m.renewLease(m.members[0])
		}
		require.Zero(t, m.saved[0].Progress[0].RewindCount, "the member may not have found the new coordinator yet")
		m.applyBatch(paused)
		for range 2 {
			m.replaceCoordinator()
			m.settle()
			require.NoError(t, m.checkCopy())
			require.EqualValues(t, 1, m.saved[0].Progress[0].RewindCount)
		}
	}
}

func TestLaterCoordinatorRepeatsNoRewindForADisconnectedStream(t *testing.T) {
	m, paused := startLateBatch(t, true)
	for _, isDisconnected := range []bool{false, true} {
		m.sendHeartbeat(&rootdiffv1.GroupHeartbeat{Member: paused.id, StoresCursors: true, IsDisconnected: isDisconnected, FinalReceipts: buildFinalReceipts(paused)})
	}
	m.replaceCoordinator()
	m.settle()
	require.EqualValues(t, 1, m.saved[0].Progress[0].RewindCount)
}
