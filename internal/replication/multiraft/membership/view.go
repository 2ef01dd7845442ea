package membership

import "slices"

// Health is the condition of a member according to the leader.
type Health uint8

const (
	// Lagging members are none of the below, which includes those that a new leader has not heard yet.
	Lagging Health = iota
	// Current members apply entries promptly.
	Current
	// Failed members are damaged or have been silent for a while. They may return with their log.
	Failed
	// Absent members no longer exist on their node. That is final.
	Absent
)

// Status is what the leader knows about a member, including itself.
type Status struct {
	Health Health
	// IsReplicating is true if the member stores new entries, which a damaged one does too.
	IsReplicating bool
	// HasConfiguration is true if the member has stored the present configuration.
	HasConfiguration bool
	HasAllHistory    bool
	// CanLead is true if the leader would transfer its leadership to the member now, provided that it votes.
	CanLead bool
	// IsRecoveryBlocked is true if the member cannot prove its disk, because a voter is down.
	IsRecoveryBlocked bool
	// IsLastRemoteCopy is true if the member has entries that a standby member has yet to store, and that count as stored in two sites.
	IsLastRemoteCopy bool
}

// View is the input of a transition.
type View struct {
	// Configuration is committed, and the leader's log has no later one.
	*Configuration
	Leader  ReplicaID
	Desired []NodeID
	// Standby lists the nodes that should have a learner. It shares no node with Desired.
	Standby []NodeID
	// Statuses is indexed like Members.
	Statuses []Status
	// GetLocation may be nil if no two nodes fail together.
	GetLocation func(NodeID) Location
}

// State is the phase of a group's membership. It follows from the configuration and the desired nodes, so it survives a
// crash or a change of leader. A move passes through the states from Copying to Removing, and then returns to Stable.
type State uint8

const (
	// Stable groups have exactly the desired nodes as voters, and no learner but on standby nodes.
	Stable State = iota
	// Copying groups have other voters than the desired nodes. They create the missing replicas as learners, and wait for them.
	Copying
	// Joint groups have two sets of voters. They leave that state as soon as an incoming voter leads.
	Joint
	// Even groups have an even number of voters, which differs from the desired one. Both one voter more and one less
	// tolerate more losses. The move of a sole voter has this state in place of Joint.
	Even
	// Removing groups have the desired voters, and learners on nodes that are no standby nodes.
	Removing
)

// GetState returns the state of the group.
func (v *View) GetState() State {
	switch voterCount := len(v.Voters); {
	case v.IsJoint():
		return Joint
	case voterCount%2 == 0 && voterCount != len(v.Desired):
		return Even
	case voterCount != len(v.Desired) || slices.ContainsFunc(v.Voters, v.isUndesired):
		return Copying
	case slices.ContainsFunc(v.Members, func(id ReplicaID) bool { return v.isUndesired(id) && !v.isStandby(id) }):
		return Removing
	}
	return Stable
}

func (v *View) getStatus(id ReplicaID) Status { return v.Statuses[slices.Index(v.Members, id)] }

func (v *View) isDesired(id ReplicaID) bool     { return slices.Contains(v.Desired, id.GetNodeID()) }
func (v *View) isStandby(id ReplicaID) bool     { return slices.Contains(v.Standby, id.GetNodeID()) }
func (v *View) isUndesired(id ReplicaID) bool   { return !v.isDesired(id) }
func (v *View) isCurrent(id ReplicaID) bool     { return v.getStatus(id).Health == Current }
func (v *View) isFailed(id ReplicaID) bool      { return v.getStatus(id).Health >= Failed }
func (v *View) isReplicating(id ReplicaID) bool { return v.getStatus(id).IsReplicating }
func (v *View) isComplete(id ReplicaID) bool    { return v.isCurrent(id) && v.getStatus(id).HasAllHistory }
func (v *View) canTakeOver(id ReplicaID) bool   { return v.isComplete(id) && v.getStatus(id).CanLead }

// areDesiredNodesComplete reports whether every desired node has a current member with all history.
func (v *View) areDesiredNodesComplete() bool {
	return !slices.ContainsFunc(v.Desired, func(node NodeID) bool {
		id := v.FindReplica(node)
		return id == 0 || !v.isComplete(id)
	})
}

// listPromotableLearners returns the current learners on desired nodes. A replica that has not stored its membership may still delete itself.
func (v *View) listPromotableLearners() []ReplicaID {
	return selectIDs(v.Members, func(id ReplicaID) bool {
		return v.IsLearner(id) && v.isDesired(id) && v.isCurrent(id) && v.getStatus(id).HasConfiguration
	})
}
