# tundo-3: a diagnostic line hid a marked batch

- **Found by:** an independent tester of `undo` and `follow` (a model).
- **Symptom:** If `follow >> FILE 2>&1` was killed at a line break within a batch, and a failed restart then printed an error, the next run left the unfinished lines.
- **Cause:** `findMarkedBatch` stopped at the diagnostic line.
- **Fix:** It skips the diagnostic lines at the end of the file.
- **Test:** `TestLineFileRemovesOnlyTheUnfinishedPartOfAMarkedBatch`.
- **Cost:** Those diagnostics are removed with the batch, as after a kill within a line.
- **Resolution:** The test was deleted in the change to [one writer per file](../follow-output.md).
