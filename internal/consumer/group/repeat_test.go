package group

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// renewWithCursors sends the heartbeat that has and asks for the cursors.
func (p *process) renewWithCursors() {
	heartbeat := p.buildHeartbeat()
	heartbeat.Leases, heartbeat.Cursors, heartbeat.NeedsLeases = nil, nil, true
	p.leases.AddToHeartbeat(heartbeat, p.defersConfirmation)
	result := p.h.sendRequest(heartbeat)
	require.NoError(p.h, result.Err)
	p.adoptAnswer(heartbeat, result.Assignment)
}

// applyBatch is a handler call without deferred confirmation.
func (p *process) applyBatch(shard uint32, generation uint64) {
	lease := p.leases.GetLease(shard)
	lease.RecordBatch(lease.NewReceipt(buildCursor(shard, generation)), false)
}

func TestMemberRepeatsACursorThatAFailoverHasLost(t *testing.T) {
	for _, isFenced := range []bool{false, true} {
		h := newHarness(t, 1)
		p := h.startProcess("a", isFenced)
		p.applyBatch(0, 7)
		p.renewWithCursors()
		require.Zero(t, h.getCommittedShard(0).Generation)
		h.replaceCoordinator()
		p.renewWithCursors()
		p.renewWithCursors()
		h.runProcesses(saveInterval, p)
		h.saveChanges(true)
		require.EqualValues(t, 7, h.getCommittedShard(0).Generation)

		heartbeat := p.buildHeartbeat()
		heartbeat.NeedsLeases = true
		p.leases.AddToHeartbeat(heartbeat, false)
		require.Empty(t, heartbeat.Cursors, "an idle member repeats no cursor that the coordinator has")
	}
}

func TestEndOfALeaseHasItsCursorAfterAFailover(t *testing.T) {
	h := newHarness(t, 1)
	p := h.startProcess("a", false)
	p.applyBatch(0, 7)
	p.renewWithCursors()
	h.replaceCoordinator()
	heartbeat := p.buildLastHeartbeat()
	heartbeat.Leases, heartbeat.Cursors = nil, nil
	p.leases.AddToHeartbeat(heartbeat, false)
	require.NoError(t, h.sendRequest(heartbeat).Err)
	require.EqualValues(t, 7, h.getCommittedShard(0).Generation)
}

// repeatBatches delivers and confirms a batch in each lease that starts before generation.
func (p *process) repeatBatches(generation uint64) {
	for _, shard := range p.shards {
		if getOldestGeneration(p.getCursor(shard)) < generation {
			require.NoError(p.h, p.h.confirm(p.deliverBatch(shard, generation)))
		}
		p.leases.GetLease(shard).IsCaughtUp = true
	}
}

func TestShardPassesOnAfterARecoveryHasLostItsConfirmation(t *testing.T) {
	for _, hasSeenConfirmation := range []bool{false, true} {
		h := newHarness(t, 2)
		first, second := h.newProcess("a", false), h.newProcess("b", false)
		first.defersConfirmation, second.defersConfirmation = true, true
		h.runProcesses(3*recoveryDuration, first)
		survivingTable := maps.Clone(h.table)
		first.repeatBatches(7)
		if hasSeenConfirmation {
			first.renewWithCursors()
		}
		h.recoverMetadata(survivingTable)
		h.runProcesses(3*recoveryDuration, first)
		first.repeatBatches(7)
		h.runProcesses(3*recoveryDuration, first, second)
		require.Equal(t, [][]uint32{{0}, {1}}, [][]uint32{first.shards, second.shards})
		require.EqualValues(t, 7, getOldestGeneration(second.getCursor(1)))
	}
}

func TestFencedMemberRepeatsAConfirmationThatARecoveryHasLost(t *testing.T) {
	h := newHarness(t, 1)
	p := h.startProcess("a", true)
	p.defersConfirmation = true
	survivingTable := maps.Clone(h.table)
	p.repeatBatches(7)
	p.renewWithCursors()
	h.recoverMetadata(survivingTable)
	p.renewWithCursors()
	p.renewWithCursors()
	h.runProcesses(2*wire.GroupStallTimeout, p)
}

func TestMemberKeepsAShardUntilItHasRepeatedAFailedBatch(t *testing.T) {
	h := newHarness(t, 2)
	first, second := h.newProcess("a", false), h.newProcess("b", false)
	first.defersConfirmation, second.defersConfirmation = true, true
	h.runProcesses(3*recoveryDuration, first)
	lease := first.leases.GetLease(1)
	lease.RecordFailedBatch(lease.NewReceipt(buildCursor(1, 7)))
	h.runProcesses(3*recoveryDuration, first, second)
	require.Equal(t, []uint32{0, 1}, first.shards)
	require.Empty(t, second.shards)

	first.repeatBatches(7)
	h.runProcesses(3*recoveryDuration, first, second)
	require.Equal(t, [][]uint32{{0}, {1}}, [][]uint32{first.shards, second.shards})
}
