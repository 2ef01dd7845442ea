package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
)

func (p *simulatedProcess) GetBulkStatus(to NodeID) transport.BulkStatus {
	return p.simulator.bulkStatuses[[2]NodeID{p.node.id, to}]
}

// HasSentLargeBatch counts every Bulk packet as large.
func (p *simulatedProcess) HasSentLargeBatch(to NodeID) bool {
	return p.simulator.now-p.simulator.linkBusyUntil[[3]uint32{p.node.id, to, uint32(transport.Bulk)}] < time.Second
}

func (s *simulator) dropEntriesFrom(node NodeID) {
	s.dropMessage = func(m message) bool { return isRaftMessage(m, pb.MsgApp) && m.from.GetNodeID() == node }
}

// delayEntries occupies the Bulk links from node 1 for duration, during which they deliver bytes.
func (s *simulator) delayEntries(duration time.Duration) {
	s.bulkStatuses = map[[2]NodeID]transport.BulkStatus{{1, 2}: {IsDelivering: true}, {1, 3}: {IsDelivering: true}}
	for link := range s.bulkStatuses {
		s.linkBusyUntil[[3]uint32{link[0], link[1], uint32(transport.Bulk)}] = s.now + duration
	}
}

func TestLeaderWaitsForEntriesThatTheNetworkIsDelivering(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	term := s.getStatus(1).Term
	s.delayEntries(5 * time.Second)
	require.True(t, s.tryWrite(0, 6*time.Second))
	require.Equal(t, term, s.getStatus(1).Term)

	s.delayEntries(time.Minute)
	require.Less(t, s.write(0, 1), 15*time.Second, "a leader whose links are far too slow still yields")
}

func TestFormerLeaderThatHasCaughtUpVotesInTheNextYield(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	for range 2 {
		s.dropEntriesFrom(s.findLeader(0))
		require.Less(t, s.write(0, 1), 5*time.Second)
		s.dropMessage = nil
		s.runFor(5 * time.Second)
	}
}

func TestLeadershipSettlesWhileAllNodesLoseOnlyLargeEntries(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.dropMessage = func(m message) bool {
		if !isRaftMessage(m, pb.MsgApp) {
			return false
		}
		entries := m.body.(raftMessage).Entries
		return len(entries) > 0 && len(entries[len(entries)-1].Data) > 0
	}
	s.startLoad(50 * time.Millisecond)
	s.runFor(15 * time.Second)
	term := s.getStatus(1).Term
	s.runFor(40 * time.Second)
	require.Equal(t, term, s.getStatus(1).Term)
}

// stallBulkLinksTo reports lost packets on the Bulk links from the other nodes to targets.
func (s *simulator) stallBulkLinksTo(targets ...NodeID) {
	s.bulkStatuses = map[[2]NodeID]transport.BulkStatus{}
	for _, node := range s.nodes {
		for _, target := range targets {
			s.bulkStatuses[[2]NodeID{node.id, target}] = transport.BulkStatus{StallTime: 500 * time.Millisecond}
		}
	}
}

// Such a node gets no large write from a client either, so it has no uncommitted entry as the leader.
func TestNodeThatCannotReceiveEntriesHandsItsLeadershipsOver(t *testing.T) {
	s := newHealthSimulator(t, 3)
	s.stallBulkLinksTo(1)
	s.runUntil(10*time.Second, "another leader", func() bool { return s.findLeader(0) > 1 })
	problems := s.listProblems()
	require.Contains(t, problems[0], "the network delays messages")
	require.Equal(t, []string{"", ""}, problems[1:], "the senders are healthy")
}

// Two of node 1's four peers only follow it, so they send it no entries.
func TestNodeThatCannotReceiveEntriesFromHalfOfItsPeersHandsItsLeadershipsOver(t *testing.T) {
	s := newHealthSimulator(t, 7)
	s.stallBulkLinksTo(1)
	s.runFor(10 * time.Second)
	require.Greater(t, s.findLeader(0), NodeID(1))
	require.Equal(t, make([]string, 6), s.listProblems()[1:], "the other nodes are healthy")
}

// Node 1 follows no leader, so no node sends it entries.
func TestOnlyLeaderThatCannotReceiveLargePacketsHandsItsLeadershipOver(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.stallBulkLinksTo(1)
	s.dropMessage = func(m message) bool { return isLargeProbe(m) && m.to.GetNodeID() == 1 }
	s.runFor(10 * time.Second)
	require.Greater(t, s.findLeader(0), NodeID(1))
	electionCount := s.countElections()
	s.runFor(time.Minute)
	require.Equal(t, electionCount, s.countElections(), "the leadership has returned during the fault")
	s.bulkStatuses, s.dropMessage = nil, nil
	s.runUntil(20*time.Second, "node 1 as the leader", func() bool { return s.findLeader(0) == 1 })
}

