# tcmd-7: a repeated undo reverts a key that the first skipped

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** After `del --prefix`, `put KEY`, `undo FILE` and `del KEY`, a second `undo FILE` restores the oldest value.
- **Cause:** The undo log protects only the keys that held the command's write when the first undo started. The others are [usr-4](usr-4-undo-reverts-keys-that-changed-back.md).
- **Tried and rejected:** Also excluding each key that has changed to an acknowledged write of the command since an earlier undo was built, and met the test below. It failed `TestRepeatedUndoRevertsKeysThatTheFirstDidNotSelect`, where a user undoes two commands in the wrong order and then repeats the first undo: that restored 1 key instead of 2, and exited with 0.
- **Why no fix exists:** Both cases give the repetition the same file, log and history, and their right results are opposite. A change has no author, and the other command's undo does not know `FILE`.
- **Test:** `TestRepeatedUndoKeepsTheDeletionOfAKeyThatTheFirstSkipped` expects the failure.
- **Resolution:** Closed by [operations](../bulk-commands.md), which replace the mechanism above. History tells an undo's write from another writer's equal one. `TestRepeatedUndoKeepsTheDeletionOfAKeyThatTheFirstSkipped`.
