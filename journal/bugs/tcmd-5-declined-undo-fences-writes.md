# tcmd-5: a declined undo failed a running import

- **Found by:** an independent tester of the command line (a model). The fix of cli-4 caused it; no release has it.
- **Symptom:** After an `undo` that was not confirmed, a suspended import exited with 2, because its idempotency keys were used.
- **Cause:** The undo fenced the writes in flight before it listed the roots, and so before the confirmation.
- **Fix:** The fence follows the confirmation, the validation of the undo's own file, and a read of each diff's first page. The undo then lists the roots again, to cover the writes that applied meanwhile. It skips a key that has changed since the first listing, unless an unacknowledged write explains the change. For that, `del --prefix` and `undo` now record acknowledged and unknown outcomes differently.
- **What remains:** An undo that counts no keys fences without asking. If writes applied in between, it asks afterwards. Another writer's change during the prompt is reverted if it equals an unacknowledged write, as in [cli-1](cli-1-undo-reverts-skipped-keys.md). After an interrupted command, keys that changed during the prompt are not counted as skipped.
- **Test:** `TestRefusedUndoFencesNoWrite`, `TestUndoRevertsOnlyLateWritesAmongTheChangesDuringItsPrompt`.
- **Cost:** After an interrupted command, one more listing and up to four short diffs per shard.
- **Resolution:** Closed by [operations](../bulk-commands.md), which replace the mechanism above.
