# rec-2: Follow delivers a root with less than the retention left (limit of the failure model)

- **Found by:** an independent tester of the core under recorded load (a model).
- **Symptom:** After a pause of 9 s with a retention of 10 s, the cursor of the first batch got `resnapshot` 5.5 s later.
- **Cause:** The fix of [K30](K30-buffered-root.md) ages doorbells only. A page or push is delivered however long it waited in the socket or for the handler.
- **Tried:** `Follow` discarded a page that had waited in the client for longer than the retention margin, and requested it again. With 8 busy shards, a margin of 2 s and a handler of 2.2 s, six shards got no batch in 50 s, in 2 of 2 runs. Without the change each got two or three, in one run. It was not kept. A discarded page would have to keep its turn, and pushes, which carry no time, would need the same rule. That was not built.
- **No complete fix:** A process can pause for any time between the last check and the handler call. The cluster cannot distinguish it from a killed one, so it would have to keep every root that it has sent for ever.
- **Test:** `TestRootOfAPageThatWaitedForTheHandlerIsDiffable`, an expected failure.
- **Cost:** None.

## A slow diff

A tester (a model) saw a cursor refused 8 s after its diff had ended, at a retention of 10 s. The target ages from the moment at which it is superseded, so the last page has waited behind the earlier ones.
That is no regression: `8e7ec58` has the same `leaderClock` and the same verdict `roots_retained`, lists this report as a known issue, and says that a running diff does not keep its root alive.
The margin of 72 minutes covers any shorter diff at the default retention.

A renewal by each page was not built. It needs a commit on the read path, and lets any reader keep deleted values past the deadline of [erasure](../erasure.md). A hold is that renewal, with an administrator's limit.
