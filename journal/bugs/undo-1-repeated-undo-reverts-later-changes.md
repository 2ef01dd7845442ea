# undo-1: a repeated undo reverted changes that followed the first

- **Found by:** a developer (a model), who reproduced an open lead.
- **Symptom:** After `del --prefix`, `undo FILE` and `del KEY`, a second `undo FILE` restored the key and exited with 0. So did the rerun of a killed undo.
- **Cause:** An undo compared only states, and knew nothing of earlier ones.
- **Fix:** Before its first write, an undo appends its roots and prefixes to `FILE.undo-log`. A later one keeps each key that held the command's write at such a root, and has changed and changed back since. A further run of the command invalidates the log, and an undo of the undo does so for the keys that it restores.
- **What remains:** Without the log (a pipe, a read-only or full file system, a file that was moved alone) and in format version 1, the case is [usr-4](usr-4-undo-reverts-keys-that-changed-back.md).
- **Test:** `TestRepeatedUndoKeepsALaterDeletion` and the others in `test/cli/undo_repetition_test.go`.
- **Cost:** One more file, and up to two diffs per shard for each earlier undo.
- **Resolution:** Closed by [operations](../bulk-commands.md), which replace the mechanism above.
