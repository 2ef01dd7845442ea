// Package push sends consumers that have caught up their diffs, without a request for each.
//
// A subscription names a shard, a filter and the root that its consumer has. The subscriptions of one
// shard that need the same values form a feed. In each tick, a feed whose shard has advanced reads one
// diff, for the union of its filters, and copies to each subscription its key ranges. A subscriber is one
// stream. It gets one message when the last of its feeds has been read, or at the next tick if one is slow.
//
// Pushes are an optimization of doorbells and pages, which remain the contract. Whatever is unusual ends
// the subscription or its stream, and the consumer then reads pages: an old root, a long diff, a read
// error, a replica without a recent quorum confirmation, a stream that is read slowly. So nothing here
// retries, queues without a bound, or decides that a root has expired.
//
// The commit path only wakes the ticker, through doorbell.Slots. Each feed is read on its own goroutine,
// so a stalled disk delays no other. One mutex guards all state, and is never held during I/O.
package push
