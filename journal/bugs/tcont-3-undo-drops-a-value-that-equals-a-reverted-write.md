# tcont-3: undo drops another writer's value that equals a reverted write

- **Found by:** an independent tester of continued bulk commands (a model).
- **Symptom:** The input has `k=first` and later `k=second`. The import is interrupted between them and undone, another writer puts `k=first`, and the import is finished. The next undo deletes `k` and exits with 0, without a warning.
- **Cause:** `findOverwrittenChanges` ignored the undo log, so a write still explained its key's state after an undo had reverted it. For the same reason, a repeated undo deleted another writer's `k=first` after one run had written both values.
- **Fix:** If a key held a write of the command at the start of an undo, and has changed by the next run's roots or the end roots, the writes before that undo explain none of its later states (`revertedWrites`). An undo of an undo lifts this, but not for roots that precede the latest undo before it. Runs with equal roots now have different checksums in the log: a randomized check showed that the first version of the fix otherwise placed an undo after the run that followed it.
- **What remains:** A key that returns to a write that no undo has reverted is [usr-4](usr-4-undo-reverts-keys-that-changed-back.md) or [tcmd-7](tcmd-7-repeated-undo-reverts-a-skipped-key.md).
- **Test:** `TestUndoRestoresForeignWriteThatEqualsARevertedOne` and the other tests in `test/cli/undo_foreign_write_test.go`.
- **Cost:** One more diff with old values per shard for each earlier undo, whose reverted keys are held in memory. A repeated undo of a million keys on 4 shards took 9.4-10.1 s and 596-637 MB, instead of 5.8-6.7 s and 457-482 MB (shared cores). [tredo-2](tredo-2-interrupted-undo-excludes-unreached-keys.md) is wider for a key that the input has twice: if an interrupted undo did not reach it, and another command and its undo changed it, the next undo leaves or restores an imported value. That history is the same as this bug's.
- **Resolution:** Closed by [operations](../bulk-commands.md), which replace the mechanism above.
