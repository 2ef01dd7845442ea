# app4-4: concurrent large HTTP range reads block each other

- **Found by:** an independent tester of the clients and connectors (a model).
- **Symptom:** 40 clients that posted 65,536 ranges completed 1 or 2 reads in 20 s, and 4 clients completed 68.
- **Cause:** Hold-and-wait: the bodies filled the budget, and each request then waited for the memory of its read.
- **Fix:** Before it is parsed, a body's reservation becomes resident bytes, as that of a gRPC request is. Those are refused beyond half of the budget, so the reads always have room.
- **Test:** `TestRangeBodiesLeaveRoomForTheirReads`.
- **Cost:** While streams hold their whole half of the budget, an HTTP read of over about 100 ranges gets `overloaded`.
