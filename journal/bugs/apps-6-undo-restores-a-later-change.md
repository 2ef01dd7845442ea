# apps-6: `undo` restored a change that had followed the import's write

- **Found by:** an independent tester of the command line (a model). The first fix of [cli-21](cli-21-undo-drops-overwritten-write.md) caused it; no release has it.
- **Symptom:** `del --prefix` ran during an import, and both were undone, the later first. The second `undo` exited with 0 and deleted 1,000 keys that had existed before.
- **Cause:** Any change to the imported value counted as the import's, so another writer's earlier change seemed to have been overwritten by it.
- **Fix:** `undo` restores only a change that a root holds which the file saved before the key's last applied intent.
- **Test:** `TestUndoIgnoresChangesThatFollowedTheImportsWriteAndWereReverted`.
- **Cost:** `undo` holds 20 bytes per record instead of 16, and each foreign change of an imported key instead of the last.
