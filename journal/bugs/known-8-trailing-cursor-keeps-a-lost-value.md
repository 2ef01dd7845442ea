# known-8: a trailing cursor hides a value that a recovery lost (open)

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** A consumer applied one batch beyond its saved cursor. After `cluster recover` had lost that batch, it resumed without an error and kept the value.
- **Cause:** The cursor's root survived, so its diff is exact and omits the key. Only a group's stored cursors are checked for batches beyond them (`catchup/task.go`).
- **Fix:** Not attempted yet.
- **Test:** `TestTrailingCursorDoesNotKeepALostValue` in `internal/simulation` expects the failure.
