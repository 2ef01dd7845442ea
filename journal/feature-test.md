# Independent test of recovery, time and backups

A model that wrote none of this code followed the manual on real processes: 1 to 5 nodes, mostly with up to 64 shards, on 3 shared cores. These are that model's findings, from one or two runs each, under light load.

## Found

| Finding | Outcome |
|---|---|
| After a recovery from a replica without its history, `--at` returned a later state | [Fixed](bugs/feature-1-time-before-lost-history.md). Reading the code suggested it, and the simulation confirmed it |
| The checker reported a correct expiry, and could miss a wrong one | [Fixed](bugs/feature-2-checker-uses-an-expiry-before-its-put.md) |
| `cluster recover` advised a restore when only the metadata group was lost | [Fixed](bugs/feature-3-backup-advised-for-lost-metadata.md) |
| An import across a recovery succeeded without its lost lines | [Fixed](bugs/feature-4-import-across-a-recovery.md) |
| After the retention was lowered from 24 h to 10 s, an erasure took 59 s instead of about 20 s | Documented: the eraser sleeps for up to a minute |
| A restored cluster is empty at earlier times; a restarted `follow \| import` misses deletes; a restarted survivor has no time of loss | Documented |
| Expiry accepts a few times that RFC 3339 does not, such as `T5:00:00Z` and `+00:60`, and keeps those with a lower-case `t` | Left: it is Go's parser, and each accepted form has one meaning |
| If all three disks are wiped in turn before any has its history, the shard serves, but was still unhealthy after a minute | Left: no replica has that history |

Each wrong answer was where two features meet. Each feature held by itself.

## Held

| Area | What was tried |
|---|---|
| Billing | Two members with TLS and a prefix token, across two recoveries in a row that lost 830 charged deliveries. Every surviving delivery was charged, and no process restarted. The ledger's primary key excludes a second charge |
| The runbook | A survivor without its marker; the command killed three times, and then the survivor; lost nodes that return, are paused, or were wiped and restarted first; a second loss that leaves only a learner; `--empty-lost-shards` |
| Consumers that were ahead | Go, server-sent events and `Poll`, with prefixes, stored cursors and fenced sinks. Each got `resnapshot` or ended with an exact copy. So did lost page cursors and bare roots |
| The stated time of loss | With a survivor paused for 7 s, the first lost write was acknowledged at least 130 ms after it |
| Large positions | A build whose cluster is 400 days old gave generations of 3.5 × 10^13. Diffs, undos, rebuilds, restarts, `check` and `bench peak` were right. The JavaScript examples were only read: they use no position |
| Upgraded data | The fixtures of formats 1 to 3 refuse times before the upgrade, and recover at generations of 1.8 × 10^15 |
| 512 shards | During an import of 20,000 records/s, 513 groups restarted in 1.8 s and were healthy 18 s later |
| Reads by time | 44 seconds compared with 8,066 recorded writes under kills and pauses; no answer changed. A key with 1,063 versions, and one with 30 of 1 MiB; 23 odd times on 10 interfaces; four kinds of token |
| `consumer seek` | Backward and forward under holds, with a restart after three to six retention periods |
| Expiry | 44 odd values; 2,200 rewrites that raced with the sweep under kills; no delete after `expiry remove` |
| Erasure | At a retention of 10 s, 10 to 22 s when idle, busy, rebuilt, drained, restarted or expired, and 49 s under a hold of 45 s. The search was for incompressible values in raw files. For JSON values, only the files' return to their former size was checked |
| Backups | A chain of 35 with deletes, missing links, flipped bits, partial backups, killed and concurrent runs, odd names, and chains across a recovery and between S3 and a directory |
