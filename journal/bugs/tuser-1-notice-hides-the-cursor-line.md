# tuser-1: a killed batch stayed in a file that standard error shared

- **Found by:** an independent tester of the fixes of groups and the command line (a model). The fix of tcli-1 caused it.
- **Symptom:** After a kill of `follow >> FILE 2>&1`, up to 30 changes appeared twice.
- **Cause:** The search for the last cursor line ended at a notice.
- **Fix:** It skips the command's own notices.
- **Test:** `TestFollowAppendsAfterTheLastCompleteLine`.
- **Cost:** None.
- **Resolution:** The test was deleted in the change to [one writer per file](../follow-output.md).
