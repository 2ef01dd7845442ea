# apps-3: a read beside a slow upload aborted it

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** On a 1 Mbit/s uplink, a put of 1 MiB ended with `outcome_unknown` after 33 s if the same client called `Get`. It now takes 8.8 s.
- **Cause:** The fix of [client-5](client-5-catch-up-congestion-collapse.md) covered only the stream of writes. The read waited in the same socket, and its silence closed the connection.
- **Fix:** An upload's progress resets the silence of all streams to that node.
- **Test:** `TestReadBehindASlowUploadDoesNotAbortIt`.
- **Cost:** A read waits behind the upload, instead of moving to another replica.
