# Old values outside the page cache

## Problem

A rerun of the [slice](cluster-slice.md) failed with idle cores, and billing, the class with old values, had the worst apply p99: 4,653 ms.

**Wrong guess: that its old values caused that failure.** The merged result hid that two of the four load machines had passed, on the same nodes and in the same 50 s:

| Load machine | Billing's apply p99 | Indexers' | Write p99 | Generator lag p99 | Slow from |
|---|--:|--:|--:|--:|---|
| 0 | 9,175 | 2,982 | 860 | 17 | 25 s to the end |
| 1 | 1,884 | 1,294 | 623 | 14 | 7 to 20 s |
| 2 | 168 | 166 | 57 | 2.5 | |
| 3 | 168 | 170 | 68 | 2.7 | |

Latencies are in milliseconds. The two were slow at different times, and in writes, gets and doorbells too. So the cause was probably those machines or their links, which were not sampled. Read each worker's result before the merged one.

The suspected wait was real all the same. A push or a live page read each old value by itself: a group of a run's keys, and then the value's block.
After an eviction that took 400 to 800 µs per write, so one shard saturated at about 2,000 writes/s. A shard has one read for all its subscriptions, so every class waited.

## Changes

1. **A recent diff uses the [planned rounds](planned-reads.md) of long diffs** for its old values. A value with a segment's locator is now sought only in the run that covers that segment; the plan had covered every run down to the base.
2. **It compares its possible reverts together**, in rounds of their own. They are 1 to 3% of the writes, but each was a serial cold read.

`BenchmarkAgedReads/live` on a real-size shard with 23 runs, in µs per write. Medians of 25 diffs, in one run on a shared machine:

| | Cold, 50 writes | Cold, 1,000 | Cached, 50 | Cached, 1,000 |
|---|--:|--:|--:|--:|
| Push, before | 808 | 399 | 11.5 | 9.5 |
| Push, change 1 | 38 | 38 | 14.2 | 12.4 |
| Page, before | 472 | 495 | 13.0 | 11.7 |
| Page, change 1 | 49 | 31 | 13.3 | 11.4 |

The price is a further system call per cached block. With change 1, `BenchmarkWritePath/peak` took 5.89 and 5.56 µs per write and replica, against 5.73 and 5.33 beside it.

`real-size --shards 1 --nodes 3 --records 1500000 --hours 0 --steps capacity --duration 12s --consumers 60` on 3 shared cores, with all of the nodes' files evicted twice a second.
Apply p99 of billing; of the indexers, in ms, from one run per row. Every copy was exact.

| | 2,000 writes/s | 9,400 | 20,000 |
|---|---|---|---|
| Before | 5,964; 2,490 | 9,437; 590 | 11,796; 270 |
| Change 1 | 199; 197 | 1,819; 918 | 3,015; 406 |
| Both | 188; 186 | 991; 582 | 2,064; 360 |

The indexers are faster at the higher rates, probably because billing has then left the pushes for pages. That was not traced.

## Not built

| Option | Why not |
|---|---|
| Planning only after a read has been slow | It would save about 1% of a node's CPU, for a threshold that depends on the device |
| A separate feed for subscriptions with old values | The others would no longer wait, but each shard would list its changes twice, and billing gains nothing. A production shard has 586 writes/s, which is 2% of the reader's time when cold |
| A larger share for catch-up | Unchanged: nothing measured here showed that the share was the limit |

## What stands in the way

- One goroutine starts and completes all reads of a shard's push, at about 40 µs per cold write. A cold shard therefore misses the one-second bound for old values from about 10,000 writes/s on.
- Its other consumers still wait for that read.
- A page without old values still compares its possible reverts one by one.
