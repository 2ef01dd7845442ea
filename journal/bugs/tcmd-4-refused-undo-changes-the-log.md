# tcmd-4: a refused undo changed the undo log

- **Found by:** an independent tester of the command line (a model). The fix of [undo-1](undo-1-repeated-undo-reverts-later-changes.md) caused it; no release has it.
- **Symptom:** An `undo` that was refused for its own `--undo-file` had already changed the log.
- **Cause:** The log was written before that file was created.
- **Fix:** It is written afterwards.
- **Test:** `TestRefusedUndoDoesNotChangeTheUndoLog`.
- **Cost:** None.
- **Resolution:** The test was deleted in the change to [operations](../bulk-commands.md).
