# tundo-6: an undo exited before a published root held its writes

- **Found by:** a developer (a model), with a script of an independent tester of `undo` and `follow` (a model).
- **Symptom:** A put of the imported value directly after an `undo` was reverted by a repetition of that `undo`, in 21 of 40 attempts.
- **Cause:** No published root lay between the undo's write and the put, so no diff showed that the key had changed back. Before the fix of [cli-1](cli-1-undo-reverts-skipped-keys.md) no attempt failed; its check probably uses up the immediate publish of a quiet shard.
- **Fix:** A successful undo with a log reads the current roots before it exits, which publishes its writes. A change back during an undo, or directly after an interrupted one, still needs a published root in between.
- **Test:** `TestRepeatedUndoKeepsAWriteThatDirectlyFollowsTheFirst`.
- **Cost:** One root read per shard.
