package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// stopCleanly stops a node as a signal does, unless it fails meanwhile.
func (s *simulator) stopCleanly(id NodeID) {
	node := s.getNode(id)
	p := node.process
	if p == nil {
		return
	}
	p.host.announceStop(p.getTime(), func() {})
	s.runFor(announceTimeout)
	if node.process != p {
		return
	}
	p.host.stop(ErrClosed)
	for _, w := range p.host.workers {
		w.runRound()
	}
	require.NoError(s.t, p.host.recordStop())
	s.kill(id)
}

func (s *simulator) reboot(id NodeID) {
	s.getNode(id).markerFS = vfs.NewMem()
	s.start(id)
}

func TestCleanRebootBesideANodeThatCannotWriteItsLogContinues(t *testing.T) {
	for name, isExhausted := range map[string]bool{"full disk": true, "hung disk": false} {
		t.Run(name, func(t *testing.T) {
			s := newThreeReplicaSimulator(t, 3)
			s.getNode(3).isDiskExhausted, s.getNode(3).diskStalledUntil = isExhausted, s.now+time.Minute
			s.write(0, 3)
			s.runFor(2 * time.Second)
			s.stopCleanly(2)
			s.reboot(2)
			require.NoError(t, s.checkWritable())
		})
	}
}

func TestCleanRebootBesideADeadNodeContinues(t *testing.T) {
	for _, rebooted := range []NodeID{1, 2} {
		s := newThreeReplicaSimulator(t, 3)
		s.kill(3)
		for range 2 {
			s.write(0, 3)
			s.stopCleanly(rebooted)
			s.reboot(rebooted)
		}
		s.write(0, 3)
		s.start(3)
		s.verifyConvergence()
	}
}

// stopBesideDeadNode returns the disk of node 2 after a stop that only node 1 has witnessed. Node 3 runs again.
func stopBesideDeadNode(s *simulator) simulatedDisk {
	s.kill(3)
	s.stopCleanly(2)
	s.start(3)
	s.write(0, 3)
	return s.copyDisk(2)
}

// Nodes 2 and 3 commit without the witness. It must not confirm the same stop again.
func TestRestoredDiskOfACleanStopIsNotConfirmed(t *testing.T) {
	for name, restartsWitness := range map[string]bool{"same witness process": false, "restarted witness": true} {
		t.Run(name, func(t *testing.T) {
			s := newThreeReplicaSimulator(t, 3)
			disk := stopBesideDeadNode(s)
			s.start(2)
			s.waitUntilHealthy()
			s.isolate(1)
			s.write(0, 3)
			s.runFor(3 * time.Second) // Node 1 steps down, and forgets what node 2 had acknowledged.
			s.kill(3)
			s.replaceDisk(2, disk)
			if restartsWitness {
				s.kill(1)
				s.start(1)
			}
			s.heal()
			s.reboot(2)

			s.requireNoWrites()
			s.start(3)
			s.verifyConvergence()
		})
	}
}

// If node 2 committed with node 3 now, the witness would later confirm a copy of its disk.
func TestStartWaitsForAWitnessEvenWithAMarker(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	stopBesideDeadNode(s)
	s.isolate(1)
	s.start(2)
	s.runFor(time.Second)
	require.Nil(t, s.findReplica(2, 0).node)
	require.Contains(t, s.getStatus(2).StalledReason, "nodes [1]")
	s.heal()
	s.verifyConvergence()
}

// shortenTokenLifetime keeps the simulated waits short. The test must not be parallel.
func shortenTokenLifetime(t *testing.T) {
	lifetime, wait := tokenLifetime, maxWitnessWait
	tokenLifetime, maxWitnessWait = 4*time.Second, 4500*time.Millisecond
	t.Cleanup(func() { tokenLifetime, maxWitnessWait = lifetime, wait })
}

// The operator rightly confirms the first start. The witness, which heard nothing of it, must not confirm the second.
func TestConfirmedStartWithoutWitnessDoesNotVouchForARestoredDisk(t *testing.T) {
	shortenTokenLifetime(t)
	s := newThreeReplicaSimulator(t, 3)
	disk := stopBesideDeadNode(s)
	s.isolate(1)
	s.reboot(2)
	s.runFor(200 * time.Millisecond)
	s.getNode(2).process.host.ConfirmDisk()
	s.write(0, 3)
	s.kill(3)
	s.replaceDisk(2, disk)
	s.runFor(100 * time.Millisecond)
	s.heal()
	s.reboot(2)

	s.requireNoWrites()
	s.start(3)
	s.verifyConvergence()
}

func TestStartContinuesWithoutALostWitnessAfterTheExpiry(t *testing.T) {
	shortenTokenLifetime(t)
	s := newThreeReplicaSimulator(t, 3)
	stopBesideDeadNode(s)
	s.kill(1)
	s.start(2)
	s.runFor(maxWitnessWait)
	s.write(0, 3)
	s.start(1)
	s.verifyConvergence()
}

func TestAnyMajorityStartsAfterTheClusterHasStopped(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	for _, id := range []NodeID{3, 2, 1} {
		s.stopCleanly(id)
	}
	s.start(2)
	s.start(3)
	s.write(0, 3)
	s.start(1)
	s.verifyConvergence()
}

func TestAnyMajorityStartsAfterAStopBesideAFullDiskWhoseLogHasSpace(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.getNode(1).isDiskExhausted = true
	for _, id := range []NodeID{2, 3, 1} {
		s.stopCleanly(id)
	}
	s.getNode(1).isDiskExhausted = false
	s.start(1)
	s.start(2)
	require.NoError(t, s.checkWritable())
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
	if f.random.IntN(2) == 0 {
		f.getNode(target).markerFS = vfs.NewMem()
	}
	f.schedule(f.drawDuration(100*time.Millisecond), func() { f.start(target) })
	f.runFor(f.drawDuration(300 * time.Millisecond))
	for _, id := range lagging {
		f.isolate(id)
	}
	f.runFor(100 * time.Millisecond)
	if f.random.IntN(2) == 0 {
		f.getNode(target).process.host.ConfirmDisk()
	}
	f.runFor(f.drawDuration(maxWitnessWait + 2*time.Second))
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
	f.runFor(f.drawDuration(3 * time.Second))
	for _, id := range holders {
		f.start(id)
	}
}

func TestSimulationWithCleanStops(t *testing.T) {
	shortenTokenLifetime(t)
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
