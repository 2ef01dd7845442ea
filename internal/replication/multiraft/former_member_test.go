package multiraft

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// destroyRecorder records the nodes that delete a state without retiring it.
type destroyRecorder struct {
	*testFactory
	node           NodeID
	destroyedNodes *[]NodeID
}

func (f destroyRecorder) Destroy(id GroupID) error {
	*f.destroyedNodes = append(*f.destroyedNodes, f.node)
	return f.testFactory.Destroy(id)
}

// startMoveToPartialTarget returns once node 4, which is to replace node 3, is current with partial history.
func startMoveToPartialTarget(t *testing.T) (s *simulator, destroyedNodes *[]NodeID) {
	s, destroyedNodes = newSimulator(t, 1, 4), new([]NodeID)
	s.wrapMachines = func(node *simulatedNode) MachineFactory {
		return destroyRecorder{node.machines, node.id, destroyedNodes}
	}
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	s.write(0, 40)
	s.setDesiredNodes(0, 1, 2, 4)
	s.runUntil(5*time.Second, "a replica on node 4", func() bool { return s.findReplica(4, 0) != nil })
	s.findReplica(4, 0).group.SetHistoryProblem("partial")
	s.waitUntilCurrent(4)
	return s, destroyedNodes
}

// waitUntilCurrent waits until the leader of group 0 regards the replica on node as caught up, with or without a vote.
func (s *simulator) waitUntilCurrent(node NodeID) {
	s.t.Helper()
	s.runUntil(5*time.Second, "a current replica", func() bool {
		p := s.findReplica(s.findLeader(0), 0).findPeer(s.findReplica(node, 0).id)
		return p != nil && p.isCaughtUp
	})
}

func TestCompletedMoveDeletesItsSource(t *testing.T) {
	s, destroyedNodes := startMoveToPartialTarget(t)
	s.findReplica(4, 0).group.SetHistoryProblem("")
	s.verifyConvergence()
	require.Equal(t, []NodeID{3}, *destroyedNodes)
}

func TestCancelledMoveRetiresItsTarget(t *testing.T) {
	s, destroyedNodes := startMoveToPartialTarget(t)
	s.setDesiredNodes(0, 1, 2, 3)
	s.verifyConvergence()
	s.kill(4)
	s.start(4)
	s.runFor(time.Second)
	require.Empty(t, *destroyedNodes)
}

// The source has kept its old files, so nothing has verified them.
func TestMoveThatIsCancelledAfterThePromotionRetiresItsTarget(t *testing.T) {
	s, destroyedNodes := startMoveToPartialTarget(t)
	s.kill(3)
	s.runUntil(5*time.Second, "a promotion", func() bool { return s.getStatus(4).Serving })
	s.start(3)
	s.setDesiredNodes(0, 1, 2, 3)
	s.verifyConvergence()
	require.Empty(t, *destroyedNodes)
	require.EqualValues(t, 3, s.findReplica(3, 0).id)
}

func TestSourceThatWasDownStaysUntilItsSuccessorHasAllHistory(t *testing.T) {
	s, destroyedNodes := startMoveToPartialTarget(t)
	s.kill(3)
	s.runUntil(5*time.Second, "a promotion", func() bool { return s.getStatus(4).Serving })
	s.start(3)
	s.runFor(30 * time.Second)
	require.Equal(t, "former replica: waiting for its successor to have all history", s.getStatus(3).StalledReason)
	s.findReplica(4, 0).group.SetHistoryProblem("")
	s.verifyConvergence()
	require.Equal(t, []NodeID{3}, *destroyedNodes)
}

// unverifiedRestoreFactory fails as Restore does if no peer can read the versions of the unflushed entries.
type unverifiedRestoreFactory struct{ *testFactory }

func (unverifiedRestoreFactory) Restore(context.Context, GroupID, io.Reader) error {
	return errors.New("no peer's copy is verified")
}

// Node 3 returns damaged, with unflushed entries, and behind the leader's log.
func TestDamagedReplicaBehindTheLeadersLogKeepsItsUnflushedEntries(t *testing.T) {
	s := newSmallLogSimulator(t)
	s.getNode(3).machines.flushInterval = 1 << 40
	s.write(0, 5)
	s.runFor(100 * time.Millisecond)
	unflushedIndex := s.findReplica(3, 0).commitIndex
	s.kill(3)
	require.Less(t, s.getNode(3).machines.images[0].Index, unflushedIndex)
	stopLoad := s.startLoad(time.Millisecond)
	s.runFor(5 * time.Second)
	stopLoad()
	require.Greater(t, s.findReplica(1, 0).getBaseIndex(), unflushedIndex)

	s.getNode(3).machines.corrupt[0] = true
	s.wrapMachines = func(node *simulatedNode) MachineFactory { return unverifiedRestoreFactory{node.machines} }
	s.start(3)
	s.runFor(5 * time.Second)
	_, err := s.getNode(3).process.log.GetGroup(0).Entries(unflushedIndex, unflushedIndex+1, 0)
	require.NoError(t, err)
}
