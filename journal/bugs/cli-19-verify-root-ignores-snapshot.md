# cli-19: verify root ignores snapshot

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** `verify --root` rejected a correct copy after a new snapshot.
- **Cause:** Lines without a shard counted as shard 0.
- **Fix:** In a copy that is checked as one shard, any snapshot replaces them.
- **Test:** `TestVerifyRootAppliesNewSnapshotOfAnyShard`.
