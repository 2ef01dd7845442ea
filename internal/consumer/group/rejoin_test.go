package group

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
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

// delayingNode answers answerCount calls, and keeps the requests of the later ones.
type delayingNode struct {
	h           *harness
	answerCount int
	delayed     []*rootdiffv1.GroupHeartbeat
}

func (n *delayingNode) GetTopology() *rootdiffv1.Topology { return n.h.topology }

func (n *delayingNode) CallCoordinator(request *peerpb.GroupHeartbeats) (*peerpb.GroupAssignments, error) {
	if n.answerCount == 0 {
		n.delayed = append(n.delayed, request.Heartbeats...)
		return nil, errors.New("timeout")
	}
	n.answerCount--
	result := n.h.sendRequest(request.Heartbeats[0])
	return &peerpb.GroupAssignments{Results: []*peerpb.GroupResult{{Assignment: result.Assignment}}}, result.Err
}

func (n *delayingNode) leaveGroup(member string) error {
	ctx := auth.WithPrincipal(n.h.Context(), auth.Unrestricted)
	_, err := NewForwarder(n).ConfirmCursors(ctx, &rootdiffv1.ConfirmCursorsRequest{Group: groupName, Member: member, IsLeaving: true})
	return err
}

func TestDelayedDepartureReleasesNoLeaseOfALaterProcess(t *testing.T) {
	for answerCount := range 3 {
		h := newHarness(t, 1)
		h.startProcess("a", false).deliverBatch(0, 5)
		node := &delayingNode{h: h, answerCount: answerCount}
		if err := node.leaveGroup("a"); err == nil {
			require.Equal(t, leaseFree, h.getCommittedShard(0).LeaseState)
		} else {
			require.NotEmpty(t, node.delayed, err)
		}
		restarted, other := h.startProcess("a", false), h.newProcess("b", false)
		restarted.deliverBatch(0, 5)
		for _, request := range node.delayed {
			h.sendRequest(request)
		}
		h.runProcesses(recoveryDuration, other, restarted)
		require.Empty(t, other.shards)
	}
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
