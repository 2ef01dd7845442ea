# audit-4: a stalled S3 upload never ends (open)

- **Found by:** an independent tester of backups (a model).
- **Symptom:** `backup create` was still running 150 s after the server had stopped reading a part.
- **Cause:** `writeFile` has no deadline, and the transport's timeout starts only after the request body is sent.
- **Fix:** Not attempted yet.
- **Test:** `TestStalledUploadEnds` in `internal/tools/backup` expects the failure.
