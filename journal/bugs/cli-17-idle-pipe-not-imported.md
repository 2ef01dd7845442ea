# cli-17: idle pipe not imported

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** An import wrote nothing while its producer paused.
- **Cause:** Chunks and groups were completed only by more input.
- **Fix:** A pipe's complete records are parsed within 100 ms, and a timer enforces the age of a group.
- **Test:** `TestImportWritesWhileItsPipeIsIdle`, `TestStreamDeliversCompleteRecordsWhileIdle`.
