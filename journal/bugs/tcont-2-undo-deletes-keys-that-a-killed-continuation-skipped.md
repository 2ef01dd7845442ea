# tcont-2: undo deletes other writers' keys that a killed continuation skipped

- **Found by:** an independent tester of continued bulk commands (a model).
- **Symptom:** An import is interrupted and undone, and another writer puts equal values. The continuation is killed before it reads the replies to a round that changed nothing. The next undo deletes that round's keys and exits with 0: 236 to 2,417 keys in 3 of 10 runs.
- **Cause:** `findOverwrittenChanges` attributed the value at the continuation's saved root to the reverted run, as in [tcont-3](tcont-3-undo-drops-a-value-that-equals-a-reverted-write.md). Only `findRewrittenKeys` protected the key, and it omits a key with an uncancelled intent of a later run.
- **Fix:** That of tcont-3. The value is another writer's from that root on, and the key has not changed since, so the undo skips and counts it without asking the shard. A saved root that equals the undo's end root now counts as a step too.
- **Test:** `TestUndoKeepsForeignWriteThatAKilledContinuationSkipped`, `TestUndoKeepsForeignWriteDuringAKilledContinuationThatSkippedIt`.
- **Cost:** None beyond that fix.
