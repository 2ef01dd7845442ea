# site-5: two members hold one exclusive shard after a recovery (fixed up to a limit of the failure model)

- **Found by:** the author of the recovery (a model), who had only documented it.
- **Symptom:** A shard passes to another member, which hangs in its handler. The metadata group is recovered without those entries, and grants the shard again. The late batch overwrites newer values.
- **Cause:** The coordinator took a recovered record for the latest one.
- **Fix:** After a recovery of the metadata group, every shard of an exclusive group has an unknown holder. A process that lists a lease which has not ended is the holder, since any later lease needs that end.
  Other shards wait for `consumer remove NAME --member unknown-after-recovery`. This replaces the restoration of leases that only a restarted member had.
- **Tests:** `TestRecoverKeepsAnExclusiveShardFromASecondMember`, `TestHolderOfALostLeaseKeepsItsShard`, and the variant `recovered` of `TestCopyEndsEqualToTheRoot`.
- **Cost:** Members that run through the recovery continue. A group that was stopped, or whose process or relaying node was lost, needs one command.

| Option | Verdict |
|---|---|
| Wait a few seconds for the members | No delay is long enough for a paused process |
| Wait for the members in the record | The holder may have joined in the lost entries, which can also have started a stopped group |
| Accept a restart with the recorded holder's ID | It declares that process stopped, and not a successor |
| Store each grant in both sites | A cut link would stop every group, and a lost quorum has no second site |

Lease IDs needed no change. They are the coordinator's time in microseconds, and nothing is granted until the lost lease is known or declared ended.

## What remains

A group whose whole record is lost waits only if its first heartbeat lists a lease from before the recovery, by the wall clocks. A new member alone looks like a new group, and to block those would block every later group.
