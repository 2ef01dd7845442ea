# usage-4: `status` reports 0 keys without a quorum (open)

- **Found by:** an independent tester of everyday use (a model).
- **Symptom:** A node with every record answered "0 keys, 0 B on disk per copy".
- **Cause:** `buildGroupStatus` reads both figures from the leader's report, which is absent.
- **Fix:** Not attempted yet.
- **Test:** `TestStatusCountsTheKeysOfALeaderlessShard` in `internal/node/placement` expects the failure.
