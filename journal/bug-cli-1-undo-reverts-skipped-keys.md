# cli-1: undo reverts skipped keys

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** `undo` reverted another writer's change to a key that the command had skipped.
- **Cause:** The record of an intended write counted as proof of authorship.
- **Fix:** Version 2 of the undo file also records outcomes; a skipped, unchanged, refused or unsent write cancels its intent. After a kill, the writes in flight have no outcome and still count as the command's. No complete fix exists: a key has no author, so an applied write, and an unsent one beside another writer's equal one, leave the same file and the same history. Only the session and the [idempotency key](bug-cli-4-dead-process-writes-arrive-late.md) differ, and a shard forgets both after 10 minutes, whereas an undo may follow at any time within the retention. Using them for an earlier undo was not built. Leaving such keys alone would make every undo of a killed command partial.
- **Test:** `TestUndoKeepsKeysThatTheImportSkipped`, `TestDeletePrefixAndItsUndoKeepConcurrentChanges`; `TestUndoKeepsForeignWriteThatEqualsAnUnsentOne` is an expected failure.
- **Cost:** 34 bytes per write instead of 16.
- **With `--if-absent` (tlead2-3):** an independent tester of `undo` (a model) showed that a key stays if another writer deleted it just before a write in flight created it. The same history results if that write was skipped and another writer stored the value, where deleting would lose data. `TestUndoDeletesKeyThatAKilledImportCreatedAfterAnUnsavedDeletion` expects the failure.
