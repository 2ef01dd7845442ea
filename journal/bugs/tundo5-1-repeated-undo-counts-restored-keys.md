# tundo5-1: a repeated undo counted the keys that it had restored as other writers' changes

- **Found by:** an independent tester of the fix of [tcont-3](tcont-3-undo-drops-a-value-that-equals-a-reverted-write.md) (a model).
- **Symptom:** The input has a key's original value and later another. With no other writer, the second undo printed "skipped 100 that others had changed". The data was right. No release has this bug.
- **Cause:** The restored value equals a reverted write, and every such key was counted.
- **Fix:** A skipped key counts only if it needed a write: it differs from the starting root, or another writer's overwritten value was to be restored.
- **Test:** `TestRepeatedUndoCountsNoKeyThatTheFirstRestored`.
- **Cost:** None.
