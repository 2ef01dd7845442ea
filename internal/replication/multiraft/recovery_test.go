package multiraft

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

// newThreeReplicaSimulator returns group 0 on nodes 1, 2 and 3, led by node 1.
func newThreeReplicaSimulator(t *testing.T, nodeCount int) *simulator {
	s := newSimulator(t, 1, nodeCount)
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	s.write(0, 3)
	require.EqualValues(t, 1, s.findLeader(0))
	return s
}

func (s *simulator) getStatus(node NodeID) Status { return s.findReplica(node, 0).group.GetStatus() }

func (s *simulator) requireNoWrites() {
	s.t.Helper()
	require.False(s.t, s.tryWrite(0, 5*time.Second), s.describeReplicas())
}

// loseMajorityCopy commits entries on nodes 1 and 2 only, then rolls node 2 back.
// Node 1 holds the only copy. Nodes 2 and 3 are down.
func loseMajorityCopy(s *simulator) {
	backup := s.copyDisk(2)
	s.kill(3)
	s.write(0, 3)
	s.replaceDisk(2, backup)
}

func isRaftMessage(m message, kind pb.MessageType) bool {
	body, isRaft := m.body.(raftMessage)
	return isRaft && body.GetType() == kind
}

// Without the durable flag, the second restart finds a current marker and votes.
func TestRecoveryStep1FlagSurvivesSecondRestart(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	loseMajorityCopy(s)
	s.kill(1)
	s.start(2)
	s.runFor(100 * time.Millisecond)
	s.kill(2)
	s.start(2)
	s.start(3)

	s.requireNoWrites()
	require.False(t, s.getStatus(2).Serving)
	require.Contains(t, s.getStatus(2).StalledReason, "nodes [1]")
	s.start(1)
	s.verifyConvergence()
}

// The old disk names only nodes 1 and 3, but the only copy of some entries is on node 4.
func TestRecoveryStep2AsksVotersOfNewerConfigurations(t *testing.T) {
	s := newThreeReplicaSimulator(t, 4)
	backup := s.copyDisk(2)
	s.setDesiredNodes(0, 4, 2, 3)
	s.runUntil(10*time.Second, "node 4 as the leader", func() bool { return s.isHealthy() && s.findLeader(0) == 4 })
	s.kill(3)
	s.write(0, 3)
	s.kill(4)
	s.replaceDisk(2, backup)
	s.start(2)
	s.start(3)

	s.requireNoWrites()
	require.Contains(t, s.getStatus(2).StalledReason, "nodes [4]")
	s.start(4)
	s.verifyConvergence()
}

// In the leader's term, the replica would be told to commit entries that it has lost.
func TestRecoveryStep3ForcesNewTerm(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	backup := s.copyDisk(2)
	s.write(0, 3)
	term := s.getStatus(1).Term
	s.replaceDisk(2, backup)
	s.start(2)

	s.runUntil(time.Second, "the end of polling", func() bool { return s.findReplica(2, 0) != nil && s.findReplica(2, 0).node != nil })
	r := s.findReplica(2, 0)
	require.Equal(t, term+1, r.log.GetHardState().GetTerm())
	require.EqualValues(t, r.id, r.log.GetHardState().GetVote())
	s.verifyConvergence()
	require.Greater(t, s.getStatus(1).Term, term)
}

// After the poll, nodes 2 and 3 are a majority that lacks committed entries.
func TestRecoveryStep4RefusesVotesForShorterLogs(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	loseMajorityCopy(s)
	s.dropMessage = func(m message) bool { return isRaftMessage(m, pb.MsgApp) && m.from.GetNodeID() == 1 }
	s.start(2)
	s.start(3)
	s.runUntil(time.Second, "the end of polling", func() bool { return s.findReplica(2, 0) != nil && s.findReplica(2, 0).recovery.IsCatchingUp() })
	s.kill(1)
	s.dropMessage = nil
	s.kill(2)
	s.start(2)

	s.requireNoWrites()
	require.Contains(t, s.getStatus(2).StalledReason, "replicate entry")
	s.start(1)
	s.verifyConvergence()
}

func TestScenarioWipedFollower(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	backup, firstID := s.copyDisk(2), s.findReplica(2, 0).id
	for _, loseData := range []func(){func() { s.wipeDisk(2) }, func() { s.replaceDisk(2, backup) }} {
		previousID := s.findReplica(2, 0).id
		s.kill(3)
		s.write(0, 20)
		loseData()
		s.kill(1)
		s.start(2)
		s.start(3)

		s.requireNoWrites()
		s.start(1)
		s.verifyConvergence()
		require.NotContains(t, []ReplicaID{firstID, previousID}, s.findReplica(2, 0).id)
	}
}

func TestScenarioPowerLossAndDamage(t *testing.T) {
	for name, isDamaged := range map[string]bool{"intact": false, "the longest log is on a damaged replica": true} {
		t.Run(name, func(t *testing.T) {
			s := newThreeReplicaSimulator(t, 3)
			s.isolate(1)
			s.tryWrite(0, 100*time.Millisecond)
			for _, node := range s.nodes {
				s.cutPower(node.id)
			}
			s.heal()
			s.getNode(1).machines.corrupt[0] = isDamaged
			for _, node := range s.nodes {
				s.start(node.id)
			}
			s.verifyConvergence()
			s.requireRebuild(1, isDamaged)
		})
	}
}

