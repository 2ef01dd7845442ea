// Package catchup answers requests for diff pages: it resolves their roots, admits them within the
// node's budgets, and shares identical pages.
//
// A request is live if its from root was current a moment or a few entries ago, and bulk otherwise. A live
// request whose roots the replica has is answered on the caller's goroutine. All others wait for
// the node's admission.Scheduler, in which each consumer has one flow per class.
//
// Nothing here waits on the network. A consumer with too many undelivered bytes is skipped and holds
// no worker. One mutex guards the queues and the cache; it is never held during a read or a callback.
package catchup
