package multiraft

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// getWallTime omits clockOffset, which changes with each start.
func (p *simulatedProcess) getWallTime() time.Time {
	return time.Unix(1_000_000, 0).Add(p.simulator.now)
}

// The stop of node 2 begins within jointStopInterval of node 3's, and ends after it.
func TestSlowStopOfAClusterTakesNoWitnesses(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.stopCleanly(3)
	s.runFor(jointStopInterval - announceTimeout - 200*time.Millisecond)
	s.stopCleanly(2)
	s.stopCleanly(1)
	s.start(2)
	s.start(3)
	s.write(0, 3)
}

func (s *simulator) checkWritable() error {
	if s.tryWrite(0, 10*time.Second) {
		return nil
	}
	return errors.New("a live majority acknowledges no write: " + s.getStatus(2).StalledReason)
}

func TestMajorityServesAfterAPowerLossBesideADeadNode(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.kill(3)
	s.cutPower(2)
	s.start(2)
	knownbug.ExpectFailure(t, "K10", s.checkWritable())
}

func TestGroupServesAfterAPowerLossBesideADiskFromBeforeAMove(t *testing.T) {
	s := newThreeReplicaSimulator(t, 4)
	disk := s.copyDisk(4)
	s.setDesiredNodes(0, 1, 2, 4)
	s.waitUntilHealthy()
	for _, node := range []NodeID{2, 4} {
		s.cutPower(node)
	}
	s.replaceDisk(4, disk)
	s.start(2)
	s.start(4)
	knownbug.ExpectFailure(t, "rec5-1", s.checkWritable())
}

func TestMajorityServesWhileTheWitnessIsDown(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	stopBesideDeadNode(s)
	s.kill(1)
	s.start(2)
	knownbug.ExpectFailure(t, "K11", s.checkWritable())
}

func TestWitnessWithStoppedClocksDoesNotConfirmARestoredDisk(t *testing.T) {
	require.NoError(t, checkRestoredDiskBesideStoppedClocks(t, false))
}

func TestRestoredDiskIsNotConfirmedIfItsOwnClockIsSetBackToo(t *testing.T) {
	knownbug.ExpectFailure(t, "K4", checkRestoredDiskBesideStoppedClocks(t, true))
}

// checkRestoredDiskBesideStoppedClocks stops both clocks of node 1 while the token expires on node 2, which then commits with node 3.
func checkRestoredDiskBesideStoppedClocks(t *testing.T, setsOwnClockBack bool) error {
	shortenTokenLifetime(t)
	s := newThreeReplicaSimulator(t, 3)
	disk := stopBesideDeadNode(s)
	pause, witnessNode := maxWitnessWait+5*time.Second, s.getNode(1)
	s.isolate(1)
	witnessNode.pausedUntil = s.now + pause
	s.schedule(pause, func() { witnessNode.clockOffset -= pause })
	s.start(2)
	s.write(0, 3)
	s.kill(3)
	s.replaceDisk(2, disk)
	s.runFor(witnessNode.pausedUntil - s.now)
	s.heal()
	// With Raft messages, nodes 1 and 2 would go on to overwrite those writes, which ends the simulation.
	s.dropMessage = func(m message) bool { return m.body.getKind() == kindRaft }
	s.reboot(2)
	if setsOwnClockBack {
		s.getNode(2).process.host.witness.claimed.stoppedAtUnixMs += uint64(pause.Milliseconds())
	}
	s.runFor(time.Second)
	if s.findReplica(2, 0).proof == proofComplete {
		return errors.New("a disk that lacks acknowledged writes counts as current")
	}
	return nil
}
