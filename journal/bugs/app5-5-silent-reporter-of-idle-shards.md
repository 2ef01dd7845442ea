# app5-5: a hold missed a stopped process whose shards were idle

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** One of two processes with a name had been stopped for longer than the retention. A hold was placed while its cursor was still the current root, which expired all the same.
- **Cause:** The other process's reports removed its record by age, although a cursor ages only from the next write.
- **Fix:** Such records are joined into one instead. The roots between them are past the retention and the limit of a hold that exists then. A later hold can keep them ([thold5-3](thold5-3-late-hold-keeps-joined-history.md)).
  The log's entries and their effects are unchanged. A metadata leader of an earlier release still removes the records.
- **Test:** `TestSilentReportersStayHeldInOneRecord`.
- **Cost:** An instance keeps one more reporter for as long as it is listed. That takes one of a shard's four held ranges, so the later ones are merged one restart earlier.
- **Resolution:** The test was deleted in the change to [slots](../slots.md).
