package multiraft

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// leaseTicks is the silence after which a follower votes for another candidate.
	leaseTicks = 10
	// electionTimeoutTicks is the silence after which the first-ranked follower campaigns.
	electionTimeoutTicks = 13
	// busyLeaderTimeoutTicks replaces it while the leader's node is heard in other groups.
	busyLeaderTimeoutTicks = 2 * ticksPerSecond
	// rankDelayTicks separates the followers' campaigns, so that votes do not split.
	rankDelayTicks = 3
	// preVoteRetryTicks is the least delay between pre-votes. They change no state,
	// so they need no backoff.
	preVoteRetryTicks = 4
	// voteTimeoutTicks doubles with each term that ends without a leader, up to
	// maxVoteDoublings times, so that an election eventually outlasts a slow fsync.
	voteTimeoutTicks = 8
	maxVoteDoublings = 3
	// extraCampaignDelayTicks delays the campaign of a replica that is damaged, restores a snapshot or is on a withdrawing node.
	extraCampaignDelayTicks = ticksPerSecond
	// bootstrapTimeoutTicks leaves the first election to the preferred leader.
	bootstrapTimeoutTicks = 3 * ticksPerSecond
)

// electionState is the election timer of a replica that is not the leader.
type electionState struct {
	// silentTicks counts from the latest message of a leader.
	silentTicks int64
	// The replica campaigns when electionTicks reaches campaignTicks.
	electionTicks, campaignTicks int64
	// lastLeader is the latest known leader, which does not count for the rank.
	lastLeader      ReplicaID
	leaderlessTerms int
	isBootstrapping bool
	// goneLeader's process has ended. Its last messages may arrive until goneUntilTick.
	goneLeader    ReplicaID
	goneUntilTick int64
	// hasCampaigned is true from a campaign until the next leader is known.
	hasCampaigned bool
	// mayBeOnlyElectable is true until the next leader is known, once a peer has shown that it may lack this
	// replica's last entry. It reduces extraCampaignDelayTicks to the delay of the last rank.
	mayBeOnlyElectable bool
	// hasConceded means that the current pre-vote is left to another candidate.
	hasConceded bool
	// earliestCampaignTick leaves the election after yieldIfCommitsStall to the followers. This replica has the longest
	// log, and would win with one fast voter before a slow one has stored its vote for the successor.
	earliestCampaignTick int64
}

// listVotersByPreference returns the voters in the order of the desired nodes, then the others.
func (r *replica) listVotersByPreference() []ReplicaID {
	desired := r.getDesiredNodes()
	getRank := func(id ReplicaID) int {
		if index := slices.Index(desired, id.GetNodeID()); index >= 0 {
			return index
		}
		return len(desired)
	}
	return slices.SortedStableFunc(slices.Values(r.configuration.ListAllVoters()), func(a, b ReplicaID) int { return getRank(a) - getRank(b) })
}

func (r *replica) isPreferredToSelf(other ReplicaID) bool {
	voters := r.listVotersByPreference()
	return slices.Index(voters, other) < slices.Index(voters, r.id)
}

// setElectionTimer schedules a campaign after baseTicks plus this replica's delay.
func (r *replica) setElectionTimer(baseTicks int64) {
	voters := slices.DeleteFunc(r.listVotersByPreference(), func(id ReplicaID) bool { return id == r.lastLeader && id != r.id })
	r.electionTicks, r.campaignTicks = 0, baseTicks
	if rank := int64(slices.Index(voters, r.id)); rank > 0 {
		r.campaignTicks += rank*rankDelayTicks + r.worker.random.Int64N(2)
	}
}

func (r *replica) startElectionTimer() {
	isBootstrapping := r.isBootstrapping
	r.isBootstrapping = false
	switch {
	case r.node == nil:
	case r.configuration.IsSoleVoter(r.id), isBootstrapping && r.configuration.Voters[0] == r.id:
		r.campaign()
	case isBootstrapping:
		r.setElectionTimer(bootstrapTimeoutTicks)
	default:
		// There may be no leader to wait for, and a pre-vote does not disturb one. Peers that
		// are still polling would drop it, and finish within a tick of this replica.
		r.setElectionTimer(2)
	}
}

// restartElectionTimer runs after a change of term or leader.
func (r *replica) restartElectionTimer(previousTerm uint64, previousLeader ReplicaID) {
	switch {
	case r.leader != 0:
		r.lastLeader, r.leaderlessTerms, r.silentTicks, r.hasCampaigned = r.leader, 0, 0, false
		r.mayBeOnlyElectable = false
		r.setElectionTimer(electionTimeoutTicks)
	case previousLeader == r.id && (r.term == previousTerm || r.vote == 0):
		// Deposed with no successor in sight, for example by a recovering replica's term.
		r.electionTicks, r.campaignTicks = 0, 1
	case r.term != previousTerm:
		timeout := int64(voteTimeoutTicks) << min(r.leaderlessTerms, maxVoteDoublings)
		r.setElectionTimer(timeout + r.worker.random.Int64N(timeout/2))
		r.leaderlessTerms++
	}
}

