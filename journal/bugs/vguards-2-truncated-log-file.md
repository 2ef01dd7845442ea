# vguards-2: nodes acknowledged writes after their newest log file was truncated

- **Found by** an independent model tester of the fix of [combined-11](combined-11-write-into-deleted-log-file.md).
- **Symptom:** under load, the newest log file of every node was truncated, as logrotate's `copytruncate` does. 50 later writes were acknowledged, and were unreadable after a restart, in 4 of 5 runs.
- **Cause:** the next frame is written at its old offset, which extended the file before its size was checked.
- **Fix:** the size is checked before the write too. Any damage of a path now takes one route: it is recorded, no callback reports success while a record exists, and the sync worker runs the scrub's repair.
  That copies the file from its handle, or else appends its live entries again from the cache, and releases it. Meanwhile the cache evicts no entry of a group that waits for that.
- **Cost:** none measured. One `statx` per sync is new, and one is gone. The median of `BenchmarkAppend/quiet` was 176, 180 and 191 µs against 178, 184 and 183, in alternating runs. Writes wait during a repair.
- **Tests:** `TestWriteAfterTruncationSurvivesCrash`, `TestCallbacksFollowTheRepairOfATruncatedFile`, `TestRepairOfOneGroupEvictsNoEntryOfAnother`, `TestWriteFailsAfterTruncationOfEvictedEntries`.

| Option (not built) | Verdict |
|---|---|
| Fail the log at the detection | Every node that is hit would lose its log, although its memory has the entries |
| Read the file's header after each sync | It misses no truncation to 0, but every other one, and stalled reads would stall commits |
| Look for a hole with `SEEK_HOLE` | A compressing filesystem stores a block of zeros as a hole |

## Limits

The log fails if the cut has live entries that the cache has evicted, or [that a start has replayed](tdisk-2-truncated-log-after-restart.md). A truncation between the check and the write is found by [the next poll](last2-2-older-copy-replaces-the-log.md), within a second.
