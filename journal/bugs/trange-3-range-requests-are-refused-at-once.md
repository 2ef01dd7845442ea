# trange-3: concurrent large range reads are refused instead of queued (open)

- **Found by:** an independent tester of the limit on range requests (a model). The fix of [tmem-1](tmem-1-range-reads-refuse-streams.md) caused it; no release has it.
- **Symptom:** With a memory limit of 256 MiB, 200 callers of 1,000 ranges had 47 to 65% of their reads refused with `overloaded`. With 1 GiB, 10 callers of 65,536 ranges had 54% refused. Before, none was.
- **Cause:** A request beyond the limit does not wait.
- **Fix:** None. Waiting before the request is decoded was not tried. Undoing the limit would bring back [app4-6](app4-6-decoded-requests-uncharged.md), in which the node exceeds its memory limit.
- **Test:** `TestRangeRequestWaitsForAnEarlierOne` expects the failure.
- **Cost:** None.
