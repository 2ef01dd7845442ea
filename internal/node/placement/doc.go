// Package placement keeps cluster membership, the shard map, settings and tokens, and serves the Admin API.
//
// The metadata Raft group replicates one peerpb.ClusterState. States are immutable: a change builds a
// new state that shares unchanged records. Every node holds a copy, on disk too, and so restarts and
// serves without the metadata group. Each node keeps one Sync call open to the metadata leader, or to a
// node that forwards it. It carries the node's report up and the changed records down. A node that
// has tokens and no leader fetches the state from other members.
//
// After the loss of a majority, any survivor can fence the lost disks and restart their groups; see recovery.go.
//
// A server uses an Agent in this order: NewAgent, Register, start serving gRPC, AwaitIdentity,
// multiraft.NewHost with WrapMachineFactory, Start, and finally Close before closing the host.
package placement
