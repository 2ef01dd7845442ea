# undo-1: a repeated undo reverted changes that followed the first

- **Found by:** a developer (a model), who reproduced an open lead.
- **Symptom:** After `del --prefix`, `undo FILE` and `del KEY`, a second `undo FILE` restored the key and exited with 0. So did the rerun of a killed undo.
- **Cause:** An undo compared only states, and knew nothing of earlier ones.
- **Fix:** Before its first write, an undo appends its roots and prefixes to `FILE.undo-log`. A later one keeps each key that held the command's write at such a root, and has changed and changed back since. A further run of the command, or an undo of the undo, invalidates the log.
- **What remains:** Without the log (a pipe, a read-only or full file system, a file that was moved alone) and in format version 1, the case is [usr-4](bug-usr-4-undo-reverts-keys-that-changed-back.md).
- **Test:** `TestRepeatedUndoKeepsALaterDeletion` and the others in `test/cli/undo_repetition_test.go`.
- **Cost:** One more file, and up to two diffs per shard for each earlier undo.
- **Regressions of this fix:** An independent tester of the command line (a model) found three, which the same test file covers. A full disk stopped the undo at the log (tcmd-2); it now prints a notice. A refused undo changed the log (tcmd-4); that now follows the creation of its own undo file. After a move of the directory, an undo of the undo left the log, and the next undo silently skipped every key (tcmd-3); the log is now also looked for beside that input, and skipped keys are counted, with a notice that names the log.
