# upgrade-1: a group member misses a rollback that ends its lease

**Symptom.** All disks are restored from images that predate a member of a group with stored cursors. A member with a fixed ID ended with `condition_failed`
("another process has joined with that ID"). That reads like an ordinary replacement, and a restart continues from the restored cursor with the lost changes in its copy.
A member that did not get its shards again had no check at all.

**Cause.** The member compared its newest delivered root only with the next batch of that shard. The leases go back with the cluster, so that batch may go to another member.

**Resolution.** Whenever a lease or the membership ends, the member reads the shard's current root and compares it with the newest that it has delivered (`client/group_rollback.go`).
The read is linearizable, so it raises no false alarm. Test: `TestGroupMembersDetectARollbackThatEndsTheirLeases`.

**Not built.** A diff from the delivered root would also find a rollback after the shard has passed the lost position. But the shard gives one answer for a lost root and an expired one,
so a change of the retention could end a healthy member. That case remains a limit.
