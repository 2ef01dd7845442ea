package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
)

func isLargeProbe(m message) bool {
	body, isProbe := m.body.(probe)
	return isProbe && body.getClass() == transport.Probe
}

// dropProbesWithEntries extends dropMessage from a fault of the entries to one of all large packets on the same links.
func (s *simulator) dropProbesWithEntries() {
	dropMessage := s.dropMessage
	s.dropMessage = func(m message) bool {
		if isLargeProbe(m) {
			m.body = raftMessage{&pb.Message{Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{newEntry(1, 1, pb.EntryNormal, []byte("large"))}}}
		}
		return dropMessage(m)
	}
}

func TestEqualLossOfLargePacketsMovesNoLeaderUntilOnlyItsLinksLoseThem(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	term := s.getStatus(1).Term
	s.dropLargeEntriesFrom(1, 2, 3)
	s.dropProbesWithEntries()
	s.startLoad(50 * time.Millisecond)
	s.runFor(30 * time.Second)
	require.Equal(t, term, s.getStatus(1).Term)
	s.dropLargeEntriesFrom(1)
	s.dropProbesWithEntries()
	require.Less(t, s.write(0, 1), 2*time.Second)
}

func TestIdleGroupsShareTheirLinkChecksAndWriteNothing(t *testing.T) {
	s, groups := newSimulator(t, 1, 3), map[GroupID][]NodeID{}
	for group := range GroupID(20) {
		groups[group] = []NodeID{2, 1, 3}
	}
	s.bootstrap(groups)
	s.runFor(10 * time.Second)
	paddedPacketCount := 0
	s.dropMessage = func(m message) bool {
		if m.body == padding(probePaddingBytes) {
			paddedPacketCount++
		}
		return false
	}
	for _, node := range s.nodes {
		node.diskStalledUntil = s.now + time.Hour
	}
	s.runFor(40 * time.Second)
	// Each of 10 periods has a check and a reply for each of two followers. Node 1 has two workers, which reply separately.
	require.InDelta(t, 10*(2+2+2), paddedPacketCount, 6)
	for _, node := range s.nodes {
		require.Zero(t, node.process.log.Stats().PendingBytes)
	}
}