// Only the links of leaders with writes carry entries.
func TestEqualLossOnAllLinksGivesNoVerdict(t *testing.T) {
	for _, senders := range [][]NodeID{{1}, {1, 2}, {1, 2, 3}} {
		s := newHealthSimulator(t, 3)
		s.bulkStatuses = map[[2]NodeID]transport.BulkStatus{}
		for _, sender := range senders {
			for _, node := range s.nodes {
				s.bulkStatuses[[2]NodeID{sender, node.id}] = transport.BulkStatus{StallTime: 500 * time.Millisecond}
			}
		}
		for range 15 {
			s.runFor(time.Second)
			require.Equal(t, []string{"", "", ""}, s.listProblems(), "senders %v", senders)
		}
	}
}

func TestLeaderThatAloneLosesEntriesYieldsToPeersThatHaveYieldedLately(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	for range 2 {
		s.dropEntriesFrom(s.findLeader(0))
		s.write(0, 1)
		s.dropMessage = nil
		s.runFor(5 * time.Second)
	}
	s.dropEntriesFrom(s.findLeader(0))
	s.dropProbesWithEntries()
	require.True(t, s.tryWrite(0, 15*time.Second), "nothing commits within 15 s beside two followers with working links")
}

// Nodes 1 and 4 share no group, like two nodes of one zone. Each other node leads a group with either of them.
func TestTwoNodesThatCannotReceiveEntriesHandTheirLeadershipsOver(t *testing.T) {
	checkHandover := func(targets ...NodeID) error {
		s, groups := newSimulator(t, 1, 6), map[GroupID][]NodeID{}
		for index := range NodeID(6) {
			for _, offset := range []NodeID{1, 4} {
				groups[GroupID(len(groups))] = []NodeID{index + 1, (index+offset)%6 + 1, (index+offset+1)%6 + 1}
			}
		}
		s.bootstrap(groups)
		s.startLoad(20 * time.Millisecond)
		s.runFor(6 * time.Second)
		s.stallBulkLinksTo(targets...)
		s.runFor(15 * time.Second)
		for _, target := range targets {
			if leaderCount := s.getStats(target).LeaderCount; leaderCount > 0 {
				return fmt.Errorf("node %d still leads %d groups after 15 s", target, leaderCount)
			}
		}
		return nil
	}
	require.NoError(t, checkHandover(1))
	require.NoError(t, checkHandover(1, 4))
}

// Node 3 has received more entries than node 2 when node 1 starts to lose all its entries.
func TestLeaderThatLosesEntriesYieldsBesideASlowFollower(t *testing.T) {
	checkWrite := func(syncDuration time.Duration) error {
		s := newHealthSimulator(t, 3)
		s.getNode(3).syncDuration = syncDuration
		s.runFor(8 * time.Second)
		s.dropMessage = func(m message) bool {
			return isRaftMessage(m, pb.MsgApp) && m.from.GetNodeID() == 1 && m.to.GetNodeID() == 2
		}
		s.write(0, 1)
		s.dropEntriesFrom(1)
		if !s.tryWrite(0, 15*time.Second) {
			return fmt.Errorf("nothing commits within 15 s beside a follower whose syncs take %s", syncDuration)
		}
		return nil
	}
	require.NoError(t, checkWrite(2*time.Millisecond))
	require.NoError(t, checkWrite(180*time.Millisecond))
}

