package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
)

// Node 1 loses its large entries and has the only fast disk.
func checkSlowSuccessorKeepsLeadership(t *testing.T, syncDuration time.Duration) error {
	s := newHealthSimulator(t, 3)
	s.getNode(2).syncDuration, s.getNode(3).syncDuration = syncDuration, syncDuration
	return s.checkSuccessorKeepsLeadership()
}

// Node 1 loses its large entries.
func (s *simulator) checkSuccessorKeepsLeadership() error {
	s.runFor(8 * time.Second)
	s.dropLargeEntriesFrom(1)
	s.dropProbesWithEntries()
	for deadline := s.now + 20*time.Second; s.findLeader(0) <= 1; s.runFor(10 * time.Millisecond) {
		if s.now > deadline {
			return fmt.Errorf("no other node leads within 20 s with syncDuration %s", s.getNode(3).syncDuration)
		}
	}
	terms := map[uint64]bool{}
	for range 400 {
		s.runFor(100 * time.Millisecond)
		if s.findLeader(0) == 1 {
			terms[s.getStatus(1).Term] = true
		}
	}
	if len(terms) > 0 {
		return fmt.Errorf("node 1 leads again in %d terms within 40 s with syncDuration %s", len(terms), s.getNode(3).syncDuration)
	}
	s.write(0, 1)
	return nil
}

func TestSlowSuccessorDoesNotTransferBackToALeaderThatHasYielded(t *testing.T) {
	require.NoError(t, checkSlowSuccessorKeepsLeadership(t, 600*time.Millisecond))
}

func TestStalledSuccessorDoesNotTransferBackToALeaderThatHasYielded(t *testing.T) {
	require.NoError(t, checkSlowSuccessorKeepsLeadership(t, 1500*time.Millisecond))
}

func TestSlowSuccessorDoesNotTransferBackBesideAPeerThatAvoidsLeadership(t *testing.T) {
	s := newHealthSimulator(t, 3)
	host := s.getNode(2).process.host
	host.drainUntil.Store(int64(host.getTimestamp()) + int64(time.Hour))
	s.getNode(3).syncDuration = 600 * time.Millisecond
	require.NoError(t, s.checkSuccessorKeepsLeadership())
}

// Nodes 2 and 3 have yielded, but their links work again.
func TestLeaderWithASlowDiskHandsOverToARecoveredPeer(t *testing.T) {
	for name, injectFault := range map[string]func(*simulator){
		"the followers are a fast quorum":      func(s *simulator) { s.findReplica(3, 0).worker.slowDiskUntilTick = 0 },
		"the leader's disk hangs":              func(s *simulator) { s.getNode(1).diskStalledUntil = s.now + time.Minute },
		"the leader receives no large packets": func(s *simulator) { s.stallBulkLinksTo(1) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newHealthSimulator(t, 3)
			for _, node := range []NodeID{2, 3} {
				r := s.findReplica(node, 0)
				r.commitFailureUntilTick = r.worker.tickCount + timing.CommitFailureMemoryTicks
			}
			w := s.findReplica(3, 0).worker
			w.slowDiskUntilTick = w.tickCount + timing.CommitFailureMemoryTicks
			s.getNode(1).syncDuration = 450 * time.Millisecond
			injectFault(s)
			s.runUntil(10*time.Second, "another leader", func() bool { return s.findLeader(0) > 1 })
		})
	}
}
