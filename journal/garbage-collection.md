# What a collection marks, and the rest of `peak`'s write tail

## Problem

After [write-latency.md](write-latency.md), the write p99 at 300,000/s was 64–87 ms against a target of 50. The remaining suspect was the
nodes' garbage collection, and within it the tree leaves.

## Method

The 32-core machine was shared with builds that took about 6 cores in most runs. That alone doubles the write p99, so variants of the
collector's work were compared **within one run**, with a different build on each of the five nodes. Each node logged its collections, commits, log writes
and flushes. A commit is slow if it takes over 35 ms.

## What is marked

| Per node, in the steady phase | Objects |
|---|--:|
| Change sets in memtables, three objects each | 250,000 |
| Tree leaves | 200,000 |
| Internal tree nodes | 45,000 |
| The rest, mostly gRPC's state for 1,330 connections | 300,000 |

The 7,000 goroutine stacks take 15% of the marking time. Most of the rest is in finding an object's span and setting its mark bit. A node allocates 200 MB/s,
and no site has more than a fifth of that, so no single change makes cycles much rarer.

**Wrong guess:** that the leaves dominate. A heap profile shows the last completed cycle, and 10 s into the phase that still had the few, large change
sets of the initial load.

## Options for the collector

One run of 70 s on a quiet machine, with 6 to 8 cycles on each node:

| Build | CPU per cycle, ms | Of that in assists | Duration, ms | Slow commits in all its cycles |
|---|--:|--:|--:|--:|
| Before | 328 | 206 | 63 | 948 |
| **Change sets without pointers, in shared chunks (kept)** | 272 | 173 | 54 | 675 |
| That, and scan ballast in the heap | 322 | 64 | 106 | 249 |
| That, and scan ballast on goroutine stacks | 232 | 14 | 85 | 224 |
| That, and scan ballast in a global array | 304 | 3 | 129 | 875, of which 795 in one cycle during a flush wave |

- **Leaves in slabs of 1 MiB** (`experiments/runtime-patches/leaf-slabs.patch`) lowered a cycle from 176 to 153 ms, in a run at scale 0.8. That does not pay for an
  allocator that must release slabs and reclaim the leaves of closed trees.
- **Scan ballast** (`scan-ballast.patch` has the heap variant) is 256 MiB that the collector scans in almost no time. Each goroutine owes 64 KiB of scanning on
  its first allocation in a cycle, and pays it there, so the background workers mark the real heap. It removes most slow commits, but those
  were only 0.2% of the writes by then. It also makes cycles longer and up to a fifth more frequent, and depends on the order in which the runtime scans. With busy
  processors it gained nothing: 2.0% of the writes were slow during collections, against 1.7%.
- **Fewer goroutines per connection** were not built. A third of the assists are in gRPC's own readers, and as many in the stream handlers.

## The flush wave

With the smaller heap, a quiet run had 0.73% of its writes over 50 ms: 0.19% during collections, and **0.53% in its first 1.2 s**. Every run at full scale had
that episode. The log asks a group to flush once its oldest entry is 512 MiB behind, so groups that had flushed together in the initial load
were asked together again. Their backlog exceeded a quarter of the memtable budget, which turns flush pacing off.

Each group now has its own distance, from 384 to 512 MiB. The largest flush backlog of a node fell from
166 MiB to 75 and 85, and the busiest second from 113 MiB of flushes per node to 68 and 65. The wave lasts 3 s and starts earlier, so two thirds of the first one fall into
the benchmark's warm-up. The price is up to a seventh more flushes, where the log causes them.

| On the shared machine | Without both changes | With both |
|---|--:|--:|
| Write p99 at 300,000/s, ms | 89, 126, 104 | 93, 79, 55 |
| Apply p99 at 1,000,000/s, ms | 827, 1,343 | 26,739, 1,458, 9,568 |

The other load differed between runs, and all five at 1,000,000/s failed, so neither row is conclusive. With the shared chunks alone, the one quiet run had a write p99 of 46 ms.
Alternating runs on a machine that ran nothing else decided for the distances. There too every run at 1,000,000/s failed, also with the build that had passed it on another host:

| Build | Write p99 at 300,000/s, ms | Apply p99 at 1,000,000/s, ms |
|---|--:|--:|
| 1e4f530 | | 10,355, 1,130, 1,475 |
| 0a5598a, with the shared chunks | 67, 105, 59 | 1,753, 4,391, 1,393 |
| **With the distances too** | 47, 64, 50 | 1,393, 3,015, 1,524 |

## Other attempts and causes

| | Result |
|---|---|
| Batch windows of 15 ms, 20 ms, and 20 ms at a different offset on each node, alternating every 2 s in one run | The p99 of the best periods was 42, 43 and 40 ms, against 42. Offsets lowered the median commit from 10.7 to 8.4 ms, for 27% more log writes. Not kept |
| Collections as the cause of `hot-shard`'s tail | No: a replica collects for 5–16 ms every 5–17 s. One run had a p99 of 5.6 ms with subscribers and 21.8 without. Its slow writes were log writes of 20–60 ms on all three replicas at once, most of them 5.1 s apart, which is the period of the kernel's writeback |