// adoptTermOfRejection steps a rejected pre-vote that has a higher term. That term need not have a
// candidate, since a recovering replica takes one for itself, so the vote timeout does not apply.
// The rank and any extra delay have already preceded the pre-vote, and are not counted again.
func (r *replica) adoptTermOfRejection(m *pb.Message) {
	r.step(m)
	r.handleReady()
	if r.node != nil && r.leader == 0 {
		r.electionTicks, r.campaignTicks = extraCampaignDelayTicks, 1
	}
}

func (r *replica) tickElection() {
	w := r.worker
	// An election cannot finish before this replica's vote is durable.
	if r.node == nil || r.leader == 0 && r.lastWrite != nil {
		return
	}
	if r.isLeaderGone() {
		r.forgetLeader(0)
		return
	}
	r.electionTicks++
	timeout, lastRankTicks := r.campaignTicks, int64(len(r.configuration.Voters)-1)*rankDelayTicks
	if r.electionTicks >= timeout && (!r.hasOpenMachine() && r.machineState != machineRestarting || w.isWithdrawing()) {
		if r.mayBeOnlyElectable {
			timeout += min(lastRankTicks, extraCampaignDelayTicks)
		} else {
			timeout += extraCampaignDelayTicks
		}
	} else if w.isDiskSlow() && !r.hasCampaigned && r.leaderlessTerms == 0 {
		// All replicas may share the slow storage, so it only ranks this one last in the first round.
		timeout += lastRankTicks
	}
	if r.electionTicks >= timeout && w.tickCount >= r.earliestCampaignTick && !r.isLeaderAlive() && !w.isDiskStalled() {
		r.campaign()
	}
}

func (r *replica) isLeaderGone() bool {
	return r.leader == r.goneLeader && r.worker.tickCount < r.goneUntilTick
}

// isLeaderAlive reports whether no campaign is due yet: the leader was heard within
// the lease, or its node is heard and the group's own messages are merely late.
func (r *replica) isLeaderAlive() bool {
	if r.leader == 0 {
		return false
	}
	nodeSilence := r.worker.now - r.worker.host.getLastHeard(r.leader.GetNodeID())
	return r.silentTicks < leaseTicks ||
		r.silentTicks < busyLeaderTimeoutTicks && nodeSilence < leaseTicks*timestamp(tickInterval)
}

// campaign is allowed even without a state machine. A damaged replica may hold the
// only log that can win; as the leader it replicates that log and then yields.
func (r *replica) campaign() {
	r.electionTicks, r.campaignTicks = 0, preVoteRetryTicks+r.worker.random.Int64N(preVoteRetryTicks)
	if !r.recovery.IsProven() || !r.configuration.IsVoter(r.id) {
		return
	}
	r.hasCampaigned, r.hasConceded = true, false
	_ = r.node.Campaign()
	r.markDirty()
}

// forgetLeader ends the lease of a leader that is known to lead no longer, and
// campaigns after delayTicks plus this replica's rank.
func (r *replica) forgetLeader(delayTicks int64) {
	_ = r.node.ForgetLeader()
	r.handleReady()
	r.setElectionTimer(delayTicks)
	if r.node != nil && r.campaignTicks == 0 && r.hasOpenMachine() && !r.worker.avoidsLeadership() {
		r.campaign()
	}
}

// prepareVote reports whether Raft may see a vote request. It also ends the lease,
// which Raft cannot do because followers are not ticked.
func (r *replica) prepareVote(from ReplicaID, m *pb.Message) bool {
	if r.leadership == nil && r.leader != 0 && m.GetTerm() > r.term {
		if from == r.leader {
			r.forgetLeader(voteTimeoutTicks)
		} else if r.silentTicks >= leaseTicks || r.isLeaderGone() {
			r.forgetLeader(rankDelayTicks)
		}
	}
	// Two candidates with equal logs would grant each other's pre-vote and split the vote. After a restart that is the
	// rule, since all pre-votes wait for the same connections, so the order must spread the leaders as placement does.
	lastEntry := entryID{m.GetLogTerm(), m.GetIndex()}
	if m.GetType() == pb.MsgPreVote && m.GetTerm() > r.term && lastEntry == r.lastEntry && r.isPreferredToSelf(from) {
		r.hasConceded = true
	}
	if m.GetType() == pb.MsgPreVote && r.leader == 0 && lastEntry.isBehind(r.lastEntry) {
		r.mayBeOnlyElectable = true
	}
	return r.node != nil && r.recovery.CanVoteFor(lastEntry.toRecoveryEntry())
}

func (r *replica) handleUnreachableNode(node NodeID, isGone bool) {
	if r.leadership != nil {
		if id := r.configuration.FindReplica(node); id != 0 && id != r.id {
			r.node.ReportUnreachable(uint64(id))
		}
	} else if isGone && r.node != nil && r.leader.GetNodeID() == node {
		r.goneLeader, r.goneUntilTick = r.leader, r.worker.tickCount+leaseTicks
		r.forgetLeader(0)
	}
}
