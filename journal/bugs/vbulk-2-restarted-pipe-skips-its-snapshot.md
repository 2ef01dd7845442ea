# vbulk-2: a restarted pipe skipped its new snapshot

- **Found by:** an independent tester (a model).
- **Symptom:** `follow | import` was restarted with the advised `--start-line`. It exited with 0, and 100 of 520 records were stale.
- **Cause:** Each run of `follow` prints other lines. The check took a skipped line without a trace in the history for one that the user excludes.
- **Fix:** The error for such a pipe advises the whole output. A skipped change line from a pipe must equal the cluster, or the import exits with 4. The history is not consulted, because a source may return to an earlier value.
- **Cost:** A pipe of changes cannot use `--start-line` after another writer has changed one of its keys; a file can.
- **Test:** `TestRestartedFollowPipeSkipsNoNewValue`.
