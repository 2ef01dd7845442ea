# audit-2: Waiting gets were outside the memory budget

- **Found by:** an independent model tester.
- **Symptom:** 12 Go clients on slow links, with timeouts of 100 ms, took a node to 420,000 goroutines and twice its memory limit. Its budget showed under 30 MiB.
- **Cause:** Each confirmed read started a goroutine, which then waited for one of its stream's 64 slots. Nothing counted either.
- **Fix:** A read has no goroutine before it has a slot. Key, root and page reads, slots and queued refusals are charged from their arrival, and a stream with many reads gets `overloaded` while
  those charges exceed a quarter of the budget. See [the design](../read-cancellation.md). The same load now peaks at 166 MiB of 768.
- **Test:** `TestWaitingReadsAreChargedAndHaveNoGoroutines`, which does not use the Go client, and `TestRequestChargesLimitOnlyLargeStreams`.
- **Cost and limits:** A stream's first 64 KiB are not charged. Unsent values of up to 32 KiB count only as their slot's 8 KiB until they are encoded, or their stream stalls.
