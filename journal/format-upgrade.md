# Switching the format version in a running cluster

Version 2 adds files, log entries and peer messages that 0.1.0 rejects or would apply differently. 0.1.0 has no handshake that names a version, and cannot be changed.
It does refuse a membership file whose first byte is not 1, exits on `condition_failed` from a join or a heartbeat, keeps unknown fields in the heartbeats that it forwards,
and drops unknown top-level fields of the metadata when it leads.

| Option | Verdict |
|---|---|
| An operator's command finalizes the upgrade | A forgotten command leaves the cluster on the slow format for good. Leaving one node on the old release gives the same trial period |
| Store each node's support, and switch when all have it | A dead node may have been rolled back since |
| Switch when all live heartbeats report support | A node can report, restart with 0.1.0 before it has saved the switch, and apply version 2 entries |
| **Two steps: every node first stores a version 2 membership file, and reports that** | Chosen. It costs one more round of heartbeats |

Neither of the rejected options was built. A metadata leader on 0.1.0 drops the announcement of the first step, which is harmless: it is itself a node without support.

One gap remains. 0.1.0 on a disk image from before the upgrade starts, and runs until its first heartbeat is refused. Such a disk has no current sync marker, so its replicas are
in recovery meanwhile, and it refuses version 2 entries.

The message of 0.1.0 on a version 2 membership file advises emptying the data directory. That cannot be corrected from here, so the manual says to ignore it.

`TestUpgradeFromRelease` builds the released commit and upgrades three nodes under the promise check, with the metadata leader first and last. In its first run, on a
busy machine, the slowest write of the two procedures took 206 ms and none failed.
