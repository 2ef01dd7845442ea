# public-3: an interrupted S3 download restarts its range (open)

- **Found by:** an independent tester of backups (a model).
- **Symptom:** `verify` failed on a link that ended each response after 6 MiB.
- **Cause:** `readAt` requests the whole range of 8 MiB again, and gives up after five attempts even if each made progress.
- **Fix:** Not attempted yet.
- **Test:** `TestInterruptedDownloadContinuesItsRange` in `internal/tools/backup` expects the failure.
