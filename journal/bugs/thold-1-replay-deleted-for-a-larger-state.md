# thold-1: a finished replay was deleted for a state that did not fit

- **Found by:** an independent tester of the fixes of holds and disk space (a model). The fix of [tnode-3](tnode-3-replays-of-inserts-fill-the-disk.md) caused it.
- **Symptom:** A node with 4 shards missed 2 million inserts of 8-byte values, and returned below the disk reserve. It finished its replays, deleted them, filled its disk with the states, and stayed behind.
- **Cause:** The state was assumed to need only the old records in addition to the replay's space. It also has the tree of the new keys, which a replay stores only at its next checkpoint: 29 MiB against 10 MiB for 500,000 keys.
- **Fix:** The replica computes an upper bound from the finished replay: the target's records without compression, and twice its tree's leaves, with their keys. It deletes the replay only if that bound is smaller than the files that the state replaces, and fits in the replay's own files plus its share of the free space.
- **Rejected:** A fixed size per key of the target, which omits the copy of long keys in the tree. Removing the deletion, which reopens tnode-3.
- **Test:** `TestFinishedReplayIsDeletedOnlyForAStateThatFitsAndFreesSpace`. With the fix, the finder's node caught up in 3 of 3 runs.
- **Cost:** The bound is high for small or compressible records, so more of those replicas keep their history below the reserve.
- **Limit:** The space is measured, not reserved, so other writes can take it during the transfer. A kept replay still needs space for its tree at the next checkpoint, which filled the disk in the finder's control run.
