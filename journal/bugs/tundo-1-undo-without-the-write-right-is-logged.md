# tundo-1: an undo without the write right was logged

- **Found by:** an independent tester of `undo` and `follow` (a model).
- **Symptom:** After an `undo` with a read-only token, a later `undo` of that file skipped every key that another command and its undo had changed in between.
- **Cause:** The entry of the undo log precedes the first write, and stayed valid when every write was refused.
- **Fix:** An undo that fails, and none of whose writes can have changed a key, appends a cancellation of its own entry. After a kill or an unknown outcome the entry stays valid.
- **Test:** `TestRefusedUndoExcludesNoKeyFromALaterOne`, `TestRefusedUndoKeepsTheEntryOfAnEarlierOne`.
- **Cost:** An ID per entry.