func TestWipedPeerCannotVouchUntilDiskIsConfirmed(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.wipeDisk(1)
	s.cutPower(2)
	s.start(1)
	s.start(2)

	s.requireNoWrites()
	require.Contains(t, s.getStatus(2).StalledReason, "nodes [1]")
	s.confirmDisk(2)
	s.verifyConvergence()
}

func TestRecoveryEndsWhenDeadVoterIsRemoved(t *testing.T) {
	s := newSimulator(t, 1, 6)
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3, 4, 5}})
	s.kill(5)
	s.cutPower(4)
	s.start(4)
	s.write(0, 30)
	require.Contains(t, s.getStatus(4).StalledReason, "nodes [5]")
	s.setDesiredNodes(0, 1, 2, 3, 4, 6)
	s.verifyConvergence()
}

func TestRequiredEntryIsLoweredWhenItsHolderLosesIt(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	backup := s.copyDisk(1)
	s.dropMessage = func(m message) bool { return m.body.getKind() == kindRaft }
	s.tryWrite(0, 100*time.Millisecond)
	for _, node := range []NodeID{2, 3} {
		s.cutPower(node)
		s.start(node)
	}
	s.runFor(time.Second)
	require.True(t, s.findReplica(2, 0).recovery.IsCatchingUp())
	s.replaceDisk(1, backup)
	s.start(1)
	s.dropMessage = nil
	s.verifyConvergence()
}

func TestSoleVoterWithoutAMarkerWaitsForConfirmation(t *testing.T) {
	s := newSimulator(t, 1, 1)
	s.bootstrap(map[GroupID][]NodeID{0: {1}})
	s.kill(1)
	s.start(1)
	s.write(0, 3)
	s.cutPower(1)
	for range 2 {
		s.kill(1)
		s.start(1)
		require.False(t, s.tryWrite(0, time.Minute))
		require.Contains(t, s.getStatus(1).StalledReason, "rootdiff node confirm-disk 1")
		require.Contains(t, s.getHost(1).DescribeDiskProofProblem(), "rootdiff node confirm-disk 1")
	}
	s.confirmDisk(1)
	s.verifyConvergence()
	require.Empty(t, s.getHost(1).DescribeDiskProofProblem())
}

func TestFormerSoleVoterFindsItsGrownGroup(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.bootstrap(map[GroupID][]NodeID{MetadataGroup: {1}})
	backup := s.copyDisk(1)
	s.setDesiredNodes(MetadataGroup, 2, 1, 3)
	s.runUntil(10*time.Second, "node 2 as the leader", func() bool { return s.isHealthy() && s.findLeader(MetadataGroup) == 2 })
	s.write(MetadataGroup, 3)
	s.replaceDisk(1, backup)
	s.start(1)
	s.getNode(1).process.host.SetDesiredNodes(MetadataGroup, 0, []NodeID{1})
	s.write(MetadataGroup, 200)
	s.verifyConvergence()
}

func TestRollbackThatMarkerMissesStartsRecovery(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.kill(2)
	backup, markerFS := s.copyDisk(2), vfs.NewMem()
	_, err := vfs.Clone(s.getNode(2).markerFS, markerFS, "marker", "marker")
	require.NoError(t, err)
	s.start(2)
	s.write(0, 3)
	s.verifyConvergence()
	s.replaceDisk(2, backup)
	s.getNode(2).markerFS = markerFS
	s.start(2)
	s.verifyConvergence()
}

func TestRepeatedBootstrapOnOldDiskIsUnproven(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.bootstrap(map[GroupID][]NodeID{MetadataGroup: {1, 2, 3}})
	for _, node := range s.nodes {
		s.kill(node.id)
	}
	backup, groups := s.copyDisk(2), map[GroupID][]NodeID{0: {1, 2, 3}}
	s.bootstrap(groups)
	s.kill(3)
	s.write(0, 3)
	s.kill(1)
	s.replaceDisk(2, backup)
	s.startProcess(s.getNode(2), groups)
	s.start(3)

	s.requireNoWrites()
	s.start(1)
	s.verifyConvergence()
}

// The old disk names no other voter, and the voters that joined later are unreachable.
func TestFormerSoleVoterDoesNotForkItsGroup(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.bootstrap(map[GroupID][]NodeID{0: {1}})
	backup := s.copyDisk(1)
	s.setDesiredNodes(0, 2, 1, 3)
	s.runUntil(10*time.Second, "node 2 as the leader", func() bool { return s.isHealthy() && s.findLeader(0) == 2 })
	s.write(0, 3)
	s.replaceDisk(1, backup)
	s.isolate(1)
	s.start(1)

	s.runFor(time.Minute)
	require.False(t, s.getStatus(1).Serving)
	require.Contains(t, s.getStatus(1).StalledReason, "only voter")
	s.heal()
	s.verifyConvergence()
}

func TestSoleVoterOfReplicatedClusterWaitsForConfirmation(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.bootstrap(map[GroupID][]NodeID{0: {1}})
	s.write(0, 3)
	s.cutPower(1)
	s.start(1)
	s.requireNoWrites()
	s.confirmDisk(1)
	s.verifyConvergence()
}
