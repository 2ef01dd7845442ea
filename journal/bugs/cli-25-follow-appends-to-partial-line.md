# cli-25: follow appends to partial line

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** After a full disk, `follow >> FILE` appended a change to a partial line.
- **Cause:** A run did not look at the end of its output file.
- **Fix:** `follow`, `watch` and `diff` remove a partial stream line and terminate any other. A record lock keeps that from another member's write.
- **Test:** `TestFollowAppendsAfterTheLastCompleteLine`.
- **Resolution:** The test was deleted in the change to [one writer per file](../follow-output.md).
