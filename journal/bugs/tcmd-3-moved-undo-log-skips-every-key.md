# tcmd-3: an undo silently skipped every key after its directory had moved

- **Found by:** an independent tester of the command line (a model). The fix of [undo-1](undo-1-repeated-undo-reverts-later-changes.md) caused it; no release has it.
- **Symptom:** After a move of the directory, an undo of the undo left the log, and the next undo reverted nothing.
- **Cause:** The log was looked for only at its recorded path.
- **Fix:** It is also looked for beside the input. Skipped keys are counted, with a notice that names the log.
- **Test:** `TestUndoAppliesAgainAfterItWasRevertedInAMovedDirectory`, `TestRepeatedUndoReportsTheKeysThatTheUndoLogExcludes`.
- **Cost:** None.
