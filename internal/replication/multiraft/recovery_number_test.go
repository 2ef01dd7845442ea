package multiraft

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/recovery"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// runWithoutMarker starts node 2 where its marker is out of reach. restore gives it the earlier disk and that marker.
func (s *simulator) runWithoutMarker() (restore func()) {
	s.kill(2)
	node := s.getNode(2)
	disk, markerFS := s.copyDisk(2), node.markerFS
	s.startInContainer(2)
	s.waitUntilHealthy()
	return func() { s.restoreWithMarker(disk, markerFS) }
}

// restoreWithMarker restarts node 2 from disk, which the marker in markerFS must match.
func (s *simulator) restoreWithMarker(disk simulatedDisk, markerFS *vfs.MemFS) {
	node := s.getNode(2)
	s.replaceDisk(2, disk)
	node.markerFS = markerFS
	s.start(2)
	require.Equal(s.t, raftlog.Current, node.process.log.GetDiskState())
}

// checkRestoredDiskElectsNoLeader has nodes 1 and 2 commit without lagging, which then meets the restored node 2 alone.
func (s *simulator) checkRestoredDiskElectsNoLeader(lagging NodeID, restore func()) error {
	s.kill(lagging)
	s.write(0, 3)
	s.kill(1)
	restore()
	// A leader would go on to overwrite those writes, which ends the simulation.
	s.dropMessage = func(m message) bool { return isRaftMessage(m, pb.MsgApp) }
	s.start(lagging)
	for range 500 {
		s.runFor(10 * time.Millisecond)
		if s.findReplica(2, 0).leader != 0 {
			return errors.New("two replicas that lack acknowledged writes have elected a leader")
		}
	}
	s.dropMessage = nil
	s.start(1)
	s.verifyConvergence()
	return nil
}

func TestLeftoverMarkerDoesNotProveARestoredDisk(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	require.NoError(t, s.checkRestoredDiskElectsNoLeader(3, s.runWithoutMarker()))
}

func TestLeftoverMarkerDoesNotProveARestoredDiskToALaterMember(t *testing.T) {
	s := newThreeReplicaSimulator(t, 4)
	restore := s.runWithoutMarker()
	s.setDesiredNodes(0, 1, 2, 4)
	s.verifyConvergence()
	require.NoError(t, s.checkRestoredDiskElectsNoLeader(4, restore))
}

func TestLeftoverMarkerDoesNotProveARestoredDiskToARestoredPeer(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	peerDisk := s.copyDisk(3)
	restore := s.runWithoutMarker()
	s.replaceDisk(3, peerDisk)
	s.reboot(3)
	s.verifyConvergence()
	require.NoError(t, s.checkRestoredDiskElectsNoLeader(3, restore))
}

// Node 3 is down during the recovery of node 2, and so gets no poll. The operator has not deleted the marker as declared.
func TestLeftoverMarkerDoesNotProveARestoredDiskToAVoterThatMissedTheRecovery(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.kill(2)
	disk, markerFS := s.copyDisk(2), s.getNode(2).markerFS
	s.kill(3)
	s.startInContainer(2)
	s.runFor(time.Second)
	require.NoError(t, s.getHost(2).ConfirmDisk(true))
	s.write(0, 1)
	s.start(3)
	s.verifyConvergence()
	require.NoError(t, s.checkRestoredDiskElectsNoLeader(3, func() { s.restoreWithMarker(disk, markerFS) }))
}

func TestLeaderStopsSendingRecoveryNumbersThatItsVotersHave(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.runWithoutMarker()
	s.runFor(15 * time.Second)
	s.dropMessage = func(m message) bool {
		require.NotEqual(t, kindRecoveryNotice, m.body.getKind())
		return false
	}
	s.runFor(time.Second)
}

// Node 1 resumes as the leader of a term that the restored node 2 has not seen end.
func TestRestoredDiskAcknowledgesNothingToADeposedLeader(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.kill(2)
	disk, markerFS := s.copyDisk(2), s.getNode(2).markerFS
	s.dropMessage = func(m message) bool {
		return m.body.getKind() == kindRaft && m.to.GetNodeID() == 1 && m.from.GetNodeID() == 2
	}
	s.startInContainer(2)
	s.runUntil(time.Second, "the answers", func() bool {
		r := s.findReplica(2, 0)
		return r != nil && r.recovery.CanJoinRaft()
	})
	s.isolate(1)
	s.getNode(1).pausedUntil = s.now + 5*time.Second
	s.write(0, 3)
	require.NotNil(t, s.findReplica(1, 0).leadership)
	s.kill(3)
	s.replaceDisk(2, disk)
	s.getNode(2).markerFS, s.dropMessage = markerFS, nil
	s.heal()
	s.start(2)
	require.False(t, s.tryWrite(0, 10*time.Second))
	s.start(3)
	s.verifyConvergence()
}

