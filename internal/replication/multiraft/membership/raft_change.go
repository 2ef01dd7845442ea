package membership

import pb "go.etcd.io/raft/v3/raftpb"

// ToConfState returns the configuration in Raft's form.
func (c *Configuration) ToConfState() *pb.ConfState {
	convertIDs := func(ids []ReplicaID) (converted []uint64) {
		for _, id := range ids {
			converted = append(converted, uint64(id))
		}
		return converted
	}
	return pb.EnsureConfState(&pb.ConfState{
		Voters: convertIDs(c.Voters), VotersOutgoing: convertIDs(c.OutgoingVoters),
		Learners: convertIDs(selectIDs(c.Members, c.IsLearner)), LearnersNext: convertIDs(subtractIDs(c.OutgoingVoters, c.Voters)),
	})
}

// ListChangesTo returns the changes that turn Raft's form of c into that of next, which may be any later configuration.
// It returns exactly one for the configuration of a Step.
func (c *Configuration) ListChangesTo(next *Configuration) (changes []*pb.ConfChangeV2) {
	if c.IsJoint() {
		changes = append(changes, &pb.ConfChangeV2{}) // An empty change leaves the joint configuration.
	}
	beforeJoint := &Configuration{Members: next.Members, Voters: next.OutgoingVoters}
	if !next.IsJoint() {
		beforeJoint = next
	}
	for _, change := range c.listSingleChangesTo(beforeJoint) {
		changes = append(changes, &pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{change}})
	}
	if next.IsJoint() {
		// Raft's automatic exit would write an entry without a configuration, and could demote the leader.
		transition := pb.ConfChangeTransitionJointExplicit
		changes = append(changes, &pb.ConfChangeV2{Transition: &transition, Changes: beforeJoint.listSingleChangesTo(next)})
	}
	return changes
}

// listSingleChangesTo ignores OutgoingVoters. Promotions come first, because Raft refuses a configuration without voters.
func (c *Configuration) listSingleChangesTo(next *Configuration) (changes []*pb.ConfChangeSingle) {
	appendChanges := func(kind pb.ConfChangeType, ids []ReplicaID) {
		for _, id := range ids {
			changes = append(changes, &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(uint64(id))})
		}
	}
	appendChanges(pb.ConfChangeAddNode, subtractIDs(next.Voters, c.Voters))
	appendChanges(pb.ConfChangeAddLearnerNode, subtractIDs(next.ListLearners(), c.ListLearners()))
	appendChanges(pb.ConfChangeRemoveNode, subtractIDs(c.Members, next.Members))
	return changes
}
