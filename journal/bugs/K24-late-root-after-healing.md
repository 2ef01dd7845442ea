# K24 (open): the latest root can be late after healing

- **Found by:** the project's fault checker and benchmarks (a model).
- **Symptom:** The 2 s bound was missed whenever the quorum needed a snapshot, after partitions with little spare CPU (2.9 to 6 s), and twice after `old_disk_election` (2.08 and 2.40 s).
- **Cause:** A replica that is behind the leader's log acknowledges no entry until its snapshot is installed, so the time follows the shard's size. [Partition overload](../partition-overload.md) covers the CPU. The two late elections are unexplained, and an independent tester (a model) could not repeat them.
- **Fix:** None. A replica would have to acknowledge entries before it has the state that they follow, and a write would then have a durable copy that cannot be read. That was not tried.
- **Test:** `TestQuorumThatNeedsASnapshotCommitsWithinTwoSeconds`, an expected failure. No test shows the other two cases.
