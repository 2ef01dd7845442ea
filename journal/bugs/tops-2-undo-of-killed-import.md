# tops-2: undo of a killed import drops older writes

- **Found by:** an independent tester of the command line's fixes (a model).
- **Symptom:** After a kill, `undo` gave the keys of the last groups their state at the starting roots, although a checkpoint held another writer's later values.
- **Cause:** Another writer's change was tracked only for keys with an outcome record. The last groups have only intents, whose fingerprints include the value.
- **Fix:** If any intent lacks an outcome, a first pass over the diffs collects the keys that match such an intent.
- **Test:** `TestUndoUsesCheckpointForWritesWithoutOutcome`.
- **Cost:** The undo of a killed command reads its changes once more (not measured).
- **Resolution:** The test was deleted in the change to [operations](../bulk-commands.md).
