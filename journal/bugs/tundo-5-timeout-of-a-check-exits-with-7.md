# tundo-5: the timeout of a check gave exit code 7

- **Found by:** an independent tester of `undo` and `follow` (a model). The fix of [cli-1](cli-1-undo-reverts-skipped-keys.md) caused it; no release has it.
- **Symptom:** If the check before an import's first write timed out, `import` exited with 7 instead of 5, although it had written nothing.
- **Cause:** The check is a write without an effect, and its `outcome_unknown` became the error of the command.
- **Fix:** Such a timeout is `unavailable`, also in `del --prefix`, `undo` and an undo's fence. After a write that may have changed a key, the exit code is still 7.
- **Test:** `TestImportIsUnavailableAfterATimeoutBeforeItsFirstWrite`.
- **Cost:** None.
