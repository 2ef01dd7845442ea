# Where a restored cluster's past begins

A time before a restore must get `resnapshot` ([known-1](bugs/known-1-undo-before-a-restore.md)), while a cluster that was never restored answers a time before its first write with the empty root.

| Option | Result |
|---|---|
| Refuse every time before a shard's first write | Breaks `undo --since 1h` on each young or sparse cluster, and still answers times during the restore |
| Refuse times before `cluster init` | Misses a target that was initialized early, and the restore itself |
| A time in the metadata | Shards' clocks differ, so the time needs a check against every shard. A shard's leader may have stale metadata, and a metadata recovery can lose it |
| **Two reserved operations on each shard** | Chosen. They are in the shard's own log and clock, need no new format, and expire with the retention period, as the times before them do |

Format 4 recorded no restore. A shard with data therefore records a third reserved operation at its first entry of version 5, and refuses its empty root by time while that lasts.
Refusing every time before the upgrade was rejected: it costs all upgraded clusters a day of their past, for the few that were restored on that day.
