# usr-2: a running follow appended to the partial line of another

- **Found by:** an independent tester of the clients and the command line (a model).
- **Symptom:** Two members of a group appended to one file, and one died in a write. The next event of the other was in no valid line, and was confirmed.
- **Cause:** A process checked the end of its file only at its start.
- **Fix:** It does so under the lock before every write that finds another size than it left.
- **Test:** `TestRunningFollowRemovesTheUnfinishedBatchOfAnotherProcess`.
- **Cost:** One `fstat` per write, and a few small reads after a write of another process.
- **Resolution:** The test was deleted in the change to [one writer per file](../follow-output.md).
