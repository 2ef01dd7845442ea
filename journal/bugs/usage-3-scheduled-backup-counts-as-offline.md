# usage-3: a scheduled backup keeps `RootdiffConsumerOffline` firing (open)

- **Found by:** an independent tester of everyday use (a model).
- **Symptom:** The alert stayed active between successful runs of `backup create --name nightly`, and so hid real outages.
- **Cause:** The registry's `GetStats` counts every name without a running process.
- **Fix:** Not attempted yet.
- **Test:** `TestFinishedBackupRaisesNoOfflineAlert` in `internal/simulation` expects the failure.
