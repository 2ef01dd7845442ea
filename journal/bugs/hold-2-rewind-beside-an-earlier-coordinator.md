# hold-2: connectors-14 remains while an earlier release coordinates

- **Found by:** a developer of the project (a model), in the soak of [hold-1](hold-1-paused-member-reads-its-own-cursor.md) with nodes of format version 2 beside current ones.
- **Symptom:** When a member continued after a pause beyond the retention, members of its held group exited with `resnapshot`. With hold-1 fixed, 2 of 3 mixed runs showed it, both under a coordinator of the earlier release, and 0 of 3 runs of current nodes. A new member then continued each time, presumably because the rewind had widened the hold before the root's files were merged.
- **Cause:** That coordinator neither records nor holds the root to which a late receipt rewinds ([connectors-14](connectors-14-paused-member-of-held-group.md)).
- **Fix:** None. The earlier release computes both the hold and the rewind. A current successor could cover the leases that it ended only by holding all history, since their roots are not recorded.
- **Tried:** A current coordinator held a shard from generation 0 while its leases were those of the earlier release. That passes the open test. But in a package test it also held all history of a current group that never had a paused member, whose record is the same, and it cannot act while the earlier release coordinates, as in both observed cases. It was not kept.
- **Test:** `TestHoldCoversALeaseThatAnEarlierReleaseEnded`, an expected failure.
- **Cost:** None.
- **Resolution:** [Exclusive leases and fenced sinks](../stored-cursors.md) have no rewind, and no earlier release can lead the metadata group. The migration
  rewinds only to a retained root. Tests: `TestConfirmationOfAFormerLeaseNeverMovesTheCursor`, `TestMigrationRewindsToTheOldestRetainedUnsettledLease`.
