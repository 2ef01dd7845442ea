// Package planner decides where replicas, leaders, metadata voters and relays belong. It is pure: no
// I/O, no clock, and the same input gives the same output.
//
// The planner only edits the desired nodes of a group. The group's Raft leader carries out a change by
// adding before it removes, so a wrong or outdated plan costs work but never data.
package planner

import "slices"

// Health is what the metadata leader knows about a node.
type Health int

const (
	// Unknown nodes have not reported to a new metadata leader yet, or may be silent only because the leader
	// or a forwarder failed. They neither gain nor lose a role.
	Unknown Health = iota
	// Live nodes have reported recently.
	Live
	// Down nodes have been silent for less than the repair grace period.
	Down
	// Dead nodes have been silent for longer.
	Dead
)

// Node is a member of the cluster.
type Node struct {
	ID   uint32
	Site string
	// Zone is unique across sites.
	Zone string
	// Host is equal for the nodes of one machine.
	Host       string
	Health     Health
	IsDraining bool
	// IsReconnecting marks a Down node whose connection broke within the liveness timeout.
	IsReconnecting bool
	// IsDiskLow keeps new replicas away; IsDiskFull also moves leaders away.
	IsDiskLow, IsDiskFull bool
	// LacksCopySpace is true if a new replica on the node cannot fetch its history.
	LacksCopySpace bool
	// IsUnhealthy takes the relay role away, and keeps new roles away. The node hands its leaderships over by itself,
	// and stays their preferred leader.
	IsUnhealthy bool
	// HasFailedMove keeps new replicas away from a node at which a move has recently stalled.
	HasFailedMove bool
}

func (n *Node) canLead() bool {
	return n.Health == Live && !n.IsDraining && !n.IsDiskFull && !n.IsUnhealthy
}

func (n *Node) canReceive() bool { return n.canLead() && !n.IsDiskLow && !n.HasFailedMove }

// isGone reports whether the node is being removed, and is not expected to return.
func (n *Node) isGone() bool { return n.IsDraining && n.Health == Dead }

func (n *Node) isDown() bool { return n.Health == Down || n.Health == Dead }

// Report is a group's configuration according to its leader.
type Report struct {
	Leader                     uint32
	Voters, Learners, CaughtUp []uint32
	// CaughtUp has only voters.
	CaughtUpLearners []uint32
	// Incomplete lists the members that lack some of the history.
	Incomplete []uint32
	// DiskBytes is the size of the leader's replica.
	DiskBytes uint64
	// IsCurrent is true if the leader knew the group's present desired nodes when it reported, and had one set of voters.
	IsCurrent bool
}

func (r *Report) isComplete(id uint32) bool {
	return (slices.Contains(r.CaughtUp, id) || slices.Contains(r.CaughtUpLearners, id)) && !slices.Contains(r.Incomplete, id)
}

// Group is the placement of one Raft group. The planner replaces its slices and never modifies them.
type Group struct {
	// Nodes should host the group; the first is the preferred leader.
	Nodes []uint32
	// Leaving may still host it. It is empty unless a move is in progress.
	Leaving []uint32
	// Standby should keep a replica without a vote. It shares no node with Nodes.
	Standby []uint32
	// HasStandbyCopy is true from the completion of the first standby replica, for as long as the cluster has a standby site.
	HasStandbyCopy bool
	// IsCopyingToStandby is an output: the plan waits for a new standby replica on a live node.
	IsCopyingToStandby bool
	// Targets are the desired nodes that had no vote when the move in progress added them.
	Targets []uint32
	// StalledTargets lists the desired nodes that the group's leader has failed to reach for too long.
	StalledTargets []uint32
	// Report is nil if the group has no known leader.
	Report *Report
	// Writes per second. Leaders follow the recent rate; replicas, which are costly to move, the sustained one.
	WriteRate, SustainedWriteRate float64
}

// canChange reports whether the group has a quorum that can carry out a change.
func (g *Group) canChange() bool {
	return g.Report != nil && g.Report.IsCurrent && len(g.Report.CaughtUp) > len(g.Report.Voters)/2
}

// isSettled reports whether the group's members are exactly the desired nodes, apart from its standby replicas.
func (g *Group) isSettled() bool {
	return g.canChange() && len(g.Leaving) == 0 && len(subtractIDs(g.Report.Learners, g.Standby)) == 0 && g.hasDesiredVoters()
}

func (g *Group) hasDesiredVoters() bool {
	return len(g.Report.Voters) == len(g.Nodes) && len(subtractIDs(g.Nodes, g.Report.Voters)) == 0
}

// isPromotedTarget reports whether id is the target of a move, and votes already.
func (g *Group) isPromotedTarget(id uint32) bool {
	return slices.Contains(g.Targets, id) && slices.Contains(g.Report.Voters, id)
}

// setNodes changes the desired nodes. The group takes no further change until its leader has reported again.
func (g *Group) setNodes(nodes []uint32) {
	g.Leaving = subtractIDs(slices.Concat(g.Leaving, g.Nodes), nodes)
	if g.Report != nil {
		g.Targets = subtractIDs(nodes, subtractIDs(slices.Concat(g.Nodes, g.Report.Voters), g.Targets))
		report := *g.Report
		report.IsCurrent = false
		g.Report = &report
	}
	g.Nodes = nodes
	if len(g.Standby) > 0 {
		g.Standby = subtractIDs(g.Standby, nodes)
	}
}

// Cluster is the planner's input and output.
type Cluster struct {
	// Nodes includes every node in the Nodes of a group.
	Nodes           []Node
	Shards          []Group
	Metadata        Group
	Relays          []uint32
	SubscriberCount int
	// InitialReplicaCount is the number of replicas per shard while Shards is empty.
	InitialReplicaCount int
	// Only the nodes of PrimarySite get a role. Those of StandbySite, unless that is empty, get the standby replicas.
	PrimarySite, StandbySite string
	// PeakMeanWriteRate is the least mean rate against which a shard counts as hot for the balance of replicas. Without
	// it, the last shards of a bulk load would be hot from the moment at which the others finish.
	PeakMeanWriteRate float64
}

// subtractIDs returns the distinct elements of ids that are not in excluded, in their order.
func subtractIDs(ids, excluded []uint32) []uint32 {
	var result []uint32
	for _, id := range ids {
		if !slices.Contains(excluded, id) && !slices.Contains(result, id) {
			result = append(result, id)
		}
	}
	return result
}

func removeID(ids []uint32, id uint32) []uint32 { return subtractIDs(ids, []uint32{id}) }

func moveToFront(ids []uint32, id uint32) []uint32 { return append([]uint32{id}, removeID(ids, id)...) }
