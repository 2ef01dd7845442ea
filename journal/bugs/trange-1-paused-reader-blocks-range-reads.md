# trange-1: a paused client blocked other large range reads

- **Found by:** an independent tester of the limit on range requests (a model). The fix of [tmem-1](tmem-1-range-reads-refuse-streams.md) caused it; no release has it.
- **Symptom:** With a memory limit of 256 MiB, a client that was paused in two reads of 65,536 ranges made every read of 1,000 ranges fail with `overloaded` for about 120 s.
- **Cause:** A request counted toward the limit until its stream ended, and a refusal at that limit evicts nobody.
- **Fix:** It counts only until its read has a reservation in the budget, where stalled readers are evicted.
- **Test:** `TestRangeReadWithItsReservationBlocksNoRangeRequest`, `TestRequestIsReservedAtItsDecodedSize`.
- **Cost:** With 300 callers, that node's peak memory rose from 248 to 364 MiB in one run.
