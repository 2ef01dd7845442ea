# tundo-2: an undo of an undo removed the whole undo log

- **Found by:** an independent tester of `undo` and `follow` (a model).
- **Symptom:** After an undo of an undo that was refused or limited to another prefix, a repeated `undo` deleted another writer's key. Likewise, an `undo` that changed nothing removed `FILE.resume`, so the import wrote its earlier lines again.
- **Cause:** Both files were removed before the first write, whatever followed.
- **Fix:** The log is never removed. After each round, an undo of an undo appends the fingerprints of the keys whose changes were acknowledged, and earlier entries no longer apply to those keys. `FILE.resume` is removed just before the first write.
- **What remains:** The log lacks the writes that an undo of an undo had in flight when it was interrupted. The next `undo` skips those keys and names the log, where it reverted them before. Recording keys before their writes would instead revert another writer's equal value. An `undo` whose writes are all refused or cancelled still removes `FILE.resume`: restoring it caused [tredo-1](tredo-1-overlapping-undos-restore-stale-progress.md).
- **Test:** `TestRefusedUndoOfAnUndoKeepsTheUndoLog`, `TestUndoOfAnUndoInvalidatesTheUndoLogOnlyForItsKeys`, `TestUndoRemovesTheImportProgressOnlyIfItRevertsAKey`; `TestUndoRevertsTheWritesInFlightOfAKilledUndoOfAnUndo` and `TestRefusedUndoKeepsTheImportProgress` are expected failures.
- **Cost:** For an undo of an undo, 27 bytes of log per key and two syncs per round.
- **Resolution:** Closed by [operations](../bulk-commands.md), which replace the mechanism above. There is no undo log, and `import --resume` asks the shards whether a key was reverted. `TestUndoRevertsTheWritesInFlightOfAKilledUndoOfAnUndo`, `TestRefusedUndoKeepsTheImportProgress`.
