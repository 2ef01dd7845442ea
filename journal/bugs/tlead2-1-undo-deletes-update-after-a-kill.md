# tlead2-1: `undo` of a killed import deleted keys that a service had updated

- **Found by:** an independent tester of the fixes of `undo` (a model). No release has it.
- **Symptom:** An import created 5,000 keys, a service updated them, and the import was killed while it wrote them again. `undo` exited with 0 and deleted them all.
- **Cause:** A key counted as created by the last write unless a replacement was recorded, and the kill had lost that record.
- **Fix:** Only a creation that was recorded after the other writer's change counts.
- **Test:** `TestUndoRestoresUpdateOfACreatedKeyIfTheLastOutcomeIsLost`.
- **Cost:** None.
