package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/recovery"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// getWallTime omits clockOffset, which changes with each start.
func (p *simulatedProcess) getWallTime() time.Time {
	if !p.node.wallTime.IsZero() {
		return p.node.wallTime
	}
	return time.Unix(1_000_000, 0).Add(p.simulator.now)
}

func (s *simulator) freezeWallClocks() {
	for _, node := range s.nodes {
		node.wallTime = time.Unix(1_000_000, 0)
	}
}

func (s *simulator) getDirectoryID(directory *vfs.MemFS) string {
	if !slices.Contains(s.markerDirectories, directory) {
		s.markerDirectories = append(s.markerDirectories, directory)
	}
	return fmt.Sprint(slices.Index(s.markerDirectories, directory))
}

func (s *simulator) getHost(id NodeID) *Host { return s.getNode(id).process.host }

func (s *simulator) confirmDisk(id NodeID) {
	s.t.Helper()
	require.NoError(s.t, s.getHost(id).ConfirmDisk(false))
}

// stopCleanly stops a node as a signal does.
func (s *simulator) stopCleanly(id NodeID) {
	host := s.getHost(id)
	host.stop(ErrClosed)
	for _, w := range host.workers {
		w.runRound()
	}
	s.kill(id)
}

// reboot starts a stopped node in a new boot of its machine.
func (s *simulator) reboot(id NodeID) {
	s.getNode(id).bootCount++
	s.startInContainer(id)
}

// startInContainer starts a stopped node with an empty marker directory, from which the former one is out of reach.
func (s *simulator) startInContainer(id NodeID) {
	s.getNode(id).markerFS = vfs.NewMem()
	s.start(id)
}

// requireStallUntilConfirmed requires that node 2 waits for the node awaited, says so, and serves after a confirmation.
func (s *simulator) requireStallUntilConfirmed(awaited NodeID) {
	s.t.Helper()
	s.requireNoWrites()
	require.Regexp(s.t, fmt.Sprintf(`wait for nodes \[%d\].*rootdiff node confirm-disk 2`, awaited), s.getHost(2).DescribeDiskProofProblem())
	s.confirmDisk(2)
	s.write(0, 3)
	require.Empty(s.t, s.getHost(2).DescribeDiskProofProblem())
}

func TestRebootBesideADeadNodeWaitsForConfirmation(t *testing.T) {
	for name, stop := range map[string]func(*simulator, NodeID){"power loss": (*simulator).cutPower, "signal": (*simulator).stopCleanly} {
		t.Run(name, func(t *testing.T) {
			s := newThreeReplicaSimulator(t, 3)
			s.kill(3)
			for range 2 {
				stop(s, 2)
				s.reboot(2)
				s.requireStallUntilConfirmed(3)
			}
			s.start(3)
			s.verifyConvergence()
		})
	}
}

func TestRebootBesideANodeThatCannotWriteItsLogWaitsForConfirmation(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.getNode(3).diskStalledUntil = s.now + time.Minute
	s.write(0, 3)
	s.stopCleanly(2)
	s.reboot(2)
	s.requireStallUntilConfirmed(3)
}

func TestRebootBesideADiskFromBeforeAMoveWaitsForConfirmation(t *testing.T) {
	s := newThreeReplicaSimulator(t, 4)
	disk := s.copyDisk(4)
	s.setDesiredNodes(0, 1, 2, 4)
	s.waitUntilHealthy()
	s.cutPower(2)
	s.cutPower(4)
	s.replaceDisk(4, disk)
	s.start(2)
	s.start(4)
	s.requireStallUntilConfirmed(4)
}

// stopBesideDeadNode returns the disk of node 2 after a stop that only node 1 has seen. Node 3 runs again.
func stopBesideDeadNode(s *simulator) simulatedDisk {
	s.kill(3)
	s.stopCleanly(2)
	s.start(3)
	s.write(0, 3)
	return s.copyDisk(2)
}

func TestMajorityServesAfterAStopBesideADeadNode(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	stopBesideDeadNode(s)
	s.kill(1)
	s.start(2)
	require.True(t, s.tryWrite(0, 10*time.Second), s.describeReplicas())
}

