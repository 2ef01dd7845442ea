# tools-9: a continued prefix deletion deleted a key that was stored again

- **Found by:** an independent tester (a model).
- **Symptom:** A key that was deleted by the first run, and stored again with its old value, was deleted by the continuation.
- **Cause:** The continuation started from the current roots. Its guard read a net diff, which lacks such a key.
- **Fix:** Every continuation, and its preview, starts from the roots in the undo file, so the shards keep each later write. The error names the command with that file. The guard is deleted: extending it to reverted keys would have left no way to finish a deletion under a prefix that is being written.
- **Cost:** A continuation that was refused after a write under the prefix now succeeds, and keeps that write.
- **Tests:** `TestContinuedDeletionKeepsAKeyThatWasStoredAgain`, `TestContinuedDeletionKeepsOtherKeys`.
