// Package health decides whether a node's work completes about as fast as that of its peers.
//
// A Monitor records the longest delay of each Resource in every second, counting operations that have not
// returned. Nodes that share a shard exchange these figures with their Raft heartbeats, and each node judges only
// itself, so its health status needs no coordinator. A node is slow if, in four of the last five seconds, one resource
// exceeded a floor plus a multiple of its delay on the median peer. Therefore:
//
//   - A single stall, however long, makes no node unhealthy once it has ended. Elections handle those.
//   - A cluster that is uniformly slow, or a node without peers, has no unhealthy node: moving work would not help.
//   - An unhealthy node is far slower than half of its peers, or else fewer than a third of them are unhealthy.
//   - A stall, an exhausted resource and a one-way link are all delays, and need no rules of their own.
//
// The package reads no clock and starts no goroutine.
package health
