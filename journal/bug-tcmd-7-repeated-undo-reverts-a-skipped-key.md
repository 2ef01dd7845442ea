# tcmd-7: a repeated undo reverts a key that the first skipped

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** After `del --prefix`, `put KEY`, `undo FILE` and `del KEY`, a second `undo FILE` restores the oldest value.
- **Cause:** The undo log protects only the keys that held the command's write when the first undo started. The others are [usr-4](bug-usr-4-undo-reverts-keys-that-changed-back.md).
- **Not fixed:** The same history results if a user undoes two commands in the wrong order, and then repeats the first undo. There the key must be restored (`TestRepeatedUndoRevertsKeysThatTheFirstDidNotSelect`), and a change has no author that tells the cases apart.
- **Test:** `TestRepeatedUndoKeepsTheDeletionOfAKeyThatTheFirstSkipped` expects the failure.
