# tcore-1: damaged replica pins log

- **Found by:** an independent tester of the replication fixes (a model).
- **Symptom:** An unrepairable replica filled the disk with log files.
- **Cause:** The fix of replication-2 keeps its entries, and over 4 MiB were copied forward only in a log of 1.5 GiB.
- **Fix:** A low disk also allows 64 MiB.
- **Test:** `TestLowDiskReleasesFilesBehindAGroupThatCannotTruncate`.
- **Cost:** More than that still pins the log, as in K14.
