# cli-26: write only import

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** A write-only token could not import with `--undo-file /dev/null`.
- **Cause:** The import read roots for a file that it discarded.
- **Fix:** It no longer reads them.
- **Test:** `TestWriteOnlyTokenImportsWithoutUndoFile`.
