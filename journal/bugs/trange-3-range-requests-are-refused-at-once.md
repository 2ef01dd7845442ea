# trange-3: concurrent large range reads are refused instead of queued

- **Found by:** an independent tester of the limit on range requests (a model). The fix of [tmem-1](tmem-1-range-reads-refuse-streams.md) caused it; no release has it.
- **Symptom:** With a memory limit of 256 MiB, 200 callers of 1,000 ranges had 47 to 65% of their reads refused with `overloaded`. With 1 GiB, 10 callers of 65,536 ranges had 54% refused. Before, none was.
- **Cause:** A request beyond the limit does not wait.
- **Fix:** It waits in its encoded form for up to 5 s, in the order of arrival. The waiting ones may hold a quarter of the budget.
- **Test:** `TestConcurrentRangeReadsWaitForEachOther`, `TestWaitingRangeRequestsHoldAQuarterOfTheBudget`.
- **Cost:** None. 200 callers of 1,000 ranges that retry at once completed 10,278 reads in 6 s without a refusal, instead of 3,787 with 44,540 refusals (one run each).
