# ops4-1 (open): scans fail while two of three disks are completely full

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** Another file filled two disks under load. Until space was freed, some shards answered `scan`, `diff` without a target, `export` and `backup create` with `unavailable`. They kept their leaders, and `get` worked. It showed in 3 attempts of 6.
- **Cause:** The last committed entry has writes and is no publish point. The next publish point is a log entry, which no quorum can store. `ReadCurrentRoot` waits for it, as does a get with a proof.
- **Attempt:** Every entry with writes became a publish point. The test below then got its root, and the bug showed in none of 6 attempts on real nodes, although one lost leaders as in [ttiming-5](ttiming-5-disks-fill-during-a-handover.md). It was not kept. It removes the documented limit on a busy shard's rate of roots, five existing tests of the shard package failed, and its cost at peak load was not measured.
- **Rejected without an attempt:** The last published root lacks acknowledged writes. A root that one replica publishes alone is unknown to the others, and to itself after a replay, so its cursor would get `resnapshot`. Publishing every entry only below the disk reserve misses a disk that fills between two entries.
- **Since then:** The log has [preallocated space](../disk-reserve.md) for that entry. The bug remains only where the quorum needs a node that has used that up as a follower, as after the loss of another node.
- **Test:** `TestCurrentRootIsReadableWhileNoEntryCanCommit`, an expected failure.
