# field-4: A node kept acknowledging writes into a deleted log file

- **Found by:** an independent tester of operational accidents (a model).
- **Symptom:** A cleanup of `*.log` on each node in turn left a healthy cluster that lost all recent writes at its next restart.
- **Cause:** The scrub never checked that a path still named its open file.
- **Fix:** As for replication-6: the file is written again from its descriptor. Releasing a deleted file no longer fails the log, and a deleted directory counts as damage.
- **Test:** `TestScrubRestoresDeletedFiles`, `TestReleaseOfDeletedFileDoesNotFailLog`, `TestScrubReportsDeletedDirectoryAsDamage`.
- **Cost and limits:** A restart before the next pass still lost that log; see [combined-11](combined-11-write-into-deleted-log-file.md). Nothing scrubs `placement/`.
