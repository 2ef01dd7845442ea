# cli-1: undo reverts skipped keys

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** `undo` reverted another writer's change to a key that the command had skipped. After a kill it did so for a write in flight. An independent tester of `undo` (a model) showed that it also kept a key that an `--if-absent` write in flight created just after another writer deleted it (tlead2-3).
- **Cause:** The record of an intended write counted as proof of authorship.
- **Fix:** Version 2 of the undo file also records outcomes; a skipped, unchanged, refused or unsent write cancels its intent. For the writes in flight at a kill, `undo` asks the shards. If the [fence](cli-4-dead-process-writes-arrive-late.md) finds an idempotency key unused, its write never applies. Otherwise, if the key has the intended state, `undo` repeats the write, and the shard reports its first outcome. The undo log keeps these outcomes for a repetition.
- **Expired idempotency keys:** They also look unused. So the answers count only if the shard afterwards still has an older key of the run: the first of its previous round, or that of a check which precedes its first round. No clock is compared.
- **What remains:** A shard forgets those keys after 10 minutes, and format version 1 has none. Then an applied write, and an unsent one beside another writer's equal one, leave the same file and the same cluster state. Leaving such keys alone would make every late undo of a killed command partial. A token with prefixes cannot test the older key, and the fence of an undo with another `--prefix` looks like a received write unless the log has its outcomes. `--dry-run` and the count before the confirmation do not ask the shards.
- **Test:** `TestUndoKeepsKeysThatTheImportSkipped`, `TestDeletePrefixAndItsUndoKeepConcurrentChanges`, `TestUndoKeepsForeignWriteThatEqualsAnUnsentOne`, `TestUndoDeletesKeyThatAKilledImportCreatedAfterAnUnsavedDeletion`, `test/cli/undo_outcomes_test.go`; `TestLateUndoKeepsForeignWriteThatEqualsAnUnsentOne` is an expected failure.
- **Cost:** 34 bytes per write instead of 16. One more write, without an effect, per run and shard. After a kill, one more diff per shard, up to one more write for each in flight, and about 80 bytes of undo log per outcome.
- **Resolution:** Closed by [operations](../bulk-commands.md), which replace the mechanism above. The shard's history has the author of every change, so no outcome depends on the client's file or on idempotency keys. `TestUndoKeepsForeignWritesThatEqualAnUnsentStep`, `TestUndoDeletesKeyThatAKilledImportCreatedAfterAnUnsavedDeletion`.
