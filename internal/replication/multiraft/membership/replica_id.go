package membership

import "math"

// NodeID names a node. Valid values are 1 to MaxNodeID.
type NodeID = uint32

const (
	// NodeIDBits is the number of low bits of a ReplicaID that hold its node.
	NodeIDBits = 20
	// MaxNodeID is the highest valid NodeID.
	MaxNodeID NodeID = 1<<NodeIDBits - 1
)

// ReplicaID is the Raft ID of one incarnation of a group's replica. The high bits are zero for a bootstrap replica and
// random otherwise, so a rebuilt replica never inherits the votes or acknowledgements of its predecessor.
type ReplicaID uint64

// GetNodeID returns the node that hosts the replica.
func (id ReplicaID) GetNodeID() NodeID { return NodeID(id) & MaxNodeID }

// IsValid excludes the IDs that Raft reserves: zero, and those with the top bit set.
func (id ReplicaID) IsValid() bool { return id.GetNodeID() != 0 && id <= math.MaxInt64 }

// ListNodes returns the node of each of ids.
func ListNodes(ids []ReplicaID) []NodeID {
	var nodes []NodeID
	for _, id := range ids {
		nodes = append(nodes, id.GetNodeID())
	}
	return nodes
}
