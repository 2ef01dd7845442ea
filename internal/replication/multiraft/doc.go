// Package multiraft runs many Raft groups on one node, over one write-ahead log
// and one transport. docs/replication.md describes its behaviour.
//
// # Structure
//
// Each group belongs to one worker. A worker owns all state of its replicas and
// needs no lock for it; other goroutines post events to its inbox. In one round
// it handles the events, ticks, collects proposals, and then emits one packet per
// peer and one log batch. A worker never waits for an fsync, a state machine or the read of a committed entry.
//
// Calls into a state machine that may block go through the group's machineQueue,
// which runs them in order on a separate pool, with one hand-off per round. After a restart, replay.go opens the
// machines and brings them up to Raft's applied index.
//
// Time, randomness and goroutines come from a scheduler, so the same code runs in
// a deterministic simulation. For that reason Raft is never ticked on a follower:
// package election owns the election timer. Package transfer decides when a leader gives way,
// and package timing has the timeouts of both.
//
// # Duties toward Raft
//
// While only the end of the log changes, fast_path.go replicates without the RawNode, and getNode
// brings that up to date for any other event. apply.go, and not Raft, decides when entries are applied.
//
// Raft runs with AsyncStorageWrites. write.go delivers the responses of a
// MsgStorageAppend in order, after all earlier writes of the replica. Snapshots
// travel outside Raft: the receiver replaces its RawNode, and the sender calls
// ReportSnapshot for every MsgSnap. Configuration changes are applied when they
// are committed, not when the state machine reaches them.
//
// # Invariants
//
//   - A message that depends on a log write is sent after that write is durable.
//   - A replica ID is created once. A replica that lost state never votes again
//     under its ID, and only a createRequest, BootstrapGroups or ForceGroup creates a replica.
//   - A replica on a possibly old disk is unproven until package recovery clears it. Its peers refuse an
//     earlier copy of that disk.
//   - A voter's data is deleted only after its removal is committed. A damaged voter is rebuilt with its log and its vote.
//   - A leader proposes no data while a configuration change is uncommitted, so
//     every data entry is committed under the last configuration before it.
//   - The log is truncated only up to the state machine's durable index.
package multiraft
