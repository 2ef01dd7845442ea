# vbulk-1: a resumed import overwrote later values

- **Found by:** an independent tester (a model).
- **Symptom:** An application updated 200 imported records and deleted one other. `import --resume` exited with 0, and all 200 had the file's value again. The fix of tools-1 caused it.
- **Cause:** The import wrote every line from the first one whose effect was missing.
- **Fix:** It collects the missing lines by key hash, and writes only those. Its saved line does not fall, so a second interruption repeats the check. Rejected: a refusal, since after an undo of a period the only way on would be to write everything.
- **Cost:** One history request per differing key, where the check ended at the first missing one, and one map entry per missing key. The message no longer names the key.
- **Limits:** An application's own delete, or its return to a value from before the import, looks like an undo, so that key is written again. Without the read right the import starts over.
- **Test:** `TestResumedImportWritesOnlyTheMissingLinesAgain`.
