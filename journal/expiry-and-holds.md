# Expiry under settings that may be stale, and holds

Options without figures were rejected by reasoning and not built.

## Expiry on a node that is cut off

A shard's leader computed the expiry horizon from its own copy of the retention. With the two non-voters of seven nodes cut off, the retention was raised from
2 s to 24 h. The command succeeded, and 8 s later at least 7 of 32 shards refused roots that had been delivered after it.

| Option | Verdict |
|---|---|
| `cluster set` fails unless every node confirms | One dead node would block the command that an operator needs in an emergency. It does nothing for holds, which change by themselves |
| A lease: expire only within L of the last heartbeat | For L after the cut the old retention still applies. It is wrong whenever L exceeds the old retention, and any L is another constant |
| **Compute the horizon as of the last confirmation** | Chosen. A root expires only if the policy had made it expirable at a time when that policy was known to be current. There is no constant |

The first guess was that an answer from the metadata leader is a confirmation. It is not: a deposed leader answers until its next quorum check. The time therefore comes
from a metadata replica's quorum confirmation, and each heartbeat response passes it on as an offset from the arrival of the request, so no clocks are compared.

The costs: expiry trails by the age of the confirmation, about a second. History grows while a node reaches no metadata quorum, and on upgraded non-voters while the
metadata leader still runs 0.1.0, which sends no offset.

## What a hold keeps

The design said that one checkpoint is enough. That assumes that the cluster knows the consumer's cursor, and it never does: a consumer applies batches for up to 5 s
after its last report. The planted bug `hold_keeps_only_reported_root` is that design, and `holds_exact` rejects it in a 35 s run.

| Option | Verdict |
|---|---|
| The reported root only | Loses the real cursor |
| The consumer reports before it applies | Puts the metadata group on every consumer's path |
| Everything since the reported root | Always right, and as expensive as a longer retention |
| A window of wall-clock time | Needs a mapping to each shard's clock, which loses time without a leader. A clock jump could end a hold |
| **A range of generations, closed when the consumer falls silent** | Chosen |

The end is the generation in the shard leader's heartbeat after 1% of the retention in silence. It is recorded for every consumer, because the usual hold is placed
hours after the consumer stopped, when the alert fires. The limit travels as a horizon per range, from the shard's clock.

Measured on one shard of 500,000 records with 248-byte values of base64, retention 10 s, one run: the consumer stopped, and every key was then overwritten 12 times
(6 million writes). Once merges had settled the hold cost **96 MiB**, about one compressed copy of the records; while they ran it showed 197 MiB. The diff from the held cursor had all
500,000 keys. The same run without the hold refused it.

The range is wide if the consumer stopped while far behind, or runs with one shard blocked. Listing each root that it may have in flight would fix that, at the price of
three generations per shard in every report. It was not built; `consumer list` shows the cost.

## Replicating holds

Each log entry carries the whole list with its horizon, about 10 bytes per range. Sending only changes would be smaller, but a dropped proposal followed by a horizon would
lose data. A first version encoded each limit as an extension of the shard's horizon. That horizon never moves back, so raising the retention would have shrunk the
extension and ended holds early; each range now has its own horizon.

A new leader may know an older list than its predecessor did. The list therefore has a version, and a replica ignores both the list and the horizon of an older one.
