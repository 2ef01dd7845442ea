# vbulk-4: the advised `--start-line` was refused because of the import's own later lines

- **Found by:** an independent tester (a model).
- **Symptom:** A file added keys and deleted them later. After a signal, the advised `--start-line` exited with 4 in 3 of 5 runs. The fix of tools-1 caused it.
- **Cause:** Lines from the start line on may have been applied, and their deletes looked like an undo.
- **Fix:** While a skipped line is missing, the import reads ahead without writing, as far as an interrupted run can have written. A key that those lines name needs no earlier line. Rejected: a separate pass over the input, which a pipe does not allow.
- **Cost:** Only if a line is missing: memory for up to 5 groups (80 MiB of records), and up to 10 s before an open pipe is refused.
- **Test:** `TestStartLineAcceptsTheEffectOfALaterLine`.
