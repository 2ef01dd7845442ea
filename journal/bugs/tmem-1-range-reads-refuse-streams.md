# tmem-1: a few range reads make a node refuse new streams

- **Found by:** an independent tester of the fixes of memory accounting (a model).
- **Symptom:** With `--memory-limit 256MiB`, 3 clients that read 65,536 ranges made 141 of 146 new watches fail with `overloaded`. Open follows could end too.
- **Cause:** The fixes of app4-4 and app4-6 reserved decoded ranges within the streams' half of the budget.
- **Fix:** Range requests, in HTTP and gRPC, count toward a limit of their own in `AdmitRangeRequest`. Only their encoding stays reserved beside the reservation of the read.
- **Test:** `TestRangeBodiesAndStreamsHaveSeparateLimits`, `TestRequestIsReservedAtItsDecodedSize`.
- **Cost:** The decoded ranges of waiting reads are outside the budget, and bounded by half its size.
