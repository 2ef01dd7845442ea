# combined-10: an interrupted bulk write exited with 1

- **Found by:** an independent tester (a model).
- **Symptom:** SIGTERM after 200 imported records gave exit code 1, where the manual gives 7.
- **Cause:** Only three transient codes became `outcome_unknown`.
- **Fix:** So does the end of the command's context after a write, for `import`, `del --prefix` and `undo`.
- **Cost:** None.
- **Tests:** `TestInterruptedBulkWriteExitsWithOutcomeUnknown`.
