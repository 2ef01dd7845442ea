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

## The coefficients of the sizing formulas

The figures are those of commit `8e7ec58`.

Measured on one shard of 3.9 million records, with 24-byte keys and values of 250 bytes.

| Symbol | Quantity | Bytes: JSON | Random values | Measured with |
|---|---|--:|--:|---|
| `r` | One compressed copy of a record | 170 | 265 | The size of the `base.run` file |
| `w` | Disk per retained write | 100 | 250 | The size of the `undo.run` files |
| `b` | Disk writes per write | 1,500 | About 2,000 | `rootdiff_history_written_bytes_total` |
| `l` | Write-ahead log per write | | 280 | `rootdiff_log_written_bytes_total` |
| `t` | Tree memory per record | 110 | 110 | `rootdiff_history_memory_bytes` |

With JSON values, `w` is that of merged history. All files together took 119 bytes per write after 28 hours, and 143 to 211 after the first hour.
The random values' `r` and `w` are from a shard of an eighth of that size, and their `b` is estimated. To measure your own data, read `rootdiff_history_disk_bytes` before and after a few writes per record.

```text
disk per node   = 1.5 × replicas × (records × (2 × r + 200) + mean writes/s × retention × w) / nodes
tree per node   = replicas × records × t / nodes
disk bandwidth  = replicas × peak writes/s × (l + b) / nodes
```

Recent writes wait until they equal the live data before they are merged, hence the 2. The 200 is the stored tree, with its outdated nodes at their peak.
The 1.5 holds a lost zone's replicas in the other two zones.

The log comes on top: 128–512 MiB per node and up to as much in files for reuse, up to 4 GiB while a peer is down, and up to 64 GiB during a slow rebuild. So do a rebuilt replica's retired files.
A node releases the excess before its disk fills.

For 2 billion records, 300,000 writes/s all day, 24 hours of retention and 3 replicas, extrapolated from the figures above:

| | JSON | Random values |
|---|--:|--:|
| Records: 3 × 2·10⁹ × (2 × `r` + 200) | 3.2 TB | 4.4 TB |
| History: 3 × 25.9·10⁹ writes × `w` | 7.8 TB | 19.4 TB |
| Disk in all, with the 1.5 | 17 TB | 36 TB |
| Trees in all | 660 GB | 660 GB |
| **Each of 24 nodes:** disk | 0.7 TB | 1.5 TB |
| Disk writes | 67 MB/s | 86 MB/s |
| `--memory-limit` | 35 GiB, or 13 GiB with a third of the trees in memory | The same |

A replica has 50 to 250 files while its merges keep up, and a node keeps at most 8,192 of them open.
History dominates, and follows the mean write rate, not the peak. No cluster has held a full day of this size.
With one hour, each replica took 1.6 GB of disk, and 8 replicas fitted in a node of 16 GiB. An import at full speed outruns the merges: allow 2.3 GB per replica for it, besides the reserve.
Those 192 nodes used about 260 cores for 300,000 writes/s, and 12 nodes about 50, since fewer and larger nodes share more packets and fsyncs. A reconnect storm of all consumers added about 40 cores, and sent about 500 GB.

## Thresholds of flushes and back-pressure

The figures are those of commit `8e7ec58`.

None of these thresholds affects roots or the keys and values of a diff. The flush thresholds are scaled by a random factor from 0.5 to 1,
which spreads a node's flushes in time.

| Event | Cause (any one) |
|---|---|
| Flush | 24 MiB in memory; 8,192 roots; 10 minutes; the node's unflushed data exceeds its budget and this replica holds twice its share; the Raft log needs space |
| Flush | The node has over 524,288 unflushed changes, counting 4 more per root; this replica has more than its share, and the first is 6 s old. That bounds what a restart applies from the log |
| Checkpoint, at a flush | Since the last one: 1,048,576 changes, 24 segments, or 8 times the dirty nodes' size |
| Checkpoint, and its flush | 12 seconds since the last one, if 8 MiB of nodes are dirty. A restart therefore replays a few seconds of a large tree's writes |
| Flush and checkpoint | The changes since the last one reach 4 per key and at least 1,024, and span 3 seconds; all history has expired and 64 KiB can be freed |

A node starts its waiting flushes up to 40 ms apart, at a rate that would start them all in a second, and of at least 64 MiB/s.

A checkpoint of more than 4 MiB of nodes is written in steps, one after each publish and every 50 ms, and may span segments.
It takes about 2 s at most, unless the disk is behind or low. It needs no further write to start or end.

A leader slows a shard's writes while its own node's flushes or merges are behind. Writes that would wait for over 500 ms get `overloaded`, which clients retry.

| Backlog | Limit |
|---|--:|
| The node's unmerged values, beyond two batches for each replica and what remains of a conversion | 1 GiB |
| The node's unflushed data | 1.5 times its budget |
| The replica's memtable | 36 MiB |

At a limit the node admits 256 MiB/s, which its shards share by their part of the backlog. The rate halves with each further tenth of the limit, so it settles at what the node
sustains. Each shard keeps at least 256 KiB/s. A follower slows no leader: at twice the last two limits its applies wait for the running flush, and its merge backlog is bounded only by its disk.
