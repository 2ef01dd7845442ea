# What the store costs a write, and what waits for it

## Problem

With history in key order, a write took 10.5 µs of CPU on each replica against 6.9 in release 0.1.0, and the store was a third to two thirds of a node's CPU in `peak`.
Bulk loads filled disks, and made hundreds of nodes report slow applies. A cold prefix took 30 ms, and 300 consumers at different roots 14.7 s.

## Method

`BenchmarkWritePath`, `BenchmarkAgedReads`, `BenchmarkDiffsFromDifferentRoots` and `BenchmarkGet` in `internal/storage/history` drive stores directly. They ran on a busy machine, the variants side by side, so
their CPU times are about 1.5 times those of an idle one, and only differences above 10% count. Other figures name their workload.

## Flushes that caused more flushes

The store alone wrote 390 bytes per write in `peak`'s shape, but a node in `peak` wrote 650, and checkpointed each tree every 30 s. Two mechanisms fed each other.

1. Flushes ran one at a time, and slept for up to three times their duration, until a quarter of their budget was waiting. A node with 300 replicas needs 50 flushes a second, which that cannot sustain under load. So they reached that limit, and then all started at once.
2. The log asked a group for a flush every half second until one had ended. Each request sealed another small segment. Checkpoints and merges count segments, so they came sooner too, and for all stores together.

The log now repeats a request only after its whole retention period. Flushes again start at a rate that follows their backlog, as in [write-latency.md](write-latency.md): replacing that by the general yield had been a mistake,
and was never measured. The counts that trigger checkpoints and merges vary at random. `peak` with 3 nodes, 256 shards and 100,000 writes/s for 25 s, one run each on a busy machine, these changes together:

| | Flushes | Checkpoints | Merges | Write p99 |
|---|--:|--:|--:|--:|
| Before | 7,645 | 635 | 729 | 207 ms |
| After | 3,507 | 0 | 26 | 145 ms |

The checkpoints and merges are not gone. They come half as often, and after the end of so short a run.

## What an apply can wait for

| Wait | Bound |
|---|---|
| A flush that is far behind | This caused the verdicts in bulk loads. The leader now slows the writes first, so only a follower that is slower than its leader waits, at 72 MiB in its memtable |
| Tree leaves on the disk; blocks of idempotency keys | Only beyond the memory budget, or after a restart |
| The mutex that `Get` shares | `Get` releases it for I/O |
| Encoding a checkpoint | 4 MiB at once, about 10 ms |

Old values, diffs and merges take no lock of the writer.

## Back-pressure

| Option | Why not |
|---|---|
| Sleep in the apply | It holds a worker that other groups need, and makes the node unhealthy |
| Add the backlog to the queueing delay | That slows diffs and widens batches, but admits the same writes |
| Refuse writes at a limit | A base merge frees nothing for 10 to 20 s, which is longer than a client's timeout |
| Followers report their backlog | One slow follower would slow a hot shard, which no other mechanism allows. So a follower's merge backlog is bounded only by its disk |
| **The leader's rate falls exponentially with its node's backlog** | Chosen |

With merges slowed to 20,000 keys a second and a limit of 48 MiB, a load of 2M records fell to 2,000–120,000 writes/s, and no write failed. My first version counted the unconverted history of format 1, and would have
held every shard of an upgrading cluster at 256 KiB/s.

**The full disks had another cause.** Of the 442 bytes per loaded record, 165 were runs. The rest were merged segments, which wait for the compaction of their tree nodes. That now comes at 4 times the tree's size instead of 8, and
a bulk load checkpoints after 1M changes instead of 256,000, which pays for it: 247–330 bytes in seven runs of `real-size`. Those segments still make a sawtooth of about 450 MB per replica. So the retained bytes per write after
a single hour are mostly noise, 82–278 in five runs, and the earlier 111 had started at the top of a tooth. After 28 hours they are 119.

## Smaller steps

| Change | Alone |
|---|---|
| Radix sort of keys, for publishes and flushes | 0.30 µs per write → 0.09 |
| `PREFETCHT0` of the nodes that are hashed next | Hashing in batches of 4,000 writes: 1.55 µs → 1.05–1.3. Nothing in `peak`'s shape |
| A node-wide cache of decoded segment blocks, for diffs without old values | Shards of 390 keys, from different roots: 2.2 µs per key → 1.6 |
| A block enters that cache at its second use | A single consumer had filled it for nobody, and took 0.11–0.49 s instead of 0.09 |
| Small tree diffs are cached whole | The same: 1.6 → 0.87 |
| Fences hold each group's latest generation | A diff from the end of a load reads fewer than 100 entries per change, and no longer the run |
| The values in unmerged segments are prefetched together | A cold prefix in a simulated page cache: 47 waits for the disk → at most 6 |
| No read-ahead for the old values of reverted keys, which had read the whole base | A cold hour on one 8-core machine: 1.71 s → 1.43, one run each |
| A diff to the current root starts at the leader, which publishes early for it | See below |
| Key groups of 1 KiB instead of 2 | Within noise |

