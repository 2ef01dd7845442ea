# Erasure forces the existing merges

Options without figures were rejected by reasoning and not built. [The manual](../docs/time.md#erasure) has the promise and its exceptions.

## The problem

Merges free expired history only when that is worth a copy of the live data, and the log is truncated by size. In a quiet cluster a deleted value therefore stayed on disk for good (adoption-4).

| Option | Verdict |
|---|---|
| Limit the time that a run may span, and drop whole runs | The number of files grows with the retention, also in stores that need no erasure, and the base run still keeps old values |
| Overwrite values in place | Breaks checksums, compressed blocks and readers of immutable files |
| **Look for expired roots once per period, and force the merges that drop them** | Chosen. No new format, and no work where ordinary merges came first |

A run that straddles the horizon is cut by giving its expiry merge a hold on the later roots. A store's period is 40% of the delay: a value waits up to two, which leaves a fifth for the merges.
The log retires its files four times per retention plus delay, since an entry can pass through three: its own, one that it is copied to, and a recycled one.

The first guess was that dropping roots is enough. A value is also in the segment that first had it, which stays for its tree nodes, so an erasure compacts those segments too.
The log keeps the entries of an absent member for at least a minute, because a short delay would otherwise turn each restart into snapshots of all shards.

## Tests

A model test passed with 100 seeds. `TestDeletedValueLeavesEveryFile` searches the files of a simulated cluster, and the simulation's fault runs have erasure on.

## What remains

The period and the cost under a short delay have [since changed](fewer-copies.md#erasure), and [again](disk-path.md#changes).
