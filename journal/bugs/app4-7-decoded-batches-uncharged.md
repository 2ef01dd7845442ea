# app4-7: batches of small operations take a node past twice its memory limit

- **Found by:** an independent tester of the clients and connectors (a model).
- **Symptom:** With `--memory-limit 1GiB`, 20,000 concurrent gRPC batches of 1,000 one-byte puts took a node to 2,587 MiB.
- **Cause:** As in app4-6: a batch reserved its encoded size, and the limit on unanswered writes counted only keys and values.
- **Fix:** The registrar reserves a gRPC write like any other request. An HTTP batch, and the unanswered writes' share of the budget, count 256 bytes per operation too. The same load peaks at 1,026 MiB.
- **Test:** `TestRequestIsReservedAtItsDecodedSize`, `TestPendingWritesCountTheirDecodedOperations`.
- **Cost:** An overloaded node refuses batches of many small operations earlier, and one of about 250 or more no longer counts as a small request.
