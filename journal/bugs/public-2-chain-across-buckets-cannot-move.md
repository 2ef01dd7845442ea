# public-2: a chain across two buckets cannot be moved (open)

- **Found by:** an independent tester of backups (a model).
- **Symptom:** A copy of the chain passed `verify`, but could not be restored once the buckets were gone.
- **Cause:** `formatReference` stores an absolute URL for a parent in another store, and `openParent` looks nowhere else.
- **Fix:** Not attempted yet.
- **Test:** `TestCopyOfAChainAcrossBucketsUsesTheCopiedParent` in `internal/tools/backup` expects the failure. It covers the stored reference, not a restore.
