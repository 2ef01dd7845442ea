# Fewer copies of each write

## Problem

A real-size shard wrote each value five times: to a segment, to two levels of forward runs, with the base, and to an undo run. With the tree's nodes that was 13 µs and 14 disk bytes per user byte over three replicas, against targets of 8 and 7.
Under `peak --sustained` the same merges rewrote history that expired a few seconds later, for 7 µs against a budget of 4.

## Method

`BenchmarkWritePath` drives stores directly. `aged` is one real-size shard, with its load and 8 million writes. `sustained` has 25 of `peak`'s shards at the pace of 750,000 writes/s, with a retention of 60 s, for 300 s of their clocks.
The CPU time is that of flushes, checkpoints, merges and compactions in the profile, per write and replica. The machine was busy, so CPU times vary by 10% or more; byte counts repeat within 3%.

## Roofline

The disk of the 32-core machine takes 2.0–2.4 GB/s with direct writes. Deleting 3 GB in files of 1 MiB takes 1.3–2.7 s, because it is mounted with `discard`, and creating a file takes up to 0.6 ms.
At 750,000 writes/s the log takes about 0.5 GB/s, so history may write about 500 bytes per write and replica. Its space, 80 GB, allows 60 s of history at 150 bytes, 20 GB, beside 12 GB of live data and as much again of garbage.

| Per write and replica | Bytes | µs | Why it stays |
|---|--:|--:|---|
| Segment: value and index | 145 | 0.8 | The log is released after seconds |
| Forward run | 135 | 0.45 | Catch-up reads in key order |
| Base run | 130 | 0.35 | One copy of a live value per write. Half of that would double the runs of every diff |
| Undo run | 100 | 0.7 | Entropy coding, since these runs are most of the disk |
| Nodes of a checkpoint every 12 s, at 9,400 writes/s | 274 | 0.25 | A restart within 2 s |
| Their compaction | 90–275 | 0.3 | Disk space |

With the log that is **at least 11 disk bytes per user byte, so 7 is out of reach** while a restart takes 2 s: it leaves 420 bytes per replica, and the segment and the nodes take all of them.

- **A journal of leaf changes** exists already: the change index. The checkpoint only spares a restart the loading of those leaves, at 20 µs per change. Its bytes halve only at 30 times the period ([layouts](checkpoint-layout.md)).
- **Chains of deltas** would save about half of the nodes' bytes, for eight reads per leaf instead of two. Not built.
- **Nodes in files of their own** would spare the compaction that now frees the merged values beside them, about 140 bytes. Not built; it needs two buffers per memtable.
- **Flushing a sorted run** saves a copy only if a memtable is as large as a batch of segments, which needs 20 times the user's mean rate. Old values would take two reads.
- **Merging on one replica** saves no disk bytes, and the replicas' files differ.

## Changes

1. **Two levels instead of three.** A batch has 24 segments or 32 MiB, twice as much. Forward runs skip their tier if 40 of them fill the base.
2. **No merge of history that expires soon.** While the oldest segment has less than twice its age left, two further batches wait. Expiry then takes a snapshot of a checkpoint, and values that died young are written once.
3. **A merge reads segments in chunks of 64 KiB**, and prefetches each value when its key is decoded. The snapshot of 2 had read one block per value.
4. **[Each value is coded once](symbol-coding.md).**
5. **A checkpoint's random factor is drawn once per interval.** It had been drawn for each segment, so the lowest draw ended nearly every interval at the same length. The effect on the waves was not measured.
6. **Merged segments may grow to a quarter of the runs** before their compaction. By arithmetic that halves its bytes on a shard with a day of history, for 4% more disk. It was not measured: an hour does not reach it.

## Results

`sustained`, three alternating runs, without erasure:

| Cumulative | µs | Bytes |
|---|--:|--:|
| Before | 2.54, 2.34, 2.33 | 437, 431, 428 |
| 1, 2, 3 and 5 | 1.52, 1.42, 1.52 | 277, 274, 277 |
| 4, and the bounded write-back below | 1.52, 1.39, 1.40 | 232, 228, 224 |

The flush is now 0.85 µs of that, and its coding 0.45.

`aged`, three pairs that ran at the same time on an idle 32-core virtual machine. Its fresh pages made `write` cost 1.3 µs in both versions, three times the usual.

| | µs | Of that, merges | Bytes |
|---|--:|--:|--:|
| Before | 6.1, 6.1, 6.0 | 4.2 | 971, 945, 935 |
| After | 4.9, 4.9, 4.7 | 2.7 | 708, 757, 676 |

