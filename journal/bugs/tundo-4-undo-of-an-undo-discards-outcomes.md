# tundo-4: an undo of an undo discarded the recovered outcomes

- **Found by:** an independent tester of `undo` and `follow` (a model).
- **Symptom:** After a killed import, its `undo --prefix` and an undo of that undo, the next `undo` deleted another writer's key that equaled an unsent write.
- **Cause:** The outcomes were removed with the undo log, so the earlier fence looked like a received write.
- **Fix:** That of [tundo-2](tundo-2-undo-of-an-undo-removes-the-log.md): the log is never removed.
- **Test:** `TestUndoOfAnUndoKeepsRecoveredOutcomes`.
- **Cost:** None beyond that fix.
