# Where a write's time goes in the nodes

## Problem

With the [new data plane](sync-capacity.md), `peak` at 300,000 writes/s took 50 µs per write in the nodes, against a target of 27 and 20 in the prototype. One shard's ceiling was 396,000–447,000 writes/s, against 500,000.

## Method

`experiments/cpu-by-part` samples the nodes with `perf`, and assigns each stack to one part. **pprof misleads here.** It samples on the kernel's tick, and rounds start on a grid of the wall clock, so the two alias:
in one profile the proposals, with their compression, took 0.3% of the CPU time, against 2–3% with `perf`.

Runs on four cores of a busy machine differed by up to 65% (28 and 46 µs for one build), so they only rank changes whose part is compared with the hashing in the same run.

## The parts

Cores of five nodes under `peak` for 30 s, on 32 vCPUs of an AMD EPYC virtual machine, with one sample of 10 s per run. "First" has only the first two changes below, and "last" also has the changes to other parts up to `882df631`.
The prototype's column is its budget at capacity, and the rooflines are from the entries on [writes](cost-per-write.md#roofline), [Raft](raft-fast-path.md#problem) and [trees](tree-arena.md#roofline). Both are in µs per write, of which 3.3 are one core at 300,000/s.

| Part | 300,000/s: before | First | Last | Saturated, 850,000/s | Prototype, µs | Roofline, µs |
|---|--:|--:|--:|--:|--:|--:|
| Tree and change sets | 2.86 | 2.65 | 2.70 | 4.44 | 6.3 | 2.4 |
| Decoding, sessions, and the calls of `Apply` | 1.33 | 1.27 | 1.23 | 1.51 | 0.6 | 0.9 |
| Pushes, their old values, doorbells | 3.14 | 2.94 | 3.05 | 3.44 | 3.9 | |
| Flushes, checkpoints, merges | 1.48 | 1.07 | 1.08 | 3.89 | 5.5 | |
| Clients' messages, gets, all socket reads | 1.78 | 1.65 | 1.65 | 2.08 | 1.0 | 0.6 |
| Raft, peers, compression | 1.32 | 1.34 | 1.11 | 1.41 | 1.9 | 2.4 with the log |
| Log | 0.59 | 0.23 | 0.31 | 0.35 | 0.4 | |
| Scheduler | 1.26 | 1.37 | 1.21 | 0.71 | | |
| Allocation, collection, page faults | 1.40 | 0.70 | 0.90 | 2.61 | | |
| **The whole run, µs per write** | **50.3** | **45.7** | **46.5; 45.1** | **23–29 per interval** | 22 | |

The stages of a round, in ms since its start (`stage-trace.patch`), as median and p99 on one node:

| | Proposed | A log write alone | Committed | Applied | Answered |
|---|---|---|---|---|---|
| 300,000/s | 1.6; 5.1 | 2.8; 15 | 5.8; 18 | 7.6; 23 | 10.5 |
| Saturated, on a tmpfs | 13; 281 | 13; 292 | 266; 560 | 297; 650 | |

Before the round, a write waits up to 20 ms for its client's slot, and 4.3 at the node. Over 1% of the messages miss their round and wait for the next. So a p99 of 50 ms leaves almost nothing for a slow sync or a burst:
calm intervals of 5 s had 50–59 ms, and whole runs 76 and 158. Their apply p99 was 201–283 ms, against 422 and 582 for the worst shard of a whole run.

## Changes

### The heap

A soft memory limit just above the live heap paced the collections. At its limit the runtime returns free pages whenever it takes a span that it had returned before. So the heap was released and faulted in again without end,
and a fifth of it had lost its huge pages. `GOGC` is now set after each collection, for the same growth, and the soft limit is the operator's.

