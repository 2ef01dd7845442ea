# rec-2: Follow delivers a root with less than the retention left (open)

- **Found by:** an independent tester of the core under recorded load (a model).
- **Symptom:** After a pause of 9 s with a retention of 10 s, the cursor of the first batch got `resnapshot` 5.5 s later.
- **Cause:** The fix of [K30](bug-K30-buffered-root.md) ages doorbells only. A page or push is delivered however long it waited in the socket or for the handler.
- **Fix:** None was built. Discarding a page after 5% of the retention would starve a consumer whose link or queue is that slow, and pushes carry no time. No check can cover a pause between itself and the handler call.
- **Test:** `TestRootOfAPageThatWaitedForTheHandlerIsDiffable`, an expected failure.
- **Cost:** None.
