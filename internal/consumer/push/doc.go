// Package push sends consumers that have caught up their diffs, without a request for each.
//
// A subscriber is one stream, and a subscription one of its filters, on any number of shards. A feed is a shard with the
// subscriptions that are its members. In each tick, a feed whose shard has advanced lists the written keys once, finds
// their subscriptions in the node's index of prefixes, encodes each needed change once, and copies to each member its
// key ranges. The work thus follows the changes: a member whose keys were not written costs nothing. It learns the
// feed's root at its progress interval. A subscriber gets at most one message per tick.
//
// Each message is a heartbeat that bounds the age of the feeds' quorum confirmations, so a consumer needs no doorbells for
// a pushed shard.
//
// A delay must not cause work. A late feed keeps its members, whose next push is larger, unless another replica is likely
// to be ahead. The joins of a tick have a budget, and those that wait share a later read.
//
// Queues and diffs count toward the client budget. A push that lacks memory is refused, and so are the large pushes of a crowd beyond
// a limit per tick: pages are shared, and yield to writes.
//
// Pushes are an optimization of doorbells and pages, which remain the contract. An old root, a long diff, a read error or a
// stream that is read slowly removes the member or ends its stream, and the consumer then uses another replica or reads
// pages. So nothing here queues without a bound, or decides that a root has expired.
//
// The commit path only wakes the loop, through doorbell.Slots. A few goroutines share the reads of a tick, and more are
// added while reads wait, so a stalled disk delays no other feed.
//
// Lock order: subscriber.requestMutex, feed.mutex, subscriber.mutex, Service.mutex. None is held during a read.
package push
