# cli-6: undo file blocks rerun

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** Repeating an interrupted command with `--undo-file` failed with `file exists`.
- **Cause:** The file was always created exclusively.
- **Fix:** The same command on the same cluster appends a run to an unfinished file, and one `undo` reverts all runs.
- **Test:** `TestInterruptedCommandsContinueTheirUndoFile`.
