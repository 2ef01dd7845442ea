# tlead-5: `cert create-ca` failed in a directory without read permission

- **Found by:** an independent tester of the fixes of the command line (a model). No release has it.
- **Symptom:** It exited with 1 after writing both files.
- **Cause:** The [new sync](backup-directory-not-synced.md) of that directory cannot open it.
- **Fix:** It is skipped there, as that of the parent is.
- **Test:** `TestDirectoryIsCreatedInAParentWithoutReadPermission` covers the shared function, and not this caller.
- **Cost:** None.
