# tcli-1: follow truncated a file whose cursor lines had been removed

- **Found by:** an independent tester of the fixes of the client and the command line (a model). The first fix of usr-1 caused it; no release has it.
- **Symptom:** After one full disk, a restart emptied an archive of 5,000 events. Without any fault, `diff` removed 93 filtered lines.
- **Cause:** Change lines counted as an unfinished batch if a cursor line preceded them, or a partial line followed.
- **Fix:** Both are required, and a process truncates its own failed write.
- **Test:** `TestFollowAppendsAfterTheLastCompleteLine`.
- **Cost:** Part of usr-1 is open again. Filtered lines between a cursor line and a killed batch of the same shard would still be removed.
- **Resolution:** The test was deleted in the change to [one writer per file](../follow-output.md).
