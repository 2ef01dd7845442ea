# tend-1: an unhealthy leader hands a working shard to a peer that cannot commit

- **Found by:** an independent tester of the fixes of handovers and undo (a model).
- **Symptom:** With all three replicas degraded, the shard took no write until the runs ended, after 31-67 s.
- **Cause:** The fix of tmove-1 lets a new verdict try a peer that has yielded. That peer finds no successor while the others report stalls, as in ttiming-2 and tend-2.
- **Fix:** With the fix of [tend-2](tend-2-no-yield-beside-slow-followers.md), that peer yields back although the others have slow disks. If both have also yielded within a minute, that is [ttiming-2](ttiming-2-all-peers-have-yielded.md).
- **Test:** `TestSuccessorThatCannotCommitYieldsBackToSlowFollowers`, which fails without the fix. The case was not repeated on real processes.
- **Cost:** The handover still stops the shard's writes for 2 s or more, once per verdict.