// The election needs the vote of node 3, whose sync outlasts a campaign of the former leader.
func TestYieldSucceedsWithASlowVoter(t *testing.T) {
	for name, prepare := range map[string]func(*simulator){
		"equal logs": func(*simulator) {},
		"slow voter has the longest log": func(s *simulator) {
			s.dropMessage = func(m message) bool { return isRaftMessage(m, pb.MsgApp) && m.group == 0 && m.to.GetNodeID() == 2 }
			s.write(0, 1)
		},
		"no entry of the term has arrived": func(s *simulator) {
			s.dropEntriesFrom(1)
			s.runFor(time.Second)
			s.kill(1)
			s.dropMessage = func(m message) bool {
				return m.group == 0 && (isRaftMessage(m, pb.MsgApp) || isRaftMessage(m, pb.MsgPreVote) && m.from.GetNodeID() != 1)
			}
			s.start(1)
			s.runUntil(10*time.Second, "node 1 as the leader", func() bool { return s.findReplica(1, 0) != nil && s.findReplica(1, 0).leadership != nil })
			s.runFor(500 * time.Millisecond)
		},
	} {
		for _, syncDuration := range []time.Duration{50 * time.Millisecond, 180 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond} {
			t.Run(fmt.Sprintf("%s/%s", name, syncDuration), func(t *testing.T) {
				s := newHealthSimulator(t, 3)
				s.getNode(3).syncDuration = syncDuration
				s.runFor(8 * time.Second)
				prepare(s)
				require.NotNil(t, s.findReplica(1, 0).leadership)
				s.dropEntriesFrom(1)
				s.runUntil(8*time.Second, "the healthy node as the leader", func() bool { return s.findLeader(0) == 2 })
				s.write(0, 1)
			})
		}
	}
}

// The heartbeats of many groups share a packet, which is then lost too and stalls the Control link until its redial.
func TestLeaderThatLosesEntriesYieldsAlthoughItsHeartbeatsAreIntermittent(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.dropMessage = func(m message) bool {
		isControlStalled := m.to.GetNodeID() == 3 && s.now%time.Second < 700*time.Millisecond
		return m.from.GetNodeID() == 1 && (isRaftMessage(m, pb.MsgApp) || isControlStalled)
	}
	require.Less(t, s.write(0, 1), 6*time.Second)
}

func TestYieldRepeatsALostRequest(t *testing.T) {
	s, requestCount := newThreeReplicaSimulator(t, 3), 0
	s.dropMessage = func(m message) bool {
		if m.body.getKind() == kindCampaignRequest {
			requestCount++
			return requestCount <= 3
		}
		return isRaftMessage(m, pb.MsgApp) && m.from.GetNodeID() == 1
	}
	require.Less(t, s.write(0, 1), 4*time.Second)
	require.Greater(t, requestCount, 3)
}

// Nodes 1 and 2 get entries only from each other. Both become unhealthy, and are the working majority of group 0.
func TestUnhealthyMajorityLeadsIfTheHealthyReplicaCannotCommit(t *testing.T) {
	s := newSimulator(t, 1, 5)
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}, 1: {4, 1, 3}, 2: {4, 2, 3}, 3: {5, 1, 3}, 4: {5, 2, 3}, 5: {3, 4, 5}})
	s.startLoad(20 * time.Millisecond)
	s.runFor(6 * time.Second)
	s.stallBulkLinksTo(1, 2)
	delete(s.bulkStatuses, [2]NodeID{1, 2})
	delete(s.bulkStatuses, [2]NodeID{2, 1})
	s.dropMessage = func(m message) bool {
		if !isRaftMessage(m, pb.MsgApp) || m.from.GetNodeID() <= 2 || m.to.GetNodeID() > 2 {
			return false
		}
		return slices.ContainsFunc(m.body.(raftMessage).Entries, func(entry *pb.Entry) bool { return len(entry.Data) > 0 })
	}
	s.runFor(12 * time.Second)
	for range 15 {
		require.NotContains(t, s.listProblems()[:2], "")
		require.Less(t, s.write(0, 1), time.Second)
		s.runFor(time.Second)
	}
}

func TestYieldSucceedsWithAVoterThatOutlastsTwoVoteTimeouts(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	s.repeatFor(time.Minute, 10*time.Millisecond, func() { s.getNode(3).diskStalledUntil = s.now + 1400*time.Millisecond })
	s.runFor(8 * time.Second)
	s.dropEntriesFrom(1)
	require.True(t, s.tryWrite(0, 20*time.Second), "nothing commits within 20 s beside a follower whose syncs take 1.4 s")
}

func TestLeaderThatBecomesUnhealthyHandsOverToPeersThatYieldedEarlier(t *testing.T) {
	s := newHealthSimulator(t, 3)
	for _, node := range []NodeID{2, 3} {
		r := s.findReplica(node, 0)
		r.commitFailureUntilTick = r.worker.tickCount + timing.CommitFailureMemoryTicks
	}
	s.stallBulkLinksTo(1)
	s.runUntil(10*time.Second, "another leader", func() bool { return s.findLeader(0) > 1 })
}

