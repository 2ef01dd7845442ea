# tcont-3: undo drops another writer's value that equals a reverted write (open)

- **Found by:** an independent tester of continued bulk commands (a model).
- **Symptom:** The input has `k=first` and later `k=second`. The import is interrupted between them and undone, another writer puts `k=first`, and the import is finished. The next undo deletes `k` and exits with 0, without a warning.
- **Cause (read, not traced):** `findOverwrittenChanges` ignores the undo log, so it attributes `k=first` at the second run's roots to the first run.
- **Why it stays open:** There was no time, and no fix was built.
- **Test:** `TestUndoRestoresForeignWriteThatEqualsARevertedOne` expects the failure.
