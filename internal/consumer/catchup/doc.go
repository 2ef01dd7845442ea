// Package catchup answers requests for diff pages: it resolves their roots, admits them within the
// node's budgets, and shares identical pages.
//
// A request is live if its from root was current a moment or a few entries ago, and bulk otherwise. A live
// request whose roots the replica has is answered on the caller's goroutine. All others wait in one of
// two worker pools, so that live work never queues behind bulk work. Each pool serves the consumer
// that has used the least time. The bulk pool shrinks when commit latency rises.
//
// Nothing here waits on the network. A consumer with too many undelivered bytes is skipped and holds
// no worker. One mutex guards the scheduler and the cache; it is never held during a read or a callback.
package catchup
