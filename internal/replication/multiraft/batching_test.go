package multiraft

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
)

// reportQueueing keeps controller at a delay with which even one group proposes in rounds.
func (p *simulatedProcess) reportQueueing(controller *admission.Controller) {
	for range 40 {
		controller.Observe(p.getTime(), admission.CommitStage, 20*time.Millisecond)
	}
	p.simulator.schedule(100*time.Millisecond, func() {
		if p.node.process == p {
			p.reportQueueing(controller)
		}
	})
}

func newBusySimulator(t *testing.T) *simulator {
	s := newSimulator(t, 1, 3)
	s.isBusy = true
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	s.waitUntilHealthy()
	s.write(0, 3)
	return s
}

// Faults arrive while reads wait for proposals, and while followers hold back entries.
func TestSimulationWithBatching(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*scheduleCount+1)/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFaultSchedule(t, seed)
			f.isBusy = true
			f.injectFaultsAndVerify()
		})
	}
}

func TestProposalConfirmsTheReadsBeforeIt(t *testing.T) {
	s := newBusySimulator(t)
	s.dropMessage = func(m message) bool {
		body, isRaft := m.body.(raftMessage)
		_, isCheck := m.body.(leadershipCheck)
		require.False(t, isCheck || isRaft && body.GetType() == pb.MsgHeartbeat && len(body.GetContext()) > 0, "a read took messages of its own")
		return false
	}
	var results []error
	for range 50 {
		s.submitWrite(0, func() {})
		s.submitRead(s.findReplica(1, 0), func(err error) { results = append(results, err) })
		s.runFor(7 * time.Millisecond)
	}
	s.runFor(150 * time.Millisecond)
	require.Equal(t, make([]error, 50), results)
}

func TestReplacedProposalConfirmsNoRead(t *testing.T) {
	s := newBusySimulator(t)
	s.isolate(1)
	for range 40 {
		s.submitWrite(0, func() {})
		// The checker reports a read that misses an entry of the next leader.
		s.submitRead(s.findReplica(1, 0), func(error) {})
		s.runFor(25 * time.Millisecond)
	}
	s.heal()
	s.waitUntilHealthy()
	s.verifyConvergence()
}

func TestFollowerAppliesDeferredEntriesForAReadOrInTime(t *testing.T) {
	s := newBusySimulator(t)
	deferredCount := 0
	for round := range 20 {
		s.write(0, 1)
		index, follower := s.getStatus(1).AppliedIndex, s.findReplica(3, 0)
		s.runUntil(time.Second, "the follower knows the commit", func() bool { return follower.commitIndex >= index })
		if follower.applyDueTick != 0 {
			deferredCount++
		}
		timeout := (maxDeferredApplyTicks + 2) * tickInterval
		if round%2 == 0 {
			timeout = 20 * time.Millisecond
			s.submitRead(follower, func(err error) { require.NoError(t, err) })
		}
		s.runUntil(timeout, "the follower has applied the entry", func() bool { return s.getStatus(3).AppliedIndex >= index })
	}
	require.Greater(t, deferredCount, 5)
}

func TestBlockedFollowersLeaveWorkersToTheLeaders(t *testing.T) {
	live := newLiveScheduler(nil)
	defer live.stop()
	w := &worker{host: &Host{scheduler: live}}
	var finished sync.WaitGroup
	leaderRan := make(chan struct{})
	for range 2 * live.applyPool.maxWorkerCount {
		finished.Add(1)
		follower := &machineQueue{worker: w}
		follower.isBackground.Store(true)
		follower.push(func() {
			<-leaderRan
			finished.Done()
		})
	}
	w.startReadyQueues()
	leader := &machineQueue{worker: w}
	leader.push(func() { close(leaderRan) })
	w.startReadyQueues()
	finished.Wait()
}

func TestAppendsReplaceRaftHeartbeatsUntilTheyStop(t *testing.T) {
	s, heartbeatCount := newBusySimulator(t), 0
	s.dropMessage = func(m message) bool {
		if body, isRaft := m.body.(raftMessage); isRaft && body.GetType() == pb.MsgHeartbeat {
			heartbeatCount++
		}
		return false
	}
	term := s.getStatus(1).Term
	for range 400 {
		s.submitWrite(0, func() {})
		s.runFor(5 * time.Millisecond)
	}
	require.LessOrEqual(t, heartbeatCount, 4)
	s.runUntil(4*tickInterval, "the followers know the last commit", func() bool {
		last := s.findReplica(1, 0).lastEntry.index
		return s.findReplica(2, 0).commitIndex == last && s.findReplica(3, 0).commitIndex == last
	})
	s.runFor(3 * time.Second)
	require.Equal(t, term, s.getStatus(1).Term)
}

func TestFollowersLearnTheCommitOfAnAwaitedEntryAtOnce(t *testing.T) {
	s := newBusySimulator(t)
	leader, follower := s.findReplica(1, 0), s.findReplica(3, 0)
	s.getNode(1).machines.isDeferring = false
	for range 20 {
		s.runFor(s.drawDuration(20 * time.Millisecond))
		index := leader.lastEntry.index + 1
		s.submitWrite(0, func() {})
		s.runUntil(time.Second, "the entry is committed", func() bool { return leader.commitIndex >= index })
		s.runUntil(10*time.Millisecond, "the follower knows the commit", func() bool { return follower.commitIndex >= index })
	}
}

func TestWindowEndsOnceItsEntriesAreLarge(t *testing.T) {
	s := newBusySimulator(t)
	getWindowAfterLoad := func(writeBytes int) time.Duration {
		s.repeatFor(400*time.Millisecond, time.Millisecond, func() {
			s.getNode(1).machines.getMachine(0).submit(testWrite{make([]byte, writeBytes), func(bool) {}})
		})
		s.runFor(400 * time.Millisecond)
		return s.getStats(1).BatchWindow
	}
	require.Equal(t, 20*time.Millisecond, getWindowAfterLoad(64))
	require.Less(t, getWindowAfterLoad(32<<10), minBatchWindow)
}
