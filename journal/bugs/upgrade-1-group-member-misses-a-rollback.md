# upgrade-1: a group member misses a rollback that ends its lease

**Symptom.** All disks are restored from images that predate a member of a group with stored cursors. A member with a fixed ID ended with `condition_failed`
("another process has joined with that ID"). That reads like an ordinary replacement, and a restart continues from the restored cursor with the lost changes in its copy.
A member that did not get its shards again had no check at all.

**Cause.** The member compared its newest delivered root only with the next batch of that shard. The leases go back with the cluster, so that batch may go to another member.

**Resolution.** Whenever a lease or the membership ends, the member reads the shard's current root and compares it with the newest that it has delivered (`client/group_rollback.go`).
The read is linearizable, so it raises no false alarm. Test: `TestGroupMembersDetectARollbackThatEndsTheirLeases`.

**After the shard has passed the lost position.** Positions then show nothing: a member that was paused during the restore kept running, with a copy that `verify` refused.
So the member also asks for the empty diff from its delivered root to itself. The shard gives one refusal for a lost root and an expired one, so that counts only if the root was current
within half of the retention. Test: `TestGroupMemberDetectsARollbackAfterTheShardHasPassedItsPosition`. Its first form passed without the fix, because the restored coordinator
drew the same lease ID again, and the member continued from its own cursor.
