package group

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// newStream returns a process whose consumer may outlive it.
func (h *harness) newStream(member string) *process {
	p := h.newProcess(member, false)
	p.defersConfirmation = true
	return p
}

// reopenBesideAnotherMember returns a stream that replaces one with a batch of each shard, and a member for which one shard is destined.
func reopenBesideAnotherMember(t *testing.T, hasFailover bool) (h *harness, reopened, other *process) {
	h = newHarness(t, 2)
	first := h.startProcess("a", false)
	first.deliverBatch(0, 5)
	first.deliverBatch(1, 5)
	other, reopened = h.newProcess("b", false), h.newStream("a")
	h.runProcesses(recoveryDuration, first, other)
	h.runProcesses(recoveryDuration, reopened, other)
	if hasFailover {
		h.replaceCoordinator()
	}
	h.runProcesses(3*recoveryDuration, reopened, other)
	require.Empty(t, other.shards)
	require.Equal(t, []uint32{0, 1}, reopened.shards)
	require.Empty(t, other.blockers)
	return h, reopened, other
}

func TestReopenedStreamKeepsItsShardsUntilItConfirmsTheirRepetition(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		h, reopened, other := reopenBesideAnotherMember(t, hasFailover)
		receipts := []string{reopened.deliverBatch(0, 5), reopened.deliverBatch(1, 5)}
		h.runProcesses(recoveryDuration, reopened, other)
		require.Empty(t, other.shards)
		require.NoError(t, h.confirm(receipts...))
		h.runProcesses(recoveryDuration, reopened, other)
		require.Len(t, other.shards, 1)
	}
}

func TestReopenedStreamWithNothingToRepeatNeedsNoConfirmation(t *testing.T) {
	h, reopened, other := reopenBesideAnotherMember(t, false)
	for _, shard := range reopened.shards {
		reopened.leases.GetLease(shard).IsCaughtUp = true
	}
	h.runProcesses(recoveryDuration, reopened, other)
	require.Len(t, other.shards, 1)
}

func TestReopenedStreamThatEndsBeforeItsFirstBatchFreesNoShard(t *testing.T) {
	h, reopened, other := reopenBesideAnotherMember(t, false)
	reopened.leave()
	h.runProcesses(recoveryDuration, other)
	require.Empty(t, other.shards)
	require.Equal(t, []uint32{0, 1}, other.blockers[0].Shards)
	_, err := h.coordinator.RemoveMember(groupName, nil, "a", h.now)
	require.NoError(t, err)
	h.runProcesses(recoveryDuration, other)
	require.Len(t, other.shards, 2)
}

func TestRemovalSkipsTheGroupsInWhichTheMemberRuns(t *testing.T) {
	h := newHarness(t, 1)
	h.startProcess("a", false)
	h.now = h.now.Add(recoveryDuration)
	running := &rootdiffv1.GroupHeartbeat{Member: "a", Prefixes: [][]byte{[]byte("other/")}, StoresCursors: true, ProcessId: 9}
	require.Len(t, h.sendRequest(running).Assignment.Leases, 1)
	removed, err := h.coordinator.RemoveMember(groupName, nil, "a", h.now)
	require.NoError(t, err)
	require.Len(t, removed, 1)
	h.saveChanges(false)
	require.Equal(t, leaseFree, h.getCommittedShard(0).LeaseState)
	require.NoError(t, h.sendRequest(running).Err)
}

func TestFencedSinkGetsTheVacatedShardsWithoutAllowResnapshot(t *testing.T) {
	h := newHarness(t, 1)
	h.topology.FormerShardCounts = []uint32{3}
	require.Equal(t, []uint32{0, 1, 2}, h.startProcess("a", true).shards)
}

// restartInLostInterval returns two processes of one member. The metadata group has lost the entry in which the second replaced the first.
func restartInLostInterval(t *testing.T, isFenced bool) (h *harness, first, second *process) {
	h = newHarness(t, 2)
	first = h.startProcess("a", isFenced)
	survivingTable := maps.Clone(h.table)
	second = h.startProcess("a", isFenced)
	require.Len(t, second.shards, 2)
	h.recoverMetadata(survivingTable)
	return h, first, second
}

func TestMemberContinuesAfterARecoveryHasLostItsRestart(t *testing.T) {
	for _, isFenced := range []bool{false, true} {
		h, first, second := restartInLostInterval(t, isFenced)
		h.runProcesses(2*recoveryDuration, second)
		require.Equal(t, []uint32{0, 1}, second.shards)
		require.Equal(t, second.id, h.getCommittedShard(0).ProcessId)
		require.ErrorContains(t, first.renew(), "another process has joined")
		h.replaceCoordinator()
		require.ErrorContains(t, first.renew(), "another process has joined")
	}
}

func TestLostRestartDoesNotReplaceALaterProcess(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		h, _, second := restartInLostInterval(t, false)
		third := h.startProcess("a", false)
		if hasFailover {
			h.replaceCoordinator()
		}
		require.ErrorContains(t, second.renew(), "another process has joined")
		h.runProcesses(2*recoveryDuration, third)
		require.Empty(t, third.shards, "the lost interval may have passed the shards to another member")
		require.NoError(t, h.removeMember(wire.UnknownMemberID))
		require.NoError(t, third.renew())
		require.Equal(t, []uint32{0, 1}, third.shards)
	}
}

// The restarted process may be in a handler when the coordinator learns of it.
func TestLostRestartKeepsItsShardsUntilItsHandlerReturns(t *testing.T) {
	for _, defersConfirmation := range []bool{false, true} {
		h, _, second := restartInLostInterval(t, false)
		second.defersConfirmation = defersConfirmation
		other := h.newProcess("b", false)
		require.NoError(t, other.renew())
		for range 2 {
			heartbeat := second.buildHeartbeat()
			result := h.sendRequest(heartbeat)
			require.NoError(t, result.Err)
			second.adoptAnswer(heartbeat, result.Assignment)
		}
		h.runProcesses(3*recoveryDuration, other)
		require.Empty(t, other.shards, "defersConfirmation=%t", defersConfirmation)
		if !defersConfirmation {
			h.runProcesses(2*recoveryDuration, second, other)
			require.ElementsMatch(t, []uint32{0, 1}, append(other.shards, second.shards...))
			require.Len(t, other.shards, 1)
		}
	}
}
