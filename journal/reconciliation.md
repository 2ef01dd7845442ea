# Reconciliation

## Problem

A cursor that had expired, or came from before a restore, cost a snapshot: 147,101 records for 4,800 missed changes, and 2 billion at full size. The consumer also had to
mark and sweep its rows. The goal was at most 5% of a snapshot's bytes with 0.1% changed and never more than 1.1 times, for a copy in the consumer's own database, also
one limited to a prefix.

## Options

Only the last was built. The figures of the others are estimates for 3.9M records of 280 B, which travel as 93 B.

| Option | Why not, or result |
|---|---|
| Walk the hash tree from the root | History keeps no tree for an old root, and a reconciliation needs one fixed root for seconds. Each language would need the tree's boundary rule. Nodes at the edge of a prefix hash, and end at, other tenants' keys |
| The consumer chooses the ranges and uploads their hashes | One round trip, and 3% at 0.1%. But the upload follows the consumer's size: a copy of 3.9M keys against an emptied shard sends 7 MB where the snapshot is 0 |
| An invertible Bloom table or a rateless code | The fewest bytes, about 0.3%. It yields no key order, so no bounded batches, and is hard to write again in another language |
| The replica chooses the ranges, one level | 3.6% at 0.1%, and 2.5% for an equal copy |
| **The replica chooses, two levels** | 2.2% at 0.1%, and 0.2% for an equal copy |

A range's hash is computed from the snapshot's own page. That reuses the cache, admission, retries and [parallel ranges](parallel-diffs.md), and cannot depend on a key outside the
filter. **The cost is that the replicas read the whole shard**, about as much CPU as a snapshot. The tree walk would have read only what differs.

## The bound

Ranges are sized by bytes, not by records: each covers `hash_ratio` times the size of its hash entry, after compression, which is estimated from 64 KiB of the page. With ratios of 512
and 16 the hashes cannot exceed 6.5% of a snapshot. Bytes in both directions relative to a snapshot, from `TestReconciliationIsExactAndSendsFewBytes`:

| Records | Equal | 0.1% | 3% | 20% | 100% |
|---|--:|--:|--:|--:|--:|
| 60,000 of JSON, first version | 0.003 | 0.025 | 0.30 | 0.93 | 1.048 |
| **The same, final** | 0.002 | 0.022 | 0.30 | 0.92 | 1.003 |
| 60,000 empty values, final | 0.002 | 0.16 | 1.02 | 1.04 | 1.03 |
| 30,000 equal values, first version | 0.018 | 0.19 | **1.100** | **1.109** | **1.105** |
| The same, final | 0.007 | 0.14 | 0.98 | 0.99 | 0.99 |
| 4,000 keys of 1 KB, first version | 0.068 | 0.23 | **1.34** | **1.115** | **1.115** |
| The same, final | 0.020 | 0.19 | 0.96 | 0.96 | 0.96 |

- The first version broke the bound on data that compresses 15 to 40 times, because the requests do not compress. The first guess, redundant outer bounds, gained 0.03. The cause was that
  every page of a list of ranges sent the rest of the list again. Pages of 2 MiB and lists of at most 4 KiB fixed it.
- When nine ranges in ten differ on both levels, the client stops hashing. That took the equal values from 1.105 to 1.024 by itself, and spares the replicas one pass in the most common
  case, an outage in which nearly everything changed. Judging by the second level alone was rejected: one rewritten block at the start would hide sparse damage behind it.
- **Records that travel in about 6 bytes miss the 5%.** A 16-byte hash is then worth three records, so no range can be small. The bound of 1.1 holds for them.

On a shard of 3.9M records with 0.1% wrong (`rootdiff bench bulk`), it sent 6.9 MB, which is 1.9% of the compressed snapshot's 368 MB. It took 1.51 and 1.66 s against the snapshot's 0.85
and 0.92 s on loopback, and 1.9 to 2.1 µs of the nodes' CPU per record against 1.6.

## Cursors

The batches in the middle need cursors that advance, or two instances could interleave repairs toward different roots and both pass the swap. They cannot be ordinary mid-snapshot cursors,
from which `Follow` would continue without the deletions. They carry a flag that every diff refuses. Resuming at their last key was not built: starting again finds the repaired ranges equal.

In `Follow`, a reconciliation is a state machine that takes the place of the shard's reader. Running `Reconcile` as one long job would have blocked a single-threaded consumer's other shards,
for a whole timeout if the shard was unavailable.
