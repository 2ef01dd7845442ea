# The directories of a backup and of the CA were not durable

- **Found by:** a review of the code (a model).
- **Symptom:** By reading: a power loss just after `backup create` or `cert` could remove the new directory or certificate. It was not shown on real processes.
- **Cause:** Their entries in the parent directory were never synced.
- **Fix:** Both use `fsync.CreateDirectory`, which skips a parent that the user cannot read, and a new certificate's directory is synced.
- **Test:** `TestCreatedDirectorySurvivesAPowerLoss` and `TestDirectoryIsCreatedInAParentWithoutReadPermission` cover that function, but not its callers.
- **Cost:** One or two syncs per command.
