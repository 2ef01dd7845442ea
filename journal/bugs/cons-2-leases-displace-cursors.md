# cons-2: The leases of killed members displaced confirmed cursors

- **Found by:** An independent tester of consumer groups and holds (a model). Its script was not available for a rerun, so the bug was reconstructed from a draft of the fix.
- **Symptom:** After many crashes in the groups of one credential, a confirmed cursor with a long last key was acknowledged and not stored, also in another group. The next
  member repeated its batches.
- **Cause:** Such cursors share a quota with unsettled leases ([guards-16](guards-16-metadata-memory.md)). Those never expire, so they filled it for good.
- **Fix:** A further former lease must leave part of each limit to cursors, and a cursor may evict the former leases of its shard.
- **Test:** `TestFormerLeasesLeaveSpaceForConfirmedCursors`. Not run on real processes.
- **Cost:** The shared limit rises from 32 to 48 MiB per metadata replica, so that leases keep at least the space that they had in all.
- **Resolution:** The test was deleted in the change to [exclusive leases and fenced sinks](../stored-cursors.md).
