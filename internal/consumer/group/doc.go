// Package group coordinates consumer groups: it divides each group's shards among its live members, and
// keeps the cursors that they confirm. It has no I/O, goroutine or clock.
//
// The metadata leader runs one Coordinator per term. Memberships are leases in its memory only, so a
// renewal costs no log entry. A new coordinator rebuilds them from the shards that the members list,
// and members keep their shards while none answers.
//
// Leases are an optimization and no fence. A member that is paused or cut off still reads a shard that has
// passed to another; the consumer's cursor swap then lets only one of them apply a batch. A fence here
// could not replace that, because the member may be paused between any check and its effect. Members without
// a swap use the cursors that the cluster stores, and stored_cursor.go repairs what they apply late.
package group
