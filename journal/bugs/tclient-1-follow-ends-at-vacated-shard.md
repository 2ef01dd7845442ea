# tclient-1: follow ends at vacated shard

- **Found by:** an independent tester of the client fixes (a model).
- **Symptom:** A partitioned follow ended after a restore to fewer shards.
- **Cause:** The fix of client-2 cleared shards from outdated cursors in memory.
- **Fix:** With `LoadCursors`, only loaded cursors are used.
- **Test:** `TestRunningFollowLoadsItsCursorsBeforeItClearsRemovedShards`.
- **Cost:** None known.
- **Resolution:** The test was deleted in the change to [a client that never changes its cluster](../cluster-identity.md).
