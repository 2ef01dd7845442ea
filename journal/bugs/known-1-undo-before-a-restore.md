# known-1, known-6, combined-5: a restored cluster had an empty past

- **Found by:** an independent tester (a model).
- **Symptom:** After `backup restore`, `undo --since` an earlier time deleted 100 of 100 records. `get`, `scan` and `export --at` found nothing, and `consumer seek` left a copy with a deleted key, all with exit code 0.
- **Cause:** A time before a shard's first write resolved to its empty root, which is right for a new cluster and wrong for a restored one. Nothing recorded a restore.
- **Fix:** A restore begins one reserved operation on every shard before its writes and another after them. `ResolveTime` refuses every stamp up to the second, and every time while only the first exists. See [the design](../restore-boundary.md).
- **Cost:** Two log entries per shard and restore. A restore that is interrupted and abandoned leaves no readable past for one retention period. On data of format 4, a time before a shard's first write is refused, restored or not; times during such a restore are still answered.
- **Tests:** `TestRestoredClusterHasNoPastBeforeItsRestore`, `TestClusterHasNoPastWhileItsRestoreIsIncomplete`, `TestWriterCannotRecordARestore`, `TestTimeBeforeTheFirstWriteOfFormatVersion4IsRefused`.
