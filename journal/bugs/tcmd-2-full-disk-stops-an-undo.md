# tcmd-2: a full disk stopped an undo

- **Found by:** an independent tester of the command line (a model). The fix of [undo-1](undo-1-repeated-undo-reverts-later-changes.md) caused it; no release has it.
- **Symptom:** `undo` failed before its first write if the file system of its input was full.
- **Cause:** A failed write of the undo log ended the command.
- **Fix:** The undo prints a notice and continues without the log.
- **Test:** `TestUndoRevertsIfTheUndoLogIsUnwritable`.
- **Cost:** A repetition of that undo knows nothing of it.
- **Resolution:** The test was deleted in the change to [operations](../bulk-commands.md).
