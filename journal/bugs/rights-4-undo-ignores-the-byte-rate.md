# rights-4: `undo` ignores a token's byte rate (open)

- **Found by:** an independent tester of tokens (a model).
- **Symptom:** A token limited to 1 MiB/s restored 20 MB in under 2 s.
- **Cause:** `executeWithinRate` charges a step that selects its keys for their number only.
- **Fix:** Not attempted yet.
- **Test:** `TestUndoCountsTowardTheByteRate` in `internal/simulation` expects the failure.
