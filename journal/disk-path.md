# What the disk sustains, and how history shares it with the log

## Problem

`peak` failed at 400,000 writes/s with 8 idle cores, and passed at 800,000/s on a tmpfs. `peak --sustained` had never passed at 300,000/s. [The earlier entry](sync-capacity.md) had suspects, and no trace.

## Method

`experiments/disk-trace/trace.py` samples the disk, the nodes' counters and the kernel stacks of their blocked threads during a benchmark. `main.go` beside it writes files in several ways, next to five logs of 400 MB/s in all.
The machine is a virtual one with 32 vCPUs, and ext4 without a journal, mounted with `discard`. Five nodes share its disk.

## Four causes

| Evidence | Cause |
|---|---|
| 100–900 MB/s of reads, with 120 GB of free memory | The log read each of its files back, to index it |
| Up to 83 threads in `wbt_wait` under `fsync`; log syncs of 40–380 ms, at only 360–650 MB/s | The kernel's write-back throttle is one FIFO queue, and the log's sync passes it with its inode. Each node had up to 64 flushes in it |
| From the first expiry on, 900–1,050 MB/s at 300,000 writes/s, whose log and segments are 300 | Every store rewrote its live data for [erasure](erasure.md) every 33 s, all together, and then copied its tree |
| The probe below | The disk sustains less than half of what short tests had shown |

## Roofline

The probe's total MB/s, with the logs' 400, in intervals of 7 s. It keeps 16 GB of files, and the host was quiet. One run each.

| Files | MB/s | Log sync p50; p99, ms |
|---|---|---|
| 1 MiB, 10 at once, page cache | 1,617 1,280 854 817 820 826 | 6; 27 |
| Direct I/O | 1,581 746 780 763 873 1,384 | 6; 59 |
| Recycled | 1,522 794 926 1,540 773 721 | 6; 28 |
| Recycled and direct | 1,388 697 912 778 944 1,682 | 7; 36 |
| 16 MiB, 5 at once, direct | 1,629 1,089 1,558 812 855 944 | 11; 66 |
| The same, recycled | 2,184 858 817 914 928 1,883 | 17; 70 |

**After about 10 GB the disk takes 400 MB/s of files for long periods, and 600–700 on average, whatever the method.** That fits a host that caches writes and drains them to a slower device; the host was not observed.

**Wrong guess: recycled files.** With only 3 GB of files the same probe gave 1,050 MB/s for new files of 1 MiB, 1,470 for recycled ones that are truncated, and 2,100–2,800 without truncation; for 8 MiB, 1,500 against 3,400.
I had a design for padded size classes before the larger run showed that it would gain nothing. The earlier figure of 2.0–2.4 GB/s had the same flaw.

So only bytes count. With a retention and an erasure delay of 60 s, on 20 million records and three replicas, by arithmetic from the files' sizes:

| | Bytes | MB/s at 750,000 writes/s | Before |
|---|---|--:|--:|
| Segments: 113 for a value, 27 for its index | 140 per write | 315 | 315 |
| A base run per erasure | 133 per record | 197 | 242 |
| A checkpoint per erasure | 55 per record | 81 | 100 |
| Its copy by the compaction | | about 15 | 100 |
| **History** | | **610** | **760** |

The log's 430 MB/s come on top. **750,000 writes/s sustained therefore needs 1,040 MB/s, and 1,000,000/s for a minute 1,000 before any checkpoint: both are beyond this disk's roofline.**
The erasure's promise needs a copy of the live data per delay, and an entropy coder would save at most a fifth of a value.

## Changes

1. **One queue for all background disk operations**: writes of 256 KiB, syncs and deletions, four at a time per node. A disk whose fastest sync is slow gets up to 64 syncs.
   The previous change had gone the other way, from 8 flushes to 64, because all 8 were seen waiting in `fdatasync`. They waited for a saturated disk, and more of them only put the log further back.
2. **Erasure cycles.** Each store ends a cycle of its shard clock, with a random phase, by a checkpoint, and takes a snapshot of it when it expires. The merges are spread evenly, and come every 40 s instead of 33.
   Before, a late flush could miss the deadline, and the erasure then copied each value three times: half of the merges' CPU in a run with a retention of 15 s, and none afterwards.
   Pacing the waiting merges instead was rejected by arithmetic: within the 12 s that the delay leaves them, the peak is still three times the mean.
