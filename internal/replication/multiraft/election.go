package multiraft

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/election"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
)

// electionView is an election.View.
type electionView struct{ r *replica }

func (v electionView) GetTick() int64       { return v.r.worker.tickCount }
func (v electionView) GetLeader() uint64    { return uint64(v.r.leader) }
func (v electionView) GetVoterCount() int64 { return int64(len(v.r.configuration.Voters)) }
func (v electionView) IsDiskSlow() bool     { return v.r.worker.isDiskSlow() }
func (v electionView) IsDiskStalled() bool  { return v.r.worker.isDiskStalled() }
func (v electionView) CanServeAtOnce() bool {
	return v.r.hasOpenMachine() && !v.r.worker.avoidsLeadership()
}

func (v electionView) GetRank(excludedLeader uint64) int64 {
	voters := slices.DeleteFunc(v.r.listVotersByPreference(), func(id ReplicaID) bool { return uint64(id) == excludedLeader && id != v.r.id })
	return int64(slices.Index(voters, v.r.id))
}

func (v electionView) IsLeaderNodeHeard() bool {
	w := v.r.worker
	return w.now-w.host.getLastHeard(v.r.leader.GetNodeID()) < timing.LeaseTicks*timestamp(tickInterval)
}

func (v electionView) IsImpaired() bool {
	// After a restart of all nodes, the first to have read its log would otherwise win the groups whose stores the others have opened.
	isOpeningLast := len(v.r.getDesiredNodes()) > 0 && !v.r.isPreferredLeader()
	return !v.r.hasOpenMachine() && (v.r.machineState != machineRestarting || isOpeningLast) || v.r.worker.isWithdrawing()
}

// listVotersByPreference returns the voters in the order of the desired nodes, then the others.
func (r *replica) listVotersByPreference() []ReplicaID {
	desired := r.getDesiredNodes()
	return slices.SortedStableFunc(slices.Values(r.configuration.ListAllVoters()), func(a, b ReplicaID) int {
		return getPlacementRank(desired, a) - getPlacementRank(desired, b)
	})
}

func (r *replica) stepElection(event election.Event) {
	switch action := r.election.Step(event, electionView{r}); {
	case r.node == nil:
	case action == election.StartCampaign:
		r.campaign()
	case action == election.ForgetLeader:
		r.forgetLeader(0)
	}
}

// campaign is allowed even without a state machine. A damaged replica may hold the
// only log that can win; as the leader it replicates that log and then transfers the leadership.
func (r *replica) campaign() {
	isElectable := r.recovery.IsProven() && r.configuration.IsVoter(r.id)
	r.stepElection(election.Campaign{IsElectable: isElectable})
	if isElectable {
		_ = r.getNode().Campaign()
		r.markDirty()
	}
}

// forgetLeader ends the lease of a leader that is known to lead no longer, and
// campaigns after delayTicks plus this replica's rank.
func (r *replica) forgetLeader(delayTicks int64) {
	_ = r.getNode().ForgetLeader()
	r.handleReady()
	r.stepElection(election.LeaseEnd{DelayTicks: delayTicks})
}

// stepTermChange steps a message that may raise the term, and passes event on if the new term has no leader.
func (r *replica) stepTermChange(m *pb.Message, event election.Event) {
	previousTerm := r.term
	r.step(m)
	r.handleReady()
	if r.node != nil && r.leader == 0 && r.term != previousTerm {
		r.stepElection(event)
	}
}

// prepareVote reports whether Raft may see a vote request. It also ends the lease,
// which Raft cannot do because followers are not ticked.
func (r *replica) prepareVote(from ReplicaID, m *pb.Message) bool {
	if r.leadership == nil && r.leader != 0 && m.GetTerm() > r.term {
		if from == r.leader {
			r.forgetLeader(timing.VoteTimeoutTicks)
		} else if r.election.HasLeaseExpired(electionView{r}) {
			r.forgetLeader(timing.RankDelayTicks)
		} else if m.GetType() == pb.MsgPreVote {
			r.ignoredPreVote, r.ignoredPreVoteTick = m, r.worker.tickCount
		}
	}
	// After a restart all pre-votes wait for the same connections, so their order must spread the leaders as placement does.
	lastEntry := entryID{m.GetLogTerm(), m.GetIndex()}
	if m.GetType() == pb.MsgPreVote && m.GetTerm() > r.term && lastEntry == r.lastEntry {
		if voters := r.listVotersByPreference(); slices.Index(voters, from) < slices.Index(voters, r.id) {
			r.stepElection(election.PreferredPreVote{})
		}
	}
	if m.GetType() == pb.MsgPreVote && r.leader == 0 && lastEntry.isBehind(r.lastEntry) {
		r.stepElection(election.ShorterLog{})
	}
	return r.node != nil && r.recovery.CanVoteFor(lastEntry.toRecoveryEntry())
}

func (r *replica) handleUnreachableNode(node NodeID, isTerminated bool) {
	if r.leadership != nil {
		if id := r.configuration.FindReplica(node); id != 0 && id != r.id {
			r.getNode().ReportUnreachable(uint64(id))
		}
	} else if isTerminated && r.node != nil && r.leader.GetNodeID() == node {
		r.stepElection(election.LeaderTermination{})
		// The candidate may have learnt of the termination first. Its next pre-vote would follow only after timing.PreVoteRetryTicks.
		if m := r.ignoredPreVote; m != nil && r.node != nil && r.worker.tickCount-r.ignoredPreVoteTick < timing.PreVoteRetryTicks {
			r.ignoredPreVote = nil
			r.handleRaftMessage(ReplicaID(m.GetFrom()), m)
		}
	}
}