// The leader's commit index counts on entries that the later run has stored. The restored log has others at those indexes.
func TestRestoredDiskCommitsNoStaleTail(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.bootstrap(map[GroupID][]NodeID{0: {2, 1, 3}})
	s.isolate(2)
	for range 20 {
		s.submitWrite(0, func() {})
		s.runFor(20 * time.Millisecond)
	}
	s.kill(2)
	s.heal()
	s.setDesiredNodes(0, 1, 2, 3)
	s.write(0, 3)
	restore := s.runWithoutMarker()
	s.write(0, 1)
	s.runFor(time.Second)
	s.blockedLinks[[2]NodeID{2, 1}], s.blockedLinks[[2]NodeID{2, 3}] = true, true
	restore()
	s.runFor(time.Second)
	s.heal()
	s.verifyConvergence()
}

// Only node 3 has answered the later run. If the leader did not learn that, node 2 would start to recover when the leader dies.
func TestLeaderLearnsARecoveryNumberFromAFollower(t *testing.T) {
	for _, isLeaderDead := range []bool{false, true} {
		s := newThreeReplicaSimulator(t, 3)
		s.kill(2)
		disk, markerFS := s.copyDisk(2), s.getNode(2).markerFS
		s.blockedLinks[[2]NodeID{2, 1}] = true
		if isLeaderDead {
			s.kill(1)
		}
		s.startInContainer(2)
		s.runFor(time.Second)
		s.kill(2)
		s.heal()
		s.start(1)
		s.runUntil(time.Minute, "node 1 as the leader", func() bool { return s.findLeader(0) == 1 })
		s.restoreWithMarker(disk, markerFS)
		s.runFor(15 * time.Second)
		s.kill(1)
		require.True(t, s.tryWrite(0, 10*time.Second), s.describeReplicas())
	}
}

func TestRecoveryOutranksTheNumbersThatItsPeersKnow(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	for _, node := range []NodeID{1, 3} {
		s.findReplica(node, 0).handleRecoveryNotice(recovery.Notice[ReplicaID]{ID: 2, Number: uint64(node) << 50})
	}
	s.cutPower(2)
	s.start(2)
	s.verifyConvergence()
	require.Greater(t, s.findReplica(2, 0).recovery.GetNumber(2), uint64(3<<50))
}

func TestSimulationWithLeftoverMarkers(t *testing.T) { simulateLeftoverMarkers(t, false, false) }

func TestSimulationWithLeftoverMarkersAndRestoredPeers(t *testing.T) {
	simulateLeftoverMarkers(t, true, false)
}

func TestSimulationWithLeftoverMarkersAndConfirmations(t *testing.T) {
	simulateLeftoverMarkers(t, false, true)
}

// restartAndConfirm restarts node 2 from its current disk, once or twice, with one of markers. The operator confirms it,
// and after a refusal may delete the other markers.
func (s *simulator) restartAndConfirm(markers []*vfs.MemFS) {
	node := s.getNode(2)
	for range 1 + s.random.IntN(2) {
		s.kill(2)
		node.markerFS = markers[s.random.IntN(len(markers))]
		s.start(2)
		s.runFor(s.drawDuration(1500 * time.Millisecond))
	}
	if s.getHost(2).ConfirmDisk(false) != nil && s.random.IntN(2) == 0 {
		for _, markerFS := range markers {
			if markerFS != node.markerFS {
				require.NoError(s.t, markerFS.RemoveAll("marker"))
			}
		}
		require.NoError(s.t, s.getHost(2).ConfirmDisk(true))
	}
}

// Node 2 alternates between two marker directories, and returns from copies of its disk. All wall clocks stand still. With
// restoresPeers, the node that will lag first recovers from its initial disk. With confirmsDisks, node 2 restarts beside it.
func simulateLeftoverMarkers(t *testing.T, restoresPeers, confirmsDisks bool) {
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount/8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulator(t, seed, 3)
			s.freezeWallClocks()
			s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
			s.lossRate = 0.02
			stopLoad := s.startLoad(40 * time.Millisecond)
			node, markers, disks := s.getNode(2), []*vfs.MemFS{s.getNode(2).markerFS, vfs.NewMem()}, []simulatedDisk{s.copyDisk(2)}
			peerDisks := map[NodeID]simulatedDisk{}
			if restoresPeers {
				peerDisks[1], peerDisks[3] = s.copyDisk(1), s.copyDisk(3)
			}
			for range 8 {
				lagging := NodeID(1 + 2*s.random.IntN(2))
				if restoresPeers {
					s.replaceDisk(lagging, peerDisks[lagging])
					s.reboot(lagging)
					s.waitUntilHealthy()
				}
				s.kill(lagging)
				if confirmsDisks {
					s.kill(2)
					disks = append(disks, s.copyDisk(2))
					s.restartAndConfirm(markers)
				}
				s.runFor(s.drawDuration(2 * time.Second))
				s.kill(2)
				disks = append(disks, s.copyDisk(2))
				s.replaceDisk(2, disks[max(len(disks)-1-s.random.IntN(3), 0)])
				node.markerFS = markers[s.random.IntN(2)]
				s.kill(4 - lagging)
				s.start(2)
				s.start(lagging)
				s.runFor(s.drawDuration(2 * time.Second))
				s.start(4 - lagging)
				s.waitUntilHealthy()
			}
			stopLoad()
			s.lossRate = 0
			s.verifyConvergence()
		})
	}
}