func TestAnyMajorityStartsAfterTheClusterHasStopped(t *testing.T) {
	for _, interval := range []time.Duration{0, 10 * time.Second} {
		s := newThreeReplicaSimulator(t, 3)
		for _, id := range []NodeID{3, 2, 1} {
			s.stopCleanly(id)
			s.runFor(interval)
		}
		s.start(2)
		s.start(3)
		s.write(0, 3)
		s.start(1)
		s.verifyConvergence()
	}
}

// Nodes 2 and 3 commit while node 1 hears nothing and all its clocks stand still. It then meets the earlier disk of node 2.
func TestRestoredDiskOfACleanStopIsNotProvenWhileAllClocksStandStill(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		s := newThreeReplicaSimulator(t, 3)
		s.freezeWallClocks()
		disk := stopBesideDeadNode(s)
		pause, paused := 20*time.Second, s.getNode(1)
		s.isolate(1)
		paused.pausedUntil = s.now + pause
		s.schedule(pause, func() { paused.clockOffset -= pause })
		if isConfirmed {
			s.reboot(2)
			s.confirmDisk(2)
		} else {
			s.start(2)
		}
		s.write(0, 3)
		s.kill(3)
		s.replaceDisk(2, disk)
		s.runFor(paused.pausedUntil - s.now)
		s.heal()
		s.reboot(2)
		s.runFor(10 * time.Second)
		require.Equal(t, recovery.Polling, s.findReplica(2, 0).recovery.GetState())
		s.start(3)
		s.runFor(5 * time.Second) // Until node 1 has a leader again, its stopped clock falsifies its time of confirmation.
		s.verifyConvergence()
	}
}

// A confirmation would skip node 3, which could then not refuse the earlier disk.
func TestConfirmationIsRefusedBesideALeftoverMarker(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.kill(3)
	s.kill(2)
	for _, start := range []func(NodeID){s.startInContainer, s.start, s.startInContainer} {
		s.kill(2)
		start(2)
		s.runFor(3 * time.Second)
		require.ErrorContains(t, s.getHost(2).ConfirmDisk(false), "--marker-deleted: marker/0 on host host")
		s.requireNoWrites()
	}
	require.NoError(t, s.getHost(2).ConfirmDisk(true))
	s.write(0, 3)
	s.cutPower(2)
	s.start(2)
	s.requireStallUntilConfirmed(3)
}

func TestLeftoverMarkerIsForgottenOnceAllVotersHaveAnswered(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.runWithoutMarker()
	s.runFor(2 * time.Second)
	s.kill(2)
	s.start(2)
	require.Empty(t, s.getNode(2).process.log.ListLeftoverMarkers())
}

// The first copy is confirmed while no peer hears it, and leaves its marker. The second is older.
func TestConfirmedCopyThatNoVoterHasSeenDoesNotOutrankALaterRecovery(t *testing.T) {
	for seed := range uint64(8) {
		s := newSimulator(t, seed, 3)
		s.freezeWallClocks()
		s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
		s.kill(2)
		olderDisk := s.copyDisk(2)
		s.isolate(2)
		s.reboot(2)
		s.confirmDisk(2)
		s.runFor(time.Second)
		s.kill(2)
		disk, markerFS := s.copyDisk(2), s.getNode(2).markerFS
		s.heal()
		s.replaceDisk(2, olderDisk)
		s.startInContainer(2)
		s.waitUntilHealthy()
		require.NoError(t, s.checkRestoredDiskElectsNoLeader(3, func() { s.restoreWithMarker(disk, markerFS) }))
	}
}

func TestTwoCopiesOfADiskGetDifferentRecoveryNumbers(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.freezeWallClocks()
	s.kill(2)
	olderDisk := s.copyDisk(2)
	s.reboot(2)
	s.waitUntilHealthy()
	s.kill(2)
	disk, markerFS := s.copyDisk(2), s.getNode(2).markerFS
	s.replaceDisk(2, olderDisk)
	s.startInContainer(2)
	s.waitUntilHealthy()
	require.NoError(t, s.checkRestoredDiskElectsNoLeader(3, func() { s.restoreWithMarker(disk, markerFS) }))
}

