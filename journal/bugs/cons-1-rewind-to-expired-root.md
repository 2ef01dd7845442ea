# cons-1: A precautionary rewind led to an expired root

- **Found by:** An independent tester of consumer groups and holds (a model). Its script was not available for a rerun, so the bug was reconstructed from a draft of the fix.
- **Symptom:** A group resumed from a cursor near the end of its retention. One member lost its shard, the successor caught up, and then the first member's stream ended. The
  successor got `resnapshot`. Release 46be621 has no such rewind, so this was a regression.
- **Cause:** The rewind of [K1](K1-late-batch-of-dead-member.md) was bounded by the age of the lease's end, but leads to the cursor that was stored then, which can be much
  older.
- **Fix:** A former lease records when that cursor was superseded. Without a receipt, the coordinator rewinds only while the root has a tenth of its retention or hold left.
- **Test:** `TestUnconfirmedBatchRewindsOnlyToARetainedRoot`. On three nodes with a retention of 60 s, the sequence above passed on 46be621, failed on d9cecc4 and passed with
  the fix.
- **Cost:** A late batch that is never confirmed stays unrepaired in that case, as in 46be621. One more field per former lease, which earlier releases ignore.
- **Resolution:** The test was deleted in the change to [exclusive leases and fenced sinks](../stored-cursors.md).
