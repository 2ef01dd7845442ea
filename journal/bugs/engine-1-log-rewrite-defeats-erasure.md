# engine-1: deleted values stay in the log while a replica is down (open)

- **Found by:** an independent tester of the storage engine (a model).
- **Symptom:** A value that was due for erasure after 72 s was still in the log after 146 s, and the overdue metric was 0.
- **Cause:** `releaseFiles` copies the entries that the absent replica needs into a new file. The eraser sees the old file gone, and never forces their truncation.
- **Fix:** Not attempted yet.
- **Test:** `TestEraserForcesTheTruncationOfARewrittenEntry` in `internal/node/server` expects the failure.