**The cold prefix was not the disk.** After the prefetch it still took 28 ms in five runs, and 5 or 9 ms in two. The diff needs a root that covers every acknowledged write, so it waited for the next publish point, and the
benchmark's previous call had just ended at one. A small shard on the busy machine now takes 7–15 ms, against 33–42.

## What failed

- **Prefetching fewer lines of a tree node:** the heads first, then one entry, and nothing for an update (`experiments/latency-patches/tree-prefetch.patch`). The misses moved to the next phase. Lookups, updates and hashes took 29.3 s against 27.3 in `peak`'s shape, and 38.6 against 38.6 on a real-size shard.
- **A point read as fast as in 0.1.0.** 800,000 took 9.8 s against 6.4, and the search of the run's keys is all of the difference. Skipping entries by their shared length gained nothing. Value blocks of 2 KiB gave 8.9 s, for an estimated eighth more disk.
- **Rejected by arithmetic.** Raw segments save 0.4 µs and double the pages that a flush touches. Mapping the files saves a third of an old value, and counts the page cache as resident memory.

## Roofline

A write to a real-size shard, from the profile of 12M writes with the load, on the busy machine:

| Part | µs | What bounds it |
|---|--:|---|
| Lookups and tree updates | 2.2 | Cache misses in a tree of 400 MB |
| Hashing values and nodes | 1.2 | The released tree format |
| Change sets and checkpoints | 0.7 | |
| Flush | 0.8 | Compression and the page cache |
| Merges: compression 1.0, reading 0.9, keys 0.45, writing 0.3 | 3.1 | 3.2 copies of each value |
| Compaction of tree nodes | 0.35 | |

The first four rows are all that 0.1.0 does until its history expires, so **key order costs 3.4 µs per write, and cannot cost nothing**: even a single copy takes 0.9. It saves 4 to 8 µs for each key of every later catch-up, and 280 bytes of disk.
Under expiry 0.1.0 took 17 µs. A point read of a merged value has a second `pread`, a search of the fences and a scan of a group: 3.3 µs, of the 1.4 ms that a client sees. Only an index of every key in memory would remove those.

An hour with old values takes 2.9–3.2 µs of the nodes' CPU per key on 8 cores, so 5 CPU-s. Reading and expanding blocks is 43% of a page, since the old values touch every block of the base; compressing it is 36%, and merging keys 17%.
1.5 s therefore needs 3.3 free cores beside the client's, and a link of 300 MB/s.

`catch-up` delivers 60M keys to its 300 consumers, in 9.9–11.6 s on 32 hardware threads of which 27 are busy. Per key, building a page takes 1.1 µs, compressing it 1.05, sending it 0.3 and the consumer 1.2. No two pages are equal, since the roots differ.
With free pages the rest would still take 5.7 s. The 5 s would need uncompressed pages too, which triple the bytes on a network, and the network is what limits a real fleet.

## Against release 0.1.0

Three alternating runs on an idle 32-core machine. The first rows are `real-size --shards 1 --duration 12s --settle-timeout 4s`, and the others the store's benchmarks. They precede the early publish and the cache's second-use rule, except for the live diffs.

| | 0.1.0 | Now |
|---|--:|--:|
| Load of 3.9M records, s | 31–37 | 25–27 |
| Nodes' CPU per write and replica in the first hour, µs | 7.3–8.3 | 8.6–10.4 |
| At 586 writes/s: write p99; median get, ms | 4.4–4.7; 1.2–1.7 | 4.4–4.6; 1.3–1.6 |
| An hour with old values; cold, s | 5.8–6.6; 3.0–3.3 | 0.85–0.98; 1.11–1.27 |
| A write to one of 300 small stores, µs | 3.0–4.0 | 2.6–2.9 |
| `Get` of a merged value, µs | 5.7–6.3 | 8.2–10.7 |
| A live diff of 88 changes; with old values; of an empty prefix, µs | 20–23; 86–100; 0.74–0.75 | 21–26; 84–97; 0.80–0.90 |

An earlier series, which ran beside `real-size`, had 23–24 µs against 26–35 for the first of those diffs.
