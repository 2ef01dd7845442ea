package multiraft

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// rebuildRecorder records that a snapshot replaced the machine of a damaged replica of group 0.
type rebuildRecorder struct {
	MachineFactory
	process *simulatedProcess
}

func (f rebuildRecorder) Restore(ctx context.Context, id GroupID, snapshot io.Reader) error {
	group := f.process.host.GetGroup(id)
	isDamaged := id == 0 && group != nil && group.replica.damage != nil
	err := f.MachineFactory.Restore(ctx, id, snapshot)
	f.process.hasRebuilt = f.process.hasRebuilt || isDamaged && err == nil
	return err
}

// wasRebuilt reports whether the node's first replica of group 0 was found damaged and then rebuilt in place.
// The snapshot of a lagging replica does not count.
func (s *simulator) wasRebuilt(node NodeID) bool {
	r := s.findReplica(node, 0)
	if r == nil || r.damage != nil {
		return false
	}
	return r.id == ReplicaID(node) && s.getNode(node).process.hasRebuilt
}

// requireRebuild requires a rebuild of the node's replica of group 0, or else that it has its first ID and machine.
func (s *simulator) requireRebuild(node NodeID, isExpected bool) {
	s.t.Helper()
	require.Equal(s.t, isExpected, s.wasRebuilt(node), "rebuild of node %d", node)
	if !isExpected {
		require.EqualValues(s.t, node, s.findReplica(node, 0).id)
		require.Zero(s.t, s.getStats(node).SnapshotsReceived)
	}
}

func TestRebuildToleratesTheLossOfAnotherDisk(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.write(0, 40)
	s.runFor(time.Second)
	s.snapshotDuration = 1500 * time.Millisecond
	s.findReplica(3, 0).group.ReportDamage(errors.New("missing file"))
	s.runUntil(5*time.Second, "a snapshot", func() bool { return s.getNode(1).process.host.sendingSnapshots.Load() > 0 })
	s.wipeDisk(2)
	s.start(2)
	s.verifyConvergence()
	require.EqualValues(t, 3, s.findReplica(3, 0).id)
}

func TestDamagedVoterIsRebuiltBesideADeadOne(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.kill(3)
	s.findReplica(2, 0).group.ReportDamage(errors.New("bad checksum"))
	s.runUntil(5*time.Second, "a rebuild", func() bool { return s.wasRebuilt(2) && s.getStatus(2).Serving })
	s.write(0, 3)
}

func TestDamagedVoterFormsAQuorumDuringItsRebuild(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.write(0, 20)
	s.kill(3)
	s.runFor(time.Second)
	s.snapshotDuration = time.Minute
	s.findReplica(2, 0).group.ReportDamage(errors.New("bad checksum"))
	require.False(t, s.getStatus(2).Serving)

	s.write(0, 300)
	require.False(t, s.wasRebuilt(2))
	require.EqualValues(t, 2, s.findReplica(2, 0).id)
	require.Contains(t, s.getNode(2).machines.images, GroupID(0))
	require.Contains(t, s.getStatus(2).StalledReason, "bad checksum")
	s.start(3)
	s.runFor(time.Minute)
	s.verifyConvergence()
	s.requireRebuild(2, true)
}

func TestDamagedReplicasOnLowDisksKeepUnflushedEntries(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.retentionBytes = 4 << 10
	for _, node := range s.nodes {
		node.machines.flushInterval, node.machines.stalledFlushCount = 1<<40, new(int)
	}
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	s.write(0, 300)
	for _, node := range s.nodes {
		node.logSpaceBytes = 1
		s.findReplica(node.id, 0).group.ReportDamage(errors.New("transient read error"))
	}
	s.runFor(20 * time.Second)
	for _, node := range s.nodes {
		s.kill(node.id)
		s.start(node.id)
	}
	s.verifyConvergence()
}

func TestSoleReplicaSurvivesTheLossOfItsSuccessor(t *testing.T) {
	s := newSimulator(t, 1, 2)
	s.bootstrap(map[GroupID][]NodeID{0: {1}})
	s.write(0, 40)
	s.setDesiredNodes(0, 2)
	s.runUntil(5*time.Second, "a replica on node 2", func() bool { return s.findReplica(2, 0) != nil })
	s.findReplica(2, 0).group.SetHistoryProblem("partial")
	s.runFor(5 * time.Second)
	s.wipeDisk(2)
	s.write(0, 3)
	s.start(2)
	s.verifyConvergence()
}

func TestRebootedLearnerDoesNotBlockTheReplacementOfADeadVoter(t *testing.T) {
	s := newThreeReplicaSimulator(t, 4)
	s.write(0, 40)
	s.runFor(time.Second)
	s.kill(3)
	s.snapshotDuration = time.Second
	s.setDesiredNodes(0, 1, 2, 4)
	s.runUntil(5*time.Second, "a snapshot", func() bool { return s.getNode(1).process.host.sendingSnapshots.Load() > 0 })
	s.cutPower(4)
	s.start(4)
	s.verifyConvergence()
}

func TestUnprovenReplicaReleasesFlushedEntriesOnALowDisk(t *testing.T) {
	s := newSimulator(t, 1, 4)
	s.retentionBytes = 4 << 10
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}, 1: {1, 2, 4}})
	s.kill(3)
	s.write(0, 1500)
	s.cutPower(2)
	s.start(2)
	node := s.getNode(2)
	node.logSpaceBytes = node.process.log.Stats().RetainedBytes
	s.write(1, 1500)
	require.False(t, s.findReplica(2, 0).recovery.CanJoinRaft())
	require.Less(t, node.process.log.Stats().RetainedBytes, node.logSpaceBytes)
	s.start(3)
	s.verifyConvergence()
}

// restoreRecorder records the durable index that a snapshot of group 0 replaces.
type restoreRecorder struct {
	*testFactory
	durableIndex *uint64
}

func (f restoreRecorder) Restore(ctx context.Context, id GroupID, snapshot io.Reader) error {
	if id == 0 {
		*f.durableIndex = f.images[id].Index
	}
	return f.testFactory.Restore(ctx, id, snapshot)
}

func TestReturningReplicaFlushesItsLogBeforeASnapshot(t *testing.T) {
	s := newSmallLogSimulator(t)
	s.getNode(3).machines.flushInterval = 1 << 40
	s.write(0, 5)
	committedIndex := s.findReplica(1, 0).commitIndex
	s.write(0, 2)
	s.kill(3)
	require.Less(t, s.getNode(3).machines.images[0].Index, committedIndex)
	stopLoad := s.startLoad(time.Millisecond)
	s.runFor(5 * time.Second)
	stopLoad()
	var durableIndex uint64
	s.wrapMachines = func(node *simulatedNode) MachineFactory { return restoreRecorder{node.machines, &durableIndex} }
	s.start(3)
	s.verifyConvergence()
	require.GreaterOrEqual(t, durableIndex, committedIndex)
}
