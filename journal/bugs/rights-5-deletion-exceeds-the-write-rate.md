# rights-5: `del --prefix` exceeds a token's write rate (open)

- **Found by:** an independent tester of tokens (a model).
- **Symptom:** A token limited to 500 writes/s deleted 100,000 keys of 32 shards in 5 s.
- **Cause:** `executeWithinRate` charges a selecting step after it has applied, so the concurrent steps of all shards are admitted.
- **Fix:** Not attempted yet.
- **Test:** `TestConcurrentDeletionStepsShareTheWriteRate` in `internal/simulation` expects the failure.