Single runs on the busy machine, with recycled pages, took 4.1 and 3.0 µs without the checkpoints' 0.2. **That is about 10 µs over three replicas, and misses the target of 8.** At 9,400 writes/s the checkpoints are more frequent than here, and the disk bytes per user byte are an estimated 12.

Reads of an aged shard, one run each:

| | Before | After |
|---|--:|--:|
| An hour's diff, on one core, s | 1.52 | 1.64 |
| With old values | 2.95 | 1.93 |
| From a cold page cache | 4.44 | 2.81 |
| A get, µs | 15.7 | 13.3 |

The first row pays for the larger batch of unsorted segments.

## Erasure

[Erasure](erasure.md) forces a rewrite of the live data once per delay, which defaults to the retention. It began on all stores together, for roots that had waited 40% of the delay, when often no checkpoint had expired yet. Each value then went through a forward, a base and an undo run.
Now a root waits for 75% of the delay, a busy store's checkpoints are closer than that, and an erasure that must run goes as far as it can.

| `sustained`, with a delay of 60 s | µs | Bytes |
|---|--:|--:|
| Before, one run | 2.75 | 421 |
| After | 2.21, 1.83, 1.59, 1.64 | 318, 317, 322, 319 |

The first of those runs shared its cores with other tests. The 90 bytes above the run without erasure are the price of the promise: a snapshot and a checkpoint every 34 s instead of every 58.

## The log's fsync

A probe synced 64 KiB every 2 ms, beside writers that passed each 256 KiB to the disk.

| Background | Median; p99, ms | GB/s |
|---|--:|--:|
| None | 0.3–0.6; 0.6–5.1 | |
| 16 files, as before | 3.6, 3.3, 3.2; 10.0, 7.6, 6.9 | 1.6–1.7 |
| **16 files that share 4 requests** | 1.2, 1.2, 1.6; 3.5, 3.3, 7.1 | 0.85–1.2 |
| Deleting one file of 1 GB | 0.4; 18 and 32 | |

A rate that follows the log's sync latency was the plan. But a lack of CPU raises that signal too, and urgent work must ignore it, which is when the stalls occurred. A bound on the queued bytes needs no signal, and covers flushes, urgent merges and transfers.
It ends while the flushes are behind; see below.
The deletion's stall remains. Truncating in steps cut it to 3–5 ms, but a file may have another link.

**Wrong guess: the page cache limits the flushes.** One `dd` wrote 0.3 GB/s into fresh pages of the virtual machine. But 4 wrote 1.3 GB/s and 12 wrote 3.1, and at 600,000 writes/s the flushes' `write` calls were 0.9% of the nodes' CPU.
Direct writes for stores without readers (`experiments/storage-patches/direct-flushes.patch`) were therefore dropped without a timed run. They would make the old values cold after each failover.

## A busy disk

`peak` at 550,000 writes/s with a retention of 25 to 30 s **failed in both runs that ended**, with idle cores: after about 25 s, write p99 rose to 11 and 22 s. The benchmarks above could not show it, since one process has the disk to itself.

My guess was the bounded write-back, and lifting it for a backlog changed nothing. A goroutine dump of that second run showed all 299 stores of a node waiting for its 8 flush slots, whose holders were in `fdatasync` or the directory's `fsync`.
The disk wrote 335–707 MB/s, at 5–17 ms per write and 160–440 discards a second. So a node completed 39 flushes a second where it needs 100, its memtables grew to 3.5 GB, and back-pressure held every shard at its least rate. Merges queued for their slots in the same way.

A flush now holds one of the 8 slots only while it encodes, and 64 may wait for the disk. Behind a backlog each file queues 1 MiB. Merges have twice the slots, and an overdue erasure no longer yields.
**The effect on that workload had not been measured**, and [was harmful](disk-path.md).

At 750,000 writes/s with erasure, the log and history write 1.2 GB/s, over half of this disk's time, and discarding 0.7 GB/s takes another 40%. So that target is at the disk's roofline. Fewer and larger files would help most: one file for the flushes of several stores, or a larger budget for memtables.

## Scans after a mass delete

Runs keep an entry for each deleted key until the next base merge, so a scan for one key took 323 ms behind a million deleted ones. Forcing that merge would not help a large shard with one gap.
A page of a snapshot now continues in the tree of the last checkpoint, once it has met 256 deleted keys and four for each live one, and 8,192 deletes cause a checkpoint within 12 s.
That scan now takes 3 ms, as before the deletion, in one run. With 300 of 30,000 keys left, a snapshot reads under 2,000 entries. A root that lies in a run still pays for the deleted keys, and so does any root until that checkpoint.