// Under load, a write waits for several syncs, so syncs of 120 ms give the stalls that this test injects.
func TestLeaderThatLosesEntriesYieldsBesideTwoSlowFollowers(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	for _, node := range []NodeID{2, 3} {
		w := s.findReplica(node, 0).worker
		w.stalledUntilTick = w.tickCount + 60*ticksPerSecond
	}
	s.write(0, 1)
	s.dropEntriesFrom(1)
	require.True(t, s.tryWrite(0, 20*time.Second), "nothing commits within 20 s beside two followers that report stalls")
}

// Node 1 becomes unhealthy, node 2 loses its entries, and node 3 avoids leadership. Nodes 1 and 3 have slow disks.
func TestSuccessorThatCannotCommitYieldsBackToSlowFollowers(t *testing.T) {
	s := newHealthSimulator(t, 3)
	for _, node := range []NodeID{1, 3} {
		w := s.findReplica(node, 0).worker
		w.stalledUntilTick, w.slowDiskUntilTick = w.tickCount+60*ticksPerSecond, w.tickCount+60*ticksPerSecond
	}
	successor := s.findReplica(2, 0)
	successor.commitFailureUntilTick = successor.worker.tickCount + timing.CommitFailureMemoryTicks
	s.dropMessage = func(m message) bool { return isRaftMessage(m, pb.MsgApp) && m.group == 0 && m.from.GetNodeID() == 2 }
	s.stallBulkLinksTo(1)
	s.runUntil(10*time.Second, "node 2 as the leader", func() bool { return successor.leadership != nil })
	require.Less(t, s.write(0, 1), 5*time.Second)
}

func TestLeaderStaysIfOnlySlowSyncsDelayItsCommits(t *testing.T) {
	for _, syncDuration := range []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second, time.Minute} {
		s := newThreeReplicaSimulator(t, 3)
		term := s.getStatus(1).Term
		s.getNode(2).syncDuration, s.getNode(3).syncDuration = syncDuration, syncDuration
		s.startLoad(50 * time.Millisecond)
		s.runFor(20 * time.Second)
		require.Equal(t, term, s.getStatus(1).Term, "syncDuration %s", syncDuration)
	}
}

// dropLargeEntriesFrom affects only group 0. The empty first entry of a term arrives if it ends its message.
func (s *simulator) dropLargeEntriesFrom(senders ...NodeID) {
	s.dropMessage = func(m message) bool {
		if !isRaftMessage(m, pb.MsgApp) || m.group != 0 || !slices.Contains(senders, m.from.GetNodeID()) {
			return false
		}
		entries := m.body.(raftMessage).Entries
		return len(entries) > 0 && len(entries[len(entries)-1].Data) > 0
	}
}

func TestYieldsTryEachSlowReplicaOnce(t *testing.T) {
	s := newThreeReplicaSimulator(t, 3)
	for _, node := range s.nodes {
		w := s.findReplica(node.id, 0).worker
		w.stalledUntilTick = w.tickCount + 120*ticksPerSecond
	}
	leader := s.findReplica(1, 0)
	leader.getNode().TransferLeader(2)
	leader.markDirty()
	s.runUntil(time.Second, "node 2 as the leader", func() bool { return s.findLeader(0) == 2 })
	s.write(0, 1)
	term := s.getStatus(2).Term
	s.dropLargeEntriesFrom(1, 2, 3)
	s.startLoad(50 * time.Millisecond)
	s.runFor(50 * time.Second)
	require.Equal(t, term+2, s.getStatus(2).Term)
	require.EqualValues(t, 1, s.getStatus(2).Leader)
}

func TestLeaderThatWasElectedUnhealthyHandsOverAtItsNextVerdict(t *testing.T) {
	s := newHealthSimulator(t, 3)
	s.stallBulkLinksTo(1)
	s.runUntil(10*time.Second, "another leader", func() bool { return s.findLeader(0) > 1 })
	s.dropLargeEntriesFrom(2, 3)
	s.runUntil(15*time.Second, "the yields of nodes 2 and 3", func() bool { return s.findLeader(0) == 1 })
	require.NotEmpty(t, s.listProblems()[0])
	s.bulkStatuses, s.dropMessage = nil, nil
	s.runUntil(15*time.Second, "the recovery of node 1", func() bool { return s.listProblems()[0] == "" })
	require.EqualValues(t, 1, s.findLeader(0))
	s.stallBulkLinksTo(1)
	s.runUntil(10*time.Second, "a handover after the second verdict", func() bool { return s.findLeader(0) > 1 })
}
