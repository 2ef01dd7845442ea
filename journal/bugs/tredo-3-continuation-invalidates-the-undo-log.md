# tredo-3: a continuation invalidated the whole undo log

- **Found by:** an independent tester of the fixes of the undo log (a model).
- **Symptom:** An import was interrupted and undone, and another writer stored one of its values. After a continuation that skipped the key or was refused, the next `undo` deleted that key.
- **Cause:** `ReadUndoLog` used only the entries that followed the last run of the undo file.
- **Fix:** It uses those of every run. An entry no longer applies to a write for which a later run has an uncancelled intent. The file formats are unchanged.
- **What remains:** A write of the continuation whose outcome is unknown counts as applied.
- **Test:** `TestContinuationInvalidatesTheUndoLogOnlyForItsWrites`.
- **Cost:** Up to two diffs per shard for each undo before the continuation. [tredo-2](tredo-2-interrupted-undo-excludes-unreached-keys.md) also outlasts a continuation.
- **Resolution:** The test was deleted in the change to [operations](../bulk-commands.md).