// stopWithFormerNodeRecord kills a node whose last write is a node record of version 1, with the proof of a stop.
func (s *simulator) stopWithFormerNodeRecord(id NodeID) {
	var batch raftlog.Batch
	batch.SetNodeMetadata(wire.AppendUvarints(nil, 1, 1, 1, 0, 77, 1, 1, 99, 1_000_000_000))
	require.NoError(s.t, s.getNode(id).process.log.Write(&batch))
	s.kill(id)
}

func TestFirstStartInThisFormatPollsInEveryGroupWithOtherVoters(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}, 1: {2}})
	s.kill(3)
	s.stopWithFormerNodeRecord(2)
	s.start(2)
	require.Equal(t, raftlog.Current, s.getNode(2).process.log.GetDiskState())
	s.write(1, 3)
	s.requireStallUntilConfirmed(3)
	s.kill(2)
	s.start(2)
	s.write(0, 3)
}

// injectRestoredStop stops a node beside a dead one, and runs it again while one random minority is cut off. It then
// restores the disk of that stop, and leaves it with that minority. An operator may confirm the first start.
func (f *faultSchedule) injectRestoredStop() {
	nodes := f.drawNodes()
	target, dead := nodes[0], nodes[1]
	f.setDesiredNodes(0, nodes...)
	f.waitUntilHealthy()
	f.kill(dead)
	f.runFor(f.drawDuration(time.Second))
	f.stopCleanly(target)
	disk, others := f.copyDisk(target), nodes[1:]
	f.start(dead)
	f.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	lagging, holders := others[:len(others)/2], others[len(others)/2:]
	start := []func(NodeID){f.reboot, f.start}[f.random.IntN(2)]
	f.schedule(f.drawDuration(100*time.Millisecond), func() { start(target) })
	f.runFor(f.drawDuration(300 * time.Millisecond))
	for _, id := range lagging {
		f.isolate(id)
	}
	f.runFor(100 * time.Millisecond)
	if f.random.IntN(2) == 0 {
		f.confirmDisk(target)
	}
	f.runFor(f.drawDuration(6500 * time.Millisecond))
	for _, id := range holders {
		f.kill(id)
	}
	f.replaceDisk(target, disk)
	if f.random.IntN(3) == 0 {
		f.kill(lagging[0])
		f.start(lagging[0])
	}
	f.heal()
	f.reboot(target)
	if f.random.IntN(3) == 0 {
		f.kill(target)
		f.start(target)
	}
	f.runFor(f.drawDuration(3 * time.Second))
	for _, id := range holders {
		f.start(id)
	}
}

func TestSimulationWithCleanStops(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFaultSchedule(t, seed)
			f.bootstrap(map[GroupID][]NodeID{0: f.drawNodes(), 1: f.drawNodes()})
			stopLoad := f.startLoad(20 * time.Millisecond)
			f.lossRate, f.maxDelay = f.random.Float64()*0.05, f.drawDuration(10*time.Millisecond)
			for range 3 {
				f.injectRestoredStop()
				f.waitUntilHealthy()
			}
			f.lossRate, f.maxDelay = 0, time.Millisecond
			stopLoad()
			f.verifyConvergence()
		})
	}
}

// The successor's recovery number would not defeat the leftover marker, since the first voter can continue without it.
func TestFirstOfTwoVotersWaitsForConfirmation(t *testing.T) {
	s := startSoleReplicaMove(t, func(r *replica) bool { return len(r.configuration.Voters) == 2 && r.lastWrite == nil })
	s.trustsSoleVoter = true
	s.kill(1)
	s.startInContainer(1)
	require.False(t, s.tryWrite(0, 20*time.Second))
	require.Contains(t, s.getHost(1).DescribeDiskProofProblem(), "wait for an operator")
	require.Error(t, s.getHost(1).ConfirmDisk(false))
	require.NoError(t, s.getHost(1).ConfirmDisk(true))
	s.verifyConvergence()
}