3. **A small tree's checkpoint is a segment of its own**, and a compaction keeps a file without values while half of it is live. `BenchmarkWritePath/sustained` writes 268 bytes per write instead of 300.
4. **Segments that will expire soon skip their merge before the first expiry too.** A store had inferred the retention from its horizon, which is zero until then.
5. **Merges that are not urgent, and optional checkpoints, wait while the flushes are behind.** Flushes start within 250 ms instead of 1 s, since their queue held up to 45% of the memtables' budget.
6. **A compaction reads leaves in file order**, with read-ahead, and not one block per leaf in key order.

The last one, with the lower threshold of 3, on a real-size shard with a checkpoint as often as at 9,400 writes/s. One pair of runs side by side, from the page cache, for 10 million writes:

| | Compactions, CPU-s | Bytes per write and replica, without the log |
|---|--:|--:|
| Before | 15.6 | 866 |
| After | 10.8 | 832 |

## Results

`peak` on 32 vCPUs, one run per row, each pair of commits on another host. **Every run failed**, with 3 to 10 idle cores. Changes 1 and 3 to 6 lie between the commits, and were not timed separately here.

| Commit | Offered | Achieved | Log sync per interval, ms | Disk, MB/s | Threads in `wbt_wait` | Host wait, s |
|---|---|--:|---|---|--:|--:|
| `b598ffaa` | 600,000, sustained | 450,000 | 10–356 | 360–655 | 91 | 99 |
| `64c70231` | 500,000, sustained | about 390,000, by the log's bytes | 3–27 | 400–670 | Under 1 | 48 |
| `64c70231` | 850,000 | 390,000 | 18–36 | 370–530 | Under 1 | 371 |
| `64c70231` | 1,000,000 | 753,000 | 17–46 | 340–710 | Under 1 | 9 |

The log no longer stalls, and the throughput did not rise: 12 or more requests were queued at the disk on average, and it took the same 500 MB/s.
**Wrong guess: that the host would absorb the log**, as it did the probe's. Those rings are 0.6 GB, and the five nodes' about 3.5.
At 500 MB/s and 1,000 bytes per write the roofline is 500,000 writes/s, plus the first 10 GB; under erasure it is 210,000, or 410,000 at 700 MB/s. On a tmpfs the same machine is bound by its processors, at about 700,000/s.

Beyond that rate the flushes get the disk first. The sustained run did 5–27 merges a second where 38 were due, so its erasure was overdue, and its files grew to 61 GB.

## What stands in the way

1. **Three replicas on one disk.** Each of five nodes needs 210 MB/s at 750,000 writes/s, which a disk of its own would take.
2. **The log is 58% of the bytes per write.** Coding a value once, on the leader, for both the log and the segments would bring its 193 bytes to about 140, and spare two replicas the coding. It needs replicated symbol tables.
3. **A follower's flushes limit no leader.** In these overloads a node's trees and memtables grew from 1.6 to 2.6 GB before its applies waited. Those of a quorum [now do](write-overload.md#the-followers-backlog).

## A floor for the merge limit

A bulk load failed on 15 machines. A slow node led one of its 13 replicas and followed the others at full speed, so its backlog passed twice the limit, and the exponential law held its one shard at 256 KiB/s for minutes. That law assumes that the limit governs the whole ingest.
A node now measures what its merges take while it has a backlog, and its stores' limits add up to at least half of that. If all of them are obeyed the backlog still falls. A model in the tests checks both cases; the load was not repeated here.

## Not built

| Idea | Why not |
|---|---|
| Direct flushes, recycled or larger files | No gain on this disk; see above. Old values would be read from the device |
| The log as the first value store | It would save 113 of 333 bytes per write and replica. But a value would share a compressed entry with others, in a file that all shards pin, which changes expiry, erasure, repair and transfers |
| A file below 1 MiB as one request (`experiments/storage-patches/small-file-requests.patch`) | It saves a third of a flush's requests. The probe gained 2–11% in three pairs, within its noise, and the bytes ahead of the log would be four times as many |
| A cycle of 48 s | It saves 45 MB/s, and leaves a late merge 4 s before the promise is broken |
| Old values from mapped files | A `pread` takes 4.5 µs: a third is the copy of a cold block, and a quarter is Go's. Mapping would save about 5% of a node's CPU, but a page fault on a hung disk would stop the garbage collector, and so the node |
| Copying the codes of values that cross a block boundary | 9% of a merge's CPU. Each cut adds escapes, which would accumulate over merges |
| Reusing inodes | Creating a file takes 0.5–1.2 ms, 2% of a node's CPU, but only on ext4 without a journal, which skips recently deleted inodes one by one |
