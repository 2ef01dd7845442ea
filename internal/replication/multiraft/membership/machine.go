package membership

import (
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
)

// Action is what the leader must do.
type Action uint8

const (
	// Wait changes nothing.
	Wait Action = iota
	// Propose appends Step.Next to the log.
	Propose
	// TransferLeadership passes the leadership to a voter with all history. A leader never takes its own vote away.
	TransferLeadership
)

// Step is the output of a transition.
type Step struct {
	Action Action
	Next   Configuration
}

// Machine is the part of the membership that lasts for one term of a leader. The zero value is ready to use.
type Machine struct {
	// newLearners were added for a vote in this term and never promoted, so they hold only what the voters have sent them.
	newLearners []ReplicaID
	// creationCount rotates the nodes of SelectMissingNode.
	creationCount int
}

// ComputeStep is the transition function. It returns at most one step toward the desired nodes.
func (m *Machine) ComputeStep(v *View) Step {
	m.newLearners = slices.DeleteFunc(m.newLearners, func(id ReplicaID) bool { return !v.IsLearner(id) })
	state, step := v.GetState(), Step{}
	if state != Joint {
		step = m.removeMember(v, state)
	}
	switch {
	case step.Action != Wait:
	case state == Joint:
		step = v.leaveJoint()
	case state == Even && len(v.Voters) < len(v.Desired):
		step = v.promoteLearner(v.Voters)
	case state == Even:
		step = v.demoteVoter()
	case state == Copying:
		step = v.transferVotes()
	}
	if invariants.Enabled && step.Action == Propose {
		v.assertTransition(&step.Next)
	}
	return step
}

// SelectMissingNode returns a desired node without a member, or 0. It rotates, so that a node that is down blocks no other.
func (m *Machine) SelectMissingNode(c *Configuration, desired []NodeID) NodeID {
	for range desired {
		m.creationCount++
		if node := desired[m.creationCount%len(desired)]; c.FindReplica(node) == 0 {
			return node
		}
	}
	return 0
}

// AddLearner returns the step that adds a replica, which has just been created for the present configuration.
func (m *Machine) AddLearner(v *View, id ReplicaID) Step {
	if v.IsJoint() || v.FindReplica(id.GetNodeID()) != 0 || !v.isDesired(id) && !v.isStandby(id) {
		return Step{}
	}
	if v.isDesired(id) {
		m.newLearners = append(m.newLearners, id)
	}
	return Step{Propose, Configuration{Members: append(slices.Clip(v.Members), id), Voters: v.Voters}}
}

// removeMember removes a member that no longer exists, or a learner that is no longer needed or can never catch up. A standby
// learner stays even then, since it may be the only copy in its site.
func (m *Machine) removeMember(v *View, state State) Step {
	for index, id := range v.Members {
		var isRemovable bool
		switch status := v.Statuses[index]; {
		case status.Health == Absent:
			isRemovable = hasMajority(removeID(v.Voters, id), v.isReplicating)
		case v.IsVoter(id), v.isStandby(id), status.IsLastRemoteCopy:
		case v.isDesired(id):
			isRemovable = status.IsRecoveryBlocked
		default:
			isRemovable = slices.Contains(m.newLearners, id) || state == Removing && v.areDesiredNodesComplete()
		}
		if isRemovable {
			return Step{Propose, v.RemoveMember(id)}
		}
	}
	return Step{}
}

func (v *View) leaveJoint() Step {
	if !v.KeepsVote(v.Leader) {
		return Step{Action: TransferLeadership}
	}
	return Step{Propose, Configuration{Members: v.Members, Voters: v.Voters}}
}

// proposeVoters waits unless a majority of voters stores entries.
func (v *View) proposeVoters(voters []ReplicaID) Step {
	if !hasMajority(voters, v.isReplicating) {
		return Step{}
	}
	return Step{Propose, v.replaceVoters(voters)}
}

// promoteLearner adds a learner to voters. The target of a move does not qualify if its source votes in the same zone or on the same machine.
func (v *View) promoteLearner(voters []ReplicaID) Step {
	for _, id := range v.listPromotableLearners() {
		if next := append(slices.Clip(voters), id); v.keepsSpread(next, id) {
			return v.proposeVoters(next)
		}
	}
	return Step{}
}

// demoteVoter completes the change that has added the latest voter, or reverts it if that voter is not complete.
func (v *View) demoteVoter() Step {
	candidates := selectIDs(v.Voters, v.isUndesired)
	if latest := v.Voters[len(v.Voters)-1]; !v.isComplete(latest) {
		candidates = slices.Insert(candidates, 0, latest)
	}
	for _, id := range removeID(candidates, v.Leader) {
		voters := removeID(v.Voters, id)
		mayBeLastComplete := !v.isFailed(id) && v.getStatus(id).HasAllHistory && !slices.ContainsFunc(voters, v.isComplete)
		if !mayBeLastComplete && hasMajority(voters, v.isReplicating) {
			return v.proposeVoters(voters)
		}
	}
	if v.isUndesired(v.Leader) && slices.ContainsFunc(selectIDs(v.Voters, v.isDesired), v.canTakeOver) {
		return Step{Action: TransferLeadership}
	}
	return Step{}
}

// transferVotes changes to the desired voters in one step. Until that is possible, it only gives a failed voter's vote to a learner.
func (v *View) transferVotes() Step {
	learners, leaving := v.listPromotableLearners(), selectIDs(v.Voters, v.isUndesired)
	failed, voters := selectIDs(leaving, v.isFailed), slices.Concat(subtractIDs(v.Voters, leaving), learners)
	isReady := len(voters) == len(v.Desired) && (len(failed) == len(leaving) || v.areDesiredNodesComplete()) &&
		(v.isDesired(v.Leader) || slices.ContainsFunc(voters, v.canTakeOver))
	switch {
	case isReady && len(v.Voters) == 1 && len(voters) == 1:
		return v.proposeVoters(slices.Concat(v.Voters, learners))
	case isReady:
		return v.proposeVoters(voters)
	}
	for _, source := range failed {
		if step := v.promoteLearner(removeID(v.Voters, source)); step.Action != Wait {
			return step
		}
	}
	return Step{}
}

// assertTransition asserts the invariants of the package for a change to next.
func (v *View) assertTransition(next *Configuration) {
	require := func(condition bool, expectation string) {
		invariants.Assertf(condition, "change from %+v to %+v with desired nodes %v and statuses %+v: expected %s",
			*v.Configuration, *next, v.Desired, v.Statuses, expectation)
	}
	require(next.Validate() == nil && len(v.ListChangesTo(next)) == 1, "a valid configuration after one Raft change")
	require(next.IsVoter(v.Leader), "that the leader keeps its vote")
	removed := subtractIDs(v.Members, next.Members)
	isAbsent := len(removed) > 0 && v.getStatus(removed[0]).Health == Absent
	require(len(removed) == 0 || isAbsent || v.IsLearner(removed[0]), "that a voter becomes a learner before it is removed")
	isMadeEven := len(v.Voters)%2 == 1 && len(next.Voters)%2 == 0
	require(!isMadeEven || isAbsent || len(next.Voters) == len(v.Desired) || len(v.Voters) == 1 && len(v.Desired) == 1, "an odd number of voters")
	for _, id := range subtractIDs(next.Voters, v.Voters) {
		require(v.isCurrent(id), "that only a current learner is promoted")
	}
}
