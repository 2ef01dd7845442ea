# cons-3: Other groups' leases displaced those of a held group

- **Found by:** An independent tester of consumer groups and holds (a model). Its script was not available for a rerun, so the bug was reconstructed from a draft of the fix.
- **Symptom:** Once crashes in other groups had filled the quota, a held group kept only 2 former leases per shard instead of 16. The hold does not cover the rewind of an
  evicted lease, so a paused member's return could give `resnapshot`.
- **Cause:** As in [cons-2](cons-2-leases-displace-cursors.md): the first groups to use the quota kept it.
- **Fix:** Groups without a hold must leave a further 16% of each limit to the former leases of groups that have one.
- **Test:** `TestFormerLeasesLeaveSpaceForThoseOfAHeldGroup`. Not run on real processes.
- **Cost:** A group without a hold keeps 1.4 MB of former leases instead of 2 MiB, which still is 16 per shard at 512 shards. Held groups share their reserve of about 4 MB per
  credential.
- **Resolution:** The test was deleted in the change to [exclusive leases and fenced sinks](../stored-cursors.md).
