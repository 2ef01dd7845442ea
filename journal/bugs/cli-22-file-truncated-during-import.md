# cli-22: file truncated during import

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** An import whose file was truncated stored a part, with half a row, and exited with 0.
- **Cause:** The second pass trusted the first.
- **Fix:** After every read, the file's size and modification time must be those at the start.
- **Test:** `TestImportFailsWhenItsFileIsTruncated`.
