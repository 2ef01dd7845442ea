package membership

import (
	"fmt"
	"math"
	"slices"
)

// Configuration is the membership of a group. Its slices are immutable. A replica ID that has left never returns.
type Configuration struct {
	// Members is in the order of addition.
	Members []ReplicaID
	// Voters is in the order of promotion. In a joint configuration they are the incoming voters.
	Voters []ReplicaID
	// OutgoingVoters is empty unless the configuration is joint. A quorum then needs a majority of them too.
	OutgoingVoters []ReplicaID
}

// IsJoint reports whether the configuration has two sets of voters.
func (c *Configuration) IsJoint() bool { return len(c.OutgoingVoters) > 0 }

// IsMember reports whether id is a voter or a learner.
func (c *Configuration) IsMember(id ReplicaID) bool { return slices.Contains(c.Members, id) }

// IsVoter reports whether id is in either set of voters.
func (c *Configuration) IsVoter(id ReplicaID) bool {
	return c.KeepsVote(id) || slices.Contains(c.OutgoingVoters, id)
}

// KeepsVote is IsVoter without the replicas that become learners at the end of a joint configuration.
func (c *Configuration) KeepsVote(id ReplicaID) bool { return slices.Contains(c.Voters, id) }

// IsLearner reports whether id is a member of neither set of voters.
func (c *Configuration) IsLearner(id ReplicaID) bool { return c.IsMember(id) && !c.IsVoter(id) }

// IsSoleVoter reports whether no replica but id is in either set of voters.
func (c *Configuration) IsSoleVoter(id ReplicaID) bool {
	return len(c.Voters) == 1 && c.Voters[0] == id && !c.IsJoint()
}

// ListAllVoters returns a new slice with the replicas of both sets of voters.
func (c *Configuration) ListAllVoters() []ReplicaID {
	return slices.Concat(c.Voters, subtractIDs(c.OutgoingVoters, c.Voters))
}

// ListLearners returns a new slice with the members that are learners, or become learners at the end of a joint configuration.
func (c *Configuration) ListLearners() []ReplicaID { return subtractIDs(c.Members, c.Voters) }

// FindReplica returns the member on node, or 0.
func (c *Configuration) FindReplica(node NodeID) ReplicaID {
	for _, id := range c.Members {
		if id.GetNodeID() == node {
			return id
		}
	}
	return 0
}

// HasQuorum reports whether the voters that satisfy isCounted are a quorum.
func (c *Configuration) HasQuorum(isCounted func(ReplicaID) bool) bool {
	return hasMajority(c.Voters, isCounted) && (!c.IsJoint() || hasMajority(c.OutgoingVoters, isCounted))
}

func hasMajority(voters []ReplicaID, isCounted func(ReplicaID) bool) bool {
	count := 0
	for _, id := range voters {
		if isCounted(id) {
			count++
		}
	}
	return count > len(voters)/2
}

// GetQuorumValue returns the highest value that getValue reaches or exceeds on a quorum.
func (c *Configuration) GetQuorumValue(getValue func(ReplicaID) int64) int64 {
	result := int64(math.MaxInt64)
	for _, voters := range [][]ReplicaID{c.Voters, c.OutgoingVoters} {
		values := make([]int64, 0, 8)
		for _, id := range voters {
			values = append(values, getValue(id))
		}
		if slices.Sort(values); len(values) > 0 {
			result = min(result, values[(len(values)-1)/2])
		}
	}
	return result
}

// Validate returns an error unless there is a voter, every voter is a member, and no node has two members.
func (c *Configuration) Validate() error {
	isDuplicate := func(id ReplicaID) bool { return c.FindReplica(id.GetNodeID()) != id }
	if len(c.Voters) == 0 || len(subtractIDs(c.ListAllVoters(), c.Members)) > 0 || slices.ContainsFunc(c.Members, isDuplicate) {
		return fmt.Errorf("expected at least one voter, only members as voters and at most one member per node, actual %+v", *c)
	}
	return nil
}

// RemoveMember returns the configuration without id. c must not be joint.
func (c *Configuration) RemoveMember(id ReplicaID) Configuration {
	return Configuration{Members: removeID(c.Members, id), Voters: removeID(c.Voters, id)}
}

// replaceVoters returns the next configuration toward voters. It is joint if more than one vote changes.
func (c *Configuration) replaceVoters(voters []ReplicaID) Configuration {
	next := Configuration{Members: c.Members, Voters: voters}
	if len(subtractIDs(voters, c.Voters))+len(subtractIDs(c.Voters, voters)) > 1 {
		next.OutgoingVoters = c.Voters
	}
	return next
}

// HasVerifiedSuccessor reports whether the removal of id has completed a move to desired, so that a later member has copied
// all history, and verified it while doing so. previous is the last configuration in which id knew itself to be a member.
func (c *Configuration) HasVerifiedSuccessor(id ReplicaID, previous *Configuration, desired []NodeID) bool {
	beforeMove := previous.Members[:min(len(previous.Members), len(desired))]
	isSuccessor := func(voter ReplicaID) bool {
		return !slices.Contains(beforeMove, voter) && slices.Contains(desired, voter.GetNodeID())
	}
	return slices.Contains(beforeMove, id) && !slices.Contains(desired, id.GetNodeID()) && slices.ContainsFunc(c.Voters, isSuccessor)
}

// selectIDs returns a new slice with the elements of ids that satisfy isSelected.
func selectIDs(ids []ReplicaID, isSelected func(ReplicaID) bool) (selected []ReplicaID) {
	for _, id := range ids {
		if isSelected(id) {
			selected = append(selected, id)
		}
	}
	return selected
}

func subtractIDs(ids, excluded []ReplicaID) []ReplicaID {
	return selectIDs(ids, func(id ReplicaID) bool { return !slices.Contains(excluded, id) })
}

func removeID(ids []ReplicaID, id ReplicaID) []ReplicaID { return subtractIDs(ids, []ReplicaID{id}) }
