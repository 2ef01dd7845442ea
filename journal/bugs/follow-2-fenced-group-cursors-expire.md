# follow-2: the stored cursors of a running fenced group expired

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** Busy shards without a key of the group's prefix got no batch for longer than the retention. The next member to join got `resnapshot`.
- **Cause:** The refresh postponed a shard with an outstanding page. A busy shard always has one, which was then withheld too.
- **Fix:** The refresh marks the batch as due, so the shard's next page or push reaches the handler. The timer repeats until it has, which also covers a queued push that is discarded.
- **Test:** `TestBusyShardOfAFencedMemberGetsABatchAtEachRefresh`.
- **Cost:** One empty batch per busy shard and refresh, as documented.