On 32 cores, together with the next change, page faults fell from 0.66 cores to under 0.01, and resident memory stayed at 4.1 GiB. [An earlier trial](tree-arena.md#what-failed-or-was-left) of this had found no gain, in a single run on fewer cores.

### The log read itself back

Two tasks assumed that the log is in the page cache, which ended with [direct writes](raft-fast-path.md#the-log). No test noticed, since both gave right answers.

| Task | Cost | Now |
|---|---|---|
| Indexing a sealed file | All of it was read from the device: up to 900 MB/s, and 4.7% of the CPU time at 550,000 writes/s | The index is built from each frame after its sync |
| Copying the last groups out of the oldest file | One read per entry, 2,000–4,500 a second, for entries that a flush released a second later | Only up to 256 evicted entries, unless the log is overdue |

The log's part fell from 0.59 to 0.23 cores at 300,000 writes/s.

### Cold state and wake-ups

These were measured together, as the difference between "first" and "last". **They gained about 0.5 cores, half of what I had estimated**, and the whole run does not show it.

| Change | Its part, in cores |
|---|---|
| The Raft worker decodes peers' messages itself, into reused memory, and prefetches 32 replicas at a time | Receiving 0.14 → 0.06; the worker 0.78 → 0.69, with the row below |
| One Raft worker per eight cores instead of four. Reverted, see below | Sending 0.27 → 0.18 |
| A shard's sessions are adjacent, and their slots hold hashes | Executing 0.53 → 0.43 |
| `Apply` prefetches the replica's state, one pointer at a time | Its own time 0.37 → 0.44, and the lookups no faster: no gain shown |
| A round's answers are sent by a few goroutines, not by each stream's | The scheduler and its wake-ups 1.31 → 1.00. Answering 0.52 → 0.57, which now includes the counting of requests |

**Wrong guess: that one Raft worker suffices**, since it needs 0.3 cores at 850,000/s. But Go has no priorities, and on a saturated node that is about a goroutine's fair share. The backlog then sat before the worker, as the table of stages shows,
and not in the followers' applies, where it would be harmless. There are two workers again. Their stages under saturation were not traced.

### Smaller entries

Bytes, and ns to compress and to expand once, per write (`experiments/entry-compression`). A write has about 310 bytes, and is expanded three times.

| Writes per entry | `SuperFast` | `Fastest` | `FastestSIMD` |
|--:|---|---|---|
| 12 | **211; 399; 136** | 186; 632; 213 | 167; 1,348; 320 |
| 40 | 181; 368; 148 | 163; 498; 184 | **139; 1,049; 213** |
| 160 | 163; 387; 165 | 149; 505; 191 | **117; 648; 109** |
| 1,000 | 151; 408; 160 | 138; 546; 198 | **103; 601; 80** |

Entries reach 40 writes at the rates at which [the disk is the limit](disk-path.md), so those get entropy coding. It saves a quarter of the log, and from 160 writes on costs almost nothing.

### The length of the window

**A saturated shard lengthened its own window.** Its queue raised the queueing delay, so the window grew to 40 or 80 ms. Its clients have a bounded number of bytes in flight, and the apply then idled between rounds.
The guesses in [the earlier entry](cost-per-write.md#latency-and-the-hot-shard), the flushes and the load, were wrong. A window now ends once the round has 16 KiB for each of its messages, since a longer one would save nothing.

**Few busy shards had too short a window.** It was the time for 64 writes per entry: 5 ms with 32 shards at 300,000 writes/s. On nine machines, a message of one of 64 writers then had under three writes, and those messages took a quarter of the CPU time.
The window is now also the time for 16 writes per message, up to 20 ms. Always taking 20 ms would be simpler, but would slow one bulk writer, whose messages are full anyway.

| Three alternating runs on four cores | Before | After |
|---|---|---|
| `hot-shard --nodes 1`: ceiling, thousands per second | 440, 405, 339 | 527, 555, 569 |
| 4 shards, 32 writers, 37,500 writes/s: nodes' µs per write | 63, 53, 53 | 37, 41, 41 |
| The same: write p50; p99, ms | 23, 15, 15; 98, 55, 47 | 22, 23, 22; 40, 50, 44 |

With five nodes on 32 cores the ceiling is now 527,000, 556,000 and 558,000 writes/s.

## What stands in the way

- **Cold memory.** No part exceeds a tenth. The tree takes 9 µs per write at 35 writes per root, and 5 at saturation. A root per 100 ms instead of 60 would save an estimated 1.3 µs, and would put the doorbell's p99.9 above 200 ms.
- **Idle processors.** Half of the thread wake-ups come from the network poller, and a quarter from threads that found work and wake the next. With `GOMAXPROCS` of 4 or 5 instead of 8, the nodes took 39 and 41 µs instead of 46 and 45, in one run each.
  A controller for that value was not built: it would slow the first 100 ms of every catch-up and failover, and gains nothing at capacity.
- **Run queues under saturation.** Offered 1,000,000/s on a tmpfs, the nodes completed 770,000–930,000/s on 21 cores. A write passes about ten goroutines, and each waits behind the 10 ms slices of applies, flushes and merges.
  Yielding in those loops would shorten that, but only if all of them do it, or the others take their share. A run at 1,400,000/s did not end within 88 s, so its throughput is unknown.
- **Collections** take 1.1–1.4 cores at saturation, since the heap grows by 1 GiB between them at any rate. More would exceed the target for resident memory.
- **Many nodes.** The [slices](many-nodes.md#the-window) took 41, 46 and 55 µs at the density of 24 nodes, and 118, 144 and 217 at that of 192, on a host that got busier: no gain. At 192 a client's message has one write,
  and messages, syncs and wake-ups are two thirds of the time. A window of 40 ms would halve those, and use up a write p99 of 100 ms.
- **Idle nodes.** 45 took 0.48 and 0.66 cores, as before. The Raft worker's own work is 12% of that, so one heartbeat per pair of nodes cannot reach the target, and was not built. The scheduler and `sysmon` are 34%.
- **Erasure deletes the log's recycled files** once per period, which is 30 s in a sustained run. Sparing a busy log's files would add a period to the time for which a deleted value can remain. Not built.
- **A leader applies an entry only after its own sync**, although both followers may have it. Its flushes would otherwise have to wait for the log. Not built, and the gain is unmeasured: it needs disks that stall independently.
