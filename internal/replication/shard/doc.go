// Package shard is the replicated state machine of one shard.
//
// The leader packs queued writes into log entries and stamps each with the shard clock, the expiry
// horizon and a publish flag. Applying an entry depends on the entry and the replicated state alone,
// so every replica derives the same results, positions and roots.
//
// A Replica has three parts that share no lock: the proposer (any goroutine and a Raft worker), the
// applier (one apply worker at a time), and the published view (readers).
package shard
