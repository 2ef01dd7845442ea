// Package admission decides what work a node accepts, and when. It is the same at every cluster size.
//
// A Controller turns latencies into the node's one overload signal, its queueing delay. Work yields to
// that signal in this order, and replication never does:
//
//   - Background work sleeps between its steps (Scheduler.Yield).
//   - Bulk diffs get fewer cores, which their consumers share equally (Scheduler.Submit).
//   - Roots, doorbell frames, live diffs and log entries are batched for longer (Controller.GetInterval).
//   - Writes are refused once they would wait for MaxWriteDelay.
//
// A RateSampler has them batched in any busy cluster too, however many nodes share its load.
//
// A Budget bounds the memory that the node holds for its clients.
//
// Controller reads no clock and starts no goroutine, so simulations drive it directly.
package admission
