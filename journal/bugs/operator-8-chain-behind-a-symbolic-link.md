# operator-8: a chain fails from a working directory behind a symbolic link (open)

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** `verify` and `create --since` exited with 1 for an intact chain at `../backups`.
- **Cause:** `directory.getURL` calls `filepath.Abs`, which applies `..` to `$PWD` before links are resolved.
- **Fix:** Not attempted yet.
- **Test:** `TestRelativeLocationResolvesBehindASymbolicLink` in `internal/tools/backup` expects the failure.
