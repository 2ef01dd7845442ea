# audit-5: an interrupted S3 response discards a backup (open)

- **Found by:** an independent tester of backups (a model).
- **Symptom:** The response to a completed upload was cut off. The backup failed, and left an object that made its repetition exit with 2.
- **Cause:** `writeFile` takes the unknown outcome for a failure, and the cleanup skips a shard that has no checksum.
- **Fix:** Not attempted yet.
- **Test:** `TestInterruptedCompletionResponseLeavesNoFileOfAFailedUpload` in `internal/tools/backup` expects the failure.
