# app4-4: concurrent large HTTP range reads block each other

- **Found by:** an independent tester of the clients and connectors (a model).
- **Symptom:** 40 clients that posted 65,536 ranges completed 1 or 2 reads in 20 s, and 4 clients completed 68.
- **Cause:** Hold-and-wait: the bodies filled the budget, and each request then waited for the memory of its read.
- **Fix:** Before it is parsed, a body counts toward a limit for all range requests. They are refused beyond half of the budget, so they alone cannot exclude their reads. A first fix shared that limit with the streams, and caused tmem-1 and tmem-2.
- **Test:** `TestRangeBodiesLeaveRoomForTheirReads`.
- **Cost:** Beyond that limit, a range request above 32 KiB gets `overloaded` without waiting. If streams fill most of their half too, admitted reads can still time out after 5 s.
