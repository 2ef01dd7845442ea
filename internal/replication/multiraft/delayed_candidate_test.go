package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

// delayedCandidateFaults each give node 3 the extra delay of its campaigns.
var delayedCandidateFaults = map[string]func(*simulator){
	"damaged": func(s *simulator) {
		s.getNode(3).machines.corrupt[0] = true
		s.findReplica(3, 0).group.ReportDamage(ErrDamaged)
	},
	"withdrawing": func(s *simulator) { s.withdrawNode(3) },
}

func (s *simulator) withdrawNode(id NodeID) {
	host := s.getNode(id).process.host
	host.drainUntil.Store(int64(host.getTimestamp()) + int64(time.Minute))
}

// giveNode3TheLongestLog leaves an entry that only node 3 has stored, provided that node 1 loses power next.
func (s *simulator) giveNode3TheLongestLog() {
	s.getNode(1).diskStalledUntil = s.now + 200*time.Millisecond
	s.blockedLinks[[2]NodeID{1, 2}] = true
	disk := s.copyDisk(1)
	s.tryWrite(0, 100*time.Millisecond)
	s.cutPower(1)
	s.replaceDisk(1, disk)
	s.heal()
	require.True(s.t, s.findReplica(2, 0).lastEntry.isBehind(s.findReplica(3, 0).lastEntry))
}

// The rebooted replicas may not campaign without the entry that node 3 reports to them, so node 3 must lead first.
func TestDelayedCandidateWithTheLongestLogIsElectedSoonAfterAPowerLoss(t *testing.T) {
	for name, inject := range delayedCandidateFaults {
		t.Run(name, func(t *testing.T) {
			var longestGap time.Duration
			for seed := range uint64(100) {
				s := newSimulator(t, seed, 3)
				s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
				s.write(0, 1)
				s.giveNode3TheLongestLog()
				inject(s)
				rebootedNodes := []NodeID{1, 2, 3}[:1+seed%3]
				for _, node := range rebootedNodes {
					s.cutPower(node)
				}
				s.runFor(200*time.Millisecond + s.drawDuration(4*time.Second))
				for _, index := range s.random.Perm(len(rebootedNodes)) {
					s.runFor(s.drawDuration(200 * time.Millisecond))
					s.start(rebootedNodes[index])
				}
				longestGap = max(longestGap, s.write(0, 1))
			}
			t.Logf("longest gap: %v", longestGap)
			require.Less(t, longestGap, 1300*time.Millisecond)
		})
	}
}

// Node 2 has a higher term and a shorter log, and node 1 stays down.
func TestDelayedCandidateIsNotDelayedAgainByATermThatItAdopts(t *testing.T) {
	for name, inject := range delayedCandidateFaults {
		t.Run(name, func(t *testing.T) {
			var longestGap time.Duration
			for seed := range uint64(40) {
				s := newSimulator(t, seed, 3)
				s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
				s.write(0, 1)
				s.giveNode3TheLongestLog()
				s.isolate(3)
				inject(s)
				r := s.findReplica(2, 0)
				r.worker.post(func() {
					r.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(r.leader)), Term: new(r.term)})
				})
				s.runFor(3*time.Second + s.drawDuration(2*time.Second))
				require.Greater(t, s.getStatus(2).Term, s.getStatus(3).Term)
				s.heal()
				longestGap = max(longestGap, s.write(0, 1))
			}
			t.Logf("longest gap: %v", longestGap)
			require.Less(t, longestGap, 1900*time.Millisecond)
		})
	}
}

func TestDamagedLeaderHandsOverToAWithdrawingFollower(t *testing.T) {
	for name, injectIntoNode2 := range map[string]func(*simulator, NodeID){"withdrawing": (*simulator).withdrawNode, "down": (*simulator).kill} {
		t.Run("the other follower is "+name, func(t *testing.T) {
			s := newThreeReplicaSimulator(t, 3)
			injectIntoNode2(s, 2)
			s.withdrawNode(3)
			s.runFor(time.Second)
			s.findReplica(1, 0).group.ReportDamage(ErrDamaged)
			s.runFor(tickInterval)
			require.Less(t, s.write(0, 1), 500*time.Millisecond)
		})
	}
}
