// Package doorbell delivers each shard's latest root to subscribers.
//
// A root travels through four stages. Each keeps only the latest root, so no stage has a queue:
//
//	commit path -> Slots -> feed (one per node and relay) -> root table -> frame -> subscriber
//
// The commit path overwrites a slot and shares no lock with the other stages. A relay requests a
// shard from its own replica and from a ranked list of sources; see ranking.go. Its table keeps the
// highest position, so duplicates and reordering are harmless. It goes back only to a root that a
// source confirms as current after the higher one has arrived.
//
// One dispatcher goroutine per relay visits the subscribers in cohorts, at a rate that follows a
// message budget. A subscriber's state is the table version of its last frame. Subscribers of one
// cohort with the same shards and version share one encoded frame.
//
// A root is delivered only while its quorum confirmation is younger than the retention margin.
// Confirmations cross the network as ages, and delay on the way counts toward the age.
package doorbell
