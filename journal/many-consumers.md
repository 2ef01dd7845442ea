# 30,000 consumers of a prefix on every shard

## Problem

`peak --spread-displays --consumers 30000 --rate 100000 --nodes 6 --zones 3` [had never reached its steady state](push-overload.md#30000-consumers). Its 14 million first snapshots have 0.3 keys on average.
A consumer needs a cursor of each shard, so their number stays. Their cost was the problem.

## A snapshot of a few keys

On 4 cores, with shards of the benchmark's size and about ten unmerged segments each, reading such a page took about 190 µs, a third of all CPU time. For each segment it searched the fences, had the kernel read ahead,
and decoded half a group of the change index, nearly always to find nothing. Each change set in memory cost a binary search with cold caches.

| Option | Verdict |
|---|---|
| Read the prefix from the live tree | Not built. That takes the writer's mutex, and the commit path must share no lock with consumers |
| Cache a shard's whole snapshot | Not built. It takes 700 MB per node here, and is impossible at real size |
| Cache each decoded group | Not built. The cost would still follow the number of segments |
| **Cache the composition of all segments between two fence keys of the largest** | Built. Adjacent prefixes share it. A wider filter, or a range with too many keys, reads the indexes as before |
| **Read the change sets in memory as merged blocks of 16**, as long diffs do | Built |

`BenchmarkSnapshotOfShortPrefix`, in µs, two runs each. The last column empties the cache before every snapshot.

| Change | Shared | Alone |
|---|--:|--:|
| Before | 62, 61 | 119, 87 |
| Merged blocks only | 53, 50 | 454, 397 |
| Shared ranges only | 9.7, 9.2 | 304, 277 |
| Both | **5.1, 4.7** | 662, 785 |

So the first snapshot of a key range costs up to 0.6 ms more per shard. The blocks' part of that is paid once per write, whatever the number of consumers.

The load generator had a timeline of 72 bytes for each of the 14 million pairs in each of its workers, and read all of them after every 55 consumers. It now allocates only those that it observes, and reads the generations once.

## On 32 threads

One run with both changes, which were not timed apart there; `experiments/many-consumers` took the profiles. The host withheld 94 CPU-s.

**The 30,320 consumers started in 123 s**, or 115,000 snapshots a second, where they had not finished after 200 s on a contended host. That is still about 160 µs in the nodes and 95 in the load per pair of a consumer and a shard,
including its join, and the standing costs of the consumers that had started. Reading pages was 18% of the nodes' time, and system calls for messages 23% of theirs and 31% of the load's.
So a new display still costs per shard, mostly in messages: a page request and a join each, in small batches.

**The steady state failed.** The cluster acknowledged 5,181 of 100,000 writes a second for 267 s, with 64,455 disconnects and 2,528 failed writes. No check failed, but the run never compared the final copies.
The nodes used 17 cores and 31 GB, and the load 13 cores and up to 75 GB. Garbage collection took 28% of the nodes' time and a third of the load's. Ending subscriptions and admitting joiners took 8% of the nodes' each.

The run was never calm, so the standing costs below are estimates: counts times the costs [measured with 3,000 consumers](push-overload.md#fixed-costs), and guesses where marked.

| Work | Per second | Cores, nodes + load |
|---|--:|--:|
| Doorbell frames of 24 KB: each display also watches all 512 shards | 130,000 | 2.4 + 8.7 |
| The writes and the fleets (guess) | 100,000 | 6 + 3 |
| Push messages and heartbeats of 60,000 streams | 130,000 | 2.3 + 1.5 |
| Progress of the unmatched pairs, every 15 s (guess: 2 µs on each side) | 930,000 | 2 + 2 |
| The clients' monitor ticks | 300,000 | 0 + 3.5 |

That is 31 of 32 threads before any garbage collection, so this machine probably cannot run both sides, however stable they are. Only 13 of them are the nodes'.
A consumer of 512 shards has 740 KB of live heap and 76 KB of stacks in the load process. 300 KB are the client's `followedShard`s, 50 its cursors, 57 its doorbell tables, and 165 the benchmark's.

### Fewer consumers

The same command, one run each, on a host that withheld much of the CPU time:

| Consumers | Withheld | Start, s | Writes/s | Cores, nodes + load | Write p99; apply p99; slowest doorbell, ms | Result |
|--:|--:|--:|--:|--:|--:|---|
| 6,064 | 27% | 51 | 99,794 for 40 s | 10.9 + 8.2 | 207; 721; 1,359 | **Passed**, with every copy exact |
| 10,107 | 35% | 84 | 3,380 | 13.5 + 9.8 in the warm-up | 3,605; 27,387; 5,329 | Failed; the copies were not compared |

The second run collapsed too, although no node disconnected a consumer. Its profile has joins, closed subscriptions and map deletions, so the clients probably ended late streams themselves; the ends were not counted by cause.
**The limit on a quiet host is not known.** In the run that passed, doorbell frames and push messages took 10% and 8% of the nodes' time. Socket reads took 18% of the load's, `Watch` 12% and the monitor 7%.

## `catch-up`

One run on the same machine took 8.6 s on 15.4 + 9.8 cores, with a write p99 of 15.5 ms; the target is 4 s. One consumer took 0.096 s, and 0.085 s after ten times the history, where an earlier run had a ratio of 2.2.
Nothing changed for that. The longer history cost 2.4 times the entries, so the ratio of two single times of 0.1 s is mostly noise.

A quarter of the shards with half of the consumers, on 4 cores, had a flat profile: reading pages 17%, the handlers 10%, decompression 7 to 18%, and Raft, messages and scheduling the rest. The journal's
[next idea](catch-up-share.md#small-shards-again) was to recycle smaller buffers. Two runs each:

| Change | Seconds | `TakeBuffer`, % of all CPU time |
|---|--:|--:|
| None | 9.1, 10.0 | 3.9, 1.4; 17 in a third run |
| A bundle's temporary buffer has at least 64 KiB | 11.3, 10.1 | 10.8, 13.1 |
| All buffers from 8 KiB are recycled | 9.3, 7.5 | 0.7, 1.1 |

That share varies tenfold without a change, probably with the page faults of a growing heap. Neither was adopted. The second may gain up to a tenth, but would reuse the memory of live messages in a dozen packages,
where one retained reference corrupts data.

## What stands in the way

- **The overload does not end by itself.** Either side closes a stream that is too late, and its 256 shards then leave 256 maps and join again.
- A display that watches every shard costs more than one that follows its prefix there. By the estimate, the frames alone take a third of the machine.
- A page could subscribe its shard, which would save the join. A follower could keep only the root of an idle shard, instead of 600 bytes.
- `catch-up` takes 217 CPU-s, and 4 s allow about 110. No part is over a fifth of it.
