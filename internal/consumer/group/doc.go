// Package group coordinates consumer groups: it divides each group's shards among its live members, and
// keeps the cursors that they confirm.
//
// Each node has a Forwarder, which passes the members' requests to the metadata leader. That runs one Service per term,
// around a Coordinator without I/O, goroutine or clock. Every metadata replica has a Table.
//
// Memberships are in the coordinator's memory only, so a renewal costs no log entry. A new coordinator rebuilds them from
// the shards that the members list. They are no fence: a member may be paused between any check and its effect. A group
// has one of three ways to exclude the late batch of such a member:
//
//   - Its members store the cursors, and swap them in the transaction that applies a batch.
//   - The cluster stores the cursors, and a replicated lease keeps a shard from every other member until its holder can apply
//     no further batch. See lease.go.
//   - The cluster stores the cursors, and the sink keeps the highest version of each key. Every change after the stored cursor is
//     then delivered with a version at or above its own: each diff has the reverted keys, and a snapshot's root is stored before
//     its first batch.
package group
