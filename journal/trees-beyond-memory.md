# Trees beyond memory

## Problem

`bench peak --records 50000000` gave no figure. Each node had 30 million keys, 3.3 GB of trees, and a budget of 1.1 GiB. Loading fell to
120,000–245,000 writes/s and filled 80 GB of disk. Only a checkpoint could release a modified leaf, so the budget forced one whenever the modified
leaves filled it. By then most leaves had one change, and an insert forced a full record of 900 bytes.

`BenchmarkBeyondMemory` is a twentieth of such a node: 15 stores of 100,000 keys. It loads them in random order, then writes as many Zipf and
uniform updates with 8% inserts and 4% deletes. Its byte counts repeat within 1% (written) and 7% (read). Its CPU times come from single runs on a machine
with a load average of 100 to 300, and vary by 20% or more.

## Roofline

| Resource | Floor for a write whose leaf is not in memory |
|---|---|
| Disk writes | The value, the change index and about 45 bytes for the entry: the in-memory figure. No more is needed while a change can wait in memory in that form |
| Disk reads | One block, because the leaf's hash needs its other 14 value hashes. A record of 900 bytes crosses a block boundary 22% of the time |
| CPU | `pread` from the page cache 2.5 µs, decoding 1, hashing 1 more: about 4.5 µs on top of a write in memory |
| Memory | 7.5 bytes per key for the internal nodes, a fifteenth of the tree |

## Design

- **Pending deltas.** An evicted leaf with few changes becomes its delta record, about 200 bytes instead of 1,700, and stays in the tree. The next
  write reads the base and applies it. The next checkpoint writes it as it is, without a read. Checkpoints no longer depend on the budget.
- **Deltas with inserts and deletes.** Without them, a load would never qualify. The nodes of a split share one base.
- **Eviction writes nodes by itself.** A leaf with more than 40% of changes is written in full, while it is still in memory. When pending deltas, and then
  internal nodes, outgrow the budget, they are written too. So there is no budget at which the design stops working.
- **A clock hand with use counts** replaces dropping all clean leaves at once.
- **Batched loads.** All nodes that a batch of lookups lacks on one level are read together, in parallel from 48 on, and verified 16 at a time.
- **Leaves are recycled** through pools by size class.

## Results

Each cell is load / Zipf / uniform, per write.

| Trees ÷ budget | Bytes written before | Bytes written after | Bytes read before | Bytes read after | CPU µs before | CPU µs after |
|--:|--:|--:|--:|--:|--:|--:|
| 0.5 | 115 / 157 / 182 | 115 / 157 / 178 | 0 | 0 | 8.8 / 5.2 / 5.6 | 7.1 / 3.9 / 4.6 |
| 3 | 676 / 303 / 454 | **212 / 162 / 254** | 2,665 / 3,354 / 6,138 | 2,607 / 2,437 / 4,054 | 20 / 16 / 23 | 20 / 14 / 18 |
| 6 | 1,014 / 371 / 553 | 290 / 215 / 333 | 4,380 / 5,108 / 8,104 | 3,496 / 3,825 / 4,993 | 28 / 22 / 31 | 21 / 18 / 26 |
| 12 | 1,230 / 430 / 624 | 397 / 312 / 464 | 7,122 / 9,094 / 12,738 | 3,945 / 4,939 / 6,308 | 43 / 35 / 46 | 32 / 26 / 31 |
| 30 | not run | 587 / 429 / 596 | not run | 4,725 / 5,712 / 6,973 | not run | 32 / 29 / 33 |

The difference in CPU in the first row is noise. Side by side, `BenchmarkBusyNode/diffs` took 42.8, 41.7 and 44.1 s of CPU before and 43.4, 41.6 and 46.0 after,
and allocates 545 bytes per write instead of 618. `BenchmarkRandomLoad` (3.9 million keys in one shard) writes 331 bytes per key instead of 894, for
99 s of CPU instead of 105.

**The disk goal is met, and the CPU is not at its floor.** A miss costs about 15 µs. The profile at three times the budget is flat: `pread` 16%, eviction 12%,
decoding 7%, the priorities of a loaded leaf 5%, block checksums and decompression 4%, verification 4%, and neighbors for moved boundaries 4%.

Each change by itself, at three times the budget:

| Variant | Bytes written | Bytes read | Other |
|---|--:|--:|---|
| **Final** | 209 / 160 / 253 | 2,170 / 2,340 / 3,950 | 840 bytes allocated per write |
| Deltas are written at eviction, none is pending | 298 / 221 / 336 | 2,313 / 2,505 / 4,336 | |
| No deltas with inserts or deletes | 611 / 235 / 325 | 1,002 / 1,829 / 3,490 | Full records are often still in a memtable |
| No use counts | 209 / 164 / 254 | 2,429 / 2,564 / 4,104 | |
| A loaded leaf starts with one use, not zero | 212 / 162 / 254 | 2,607 / 2,437 / 4,054 | |
| The same, without recycling | 212 / 162 / 254 | 2,666 / 2,453 / 4,009 | 2,480 bytes allocated, and 3% to 9% more CPU side by side |
| No prefetch of a leaf before its eviction | the same | the same | Eviction is 13.9% of the profile instead of 11.6% |
| Deltas of up to 60% of the entries (rejected) | 207 / 149 / 220 | 2,922 / 2,658 / 4,354 | Reads, not writes, are the limit now |

**Wrong guess:** that recency would matter most for Zipf keys. It saves 9% of the reads. Any eviction in key order reloads a hot leaf only once per pass, and the
misses are the long tail.

## The cluster

`bench peak --records 50000000` at 300,000 writes/s on 32 cores, one run per row. Every copy was exact and no write failed.

| Memory per node | Load, snapshots | Disk after the load | Writes/s | Write p50 / p99, ms | Worst apply p99, ms | Server µs per write | RSS, MiB | Within 1 s |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| 3.5 GiB: trees three times their budget; 10 cores busy with other work | 160 s, 165 s | 38 GB | 299,209 for 30 s | 125 / 696 | 1,819 | 56 | 3,606 | **No** |
| The same, without other work | 141 s, 125 s | 38 GB | 296,013 for 30 s | 98 / 745 | 1,999 | 71 | 3,631 | **No** |
| `--memory-percent 10`, a fifth of the default: the trees fit | 111 s, 70 s | 28 GB | 298,857 for 15 s | 33 / 188 | 426 | 57 | 11,925 | Yes |

**Beyond the budget, the bound of 1 s was missed at this rate.** The machine's CPU was saturated in both runs. Loading leaves and evicting them took 26% to 31% of the nodes'
CPU, and garbage collection, with 2.1 GB live under a limit of 3.5 GiB, 9% or more. In the second run the worst class's apply p99 stayed at 0.7–0.9 s for 20 s, until one
stall of 1.2 s whose cause was not found. The highest rate that passes was not measured.

The consumers' initial snapshots read one block per value, 260 million times, and outlasted the benchmark's timeout of 2 minutes. That wait now grows with `--records`.

## Restart

A restart applies up to 262,144 changes to the last checkpoint. Uniform ones touch 160,000 leaves. One store of `offline-hour --uniform-keys`, with a cold page cache:

| Changes since the checkpoint | Blocks requested | Read from disk | CPU with a warm cache |
|--:|--:|--:|--:|
| 250,908 | 634 MiB | 800 MiB | 2.3–2.6 s |
| 130,677 | 495 MiB | 790 MiB | 1.9 s |
| 59,009 | 339 MiB | 740 MiB | 1.0 s |

The restart now reads leaves and internal nodes in parallel and hashes values in batches. `restart_seconds` of `offline-hour`, one run each on a busy machine:

| Variant | Zipf | Uniform |
|---|--:|--:|
| Before | 2.8 | 3.1 |
| Leaves in parallel, internal nodes one at a time | not run | 4.7 |
| **Internal nodes in parallel too** | 2.1 | 1.3 |

These runs do not isolate the gain, because the time depends on how long ago the last checkpoint was: a restart just after one took 0.5 to 1 s. The worst case,
the first row of the table above, took 2.1 to 3.5 s for one store on 6 shared cores, and up to 7.6 s while other work loaded the disk. Three replicas on one disk of
1 GB/s need 2.5 s for those reads alone, so **the target of 3 s is met in these runs but not assured for uniform keys**.

- **Halving the checkpoint interval was rejected.** It would retain about 12% more, and hardly changes the reads: the current leaves are scattered among outdated
  ones, and this machine's readahead of 8 MiB fetches nearly all of them either way.
- **Disabling readahead was rejected:** 600 MiB instead of 800, but 7.6 and 7.7 s against 2.7 and 6.8, at twice the CPU.
- **Replaying in the background was not built.** It would report readiness sooner while writes still wait, and a replica could become the leader in that state.
- **A fault found by reasoning.** The forced checkpoints had also bounded a restart's memory. Without them, the changes since a checkpoint can modify every leaf of
  every store. A restart now evicts to the free part of the budget and flushes the nodes that this writes (`TestRestartBeyondBudget`).

## The default

A fixed 3.5 GiB was too little for a large machine and too much for a small container. The limit is now half of the machine's or cgroup's memory. Only the
trees get the addition: memtables and caches fill whatever they are given, so a small data set would otherwise grow with its machine. The nodes of a local
cluster keep 3.5 GiB, because they share the machine with each other and with their load.

## Not built

- Rebuilding an evicted leaf from the change sets. They are sorted by key per segment, so one leaf would need a seek in each of up to 16 segments, and they lack the value hashes.
- Smaller leaves in memory. Hashes are 32 of the 110 bytes per key and keys 26, so the gain is under 2×, at the cost of the in-memory path.
- Smaller blocks for nodes, and hashing a leaf's priorities 16 at a time. The profile bounds each gain at under a tenth.

## Budgets, and the cost of exceeding them

The figures are those of commit `8e7ec58`.

The stores of a node share one memory budget: 3/4 of `--cache-size` plus 2/5 of the next 2.5 GiB of `--memory-limit`, by default 1.75 GiB.
The trees also get four fifths of the limit beyond that, and the cache grows by 1/32 of what they get, for the fences of runs.

| Part | Share | Beyond it |
|---|--:|---|
| Live trees, about 110 bytes per key | 5/8 | Each replica above its equal share evicts nodes |
| Unflushed values and change sets | 1/4 | Flushes start early, and then writes slow down |
| Cache of internal nodes, indexes and merged change sets | 1/8 | Eviction |

While several diffs read the same segment files, the decoded blocks take up to another eighth, which is released after a second or two without such a diff.

Eviction needs no checkpoint. It uses the clock algorithm over a tree's keys, and keeps leaves that were used since its previous passes.

| Evicted node | What happens | When |
|---|---|---|
| Unmodified leaf | Dropped | Always |
| Modified leaf | Replaced in memory by its delta record, a **pending delta**, which the next checkpoint writes | If it qualifies for a delta |
| Modified leaf | Its full record is appended to the current segment | Otherwise |
| Pending delta | Appended to the current segment | Once these take 2/3 of what the internal nodes leave |
| Internal node without loaded children | Appended if it is modified, and dropped | Once these take 3/4 of the share |

A read or write of an evicted leaf reads its base, applies the delta and verifies the hash. A batch reads its leaves in parallel.
The first such read in each 128 KiB of a file, or in a large tree the eighth, brings all of them into the page cache.
A restart ignores the nodes that were appended after the last checkpoint. If its replay exceeds the free budget, it evicts too, and writes
segments that hold only nodes.

Trees that do not fit cost CPU, and a read of 4 KiB for each leaf that a write has to load. One replica's costs per write, with 100,000 keys per shard, JSON values and a warm page cache:

| Trees ÷ their budget | CPU, Zipf / uniform | Bytes written, Zipf / uniform | Blocks read, Zipf / uniform |
|--:|--:|--:|--:|
| Under 1 | 1 × | 157 / 178 | 0 |
| 3 | 3.5 × / 4 × | 162 / 254 | 0.6 / 1.0 |
| 6 | 4.5 × / 5.5 × | 215 / 333 | 0.9 / 1.2 |
| 12 | 6.5 × / 6.5 × | 312 / 464 | 1.2 / 1.5 |
| 30 | 7.5 × / 7 × | 429 / 596 | 1.4 / 1.7 |

`go test -run '^$' -bench BeyondMemory -benchtime 1x ./internal/storage/history` measures this. The CPU is the storage's alone, from single runs on a busy machine.
If the page cache cannot hold the leaves either (about 60 bytes per key, and two to three times that with outdated records), the disk must sustain those random reads.

Loading such a shard in random order takes about ten times the CPU of key order.

## One read per leaf

### Problem

Ten billion records need 16 bytes of memory each instead of 105, with the leaves on the device. The figures above all had a warm page cache. `BenchmarkApply/real/uncached` removes the segment files from it after each root:
one real-size shard, half Zipf and half uniform keys, entries of 40 writes. A write took 168–239 µs, and 71–91 µs of CPU. A miss read a stored delta and then its base, an entry's misses waited for each other, and so did the neighbors of a moved boundary.

### Roofline

The internal nodes take 7 bytes per key, which leaves 100 bytes per leaf and a cache of 5,000 leaves. About 0.7 writes in one then miss. `experiments/leaf-reads` measures a read of one block from this virtual machine's device, in batches of 30:

| Method | CPU µs | Elapsed µs |
|---|--:|--:|
| `pread`, one after the other | 52–59 | 206–259 |
| **`readahead` for the batch, then `pread`** | 12.4–13.4 | 25–29 |
| `io_submit` with `O_DIRECT` | 5.8–6.5 | 21–27 |

### Design

- **A delta stays in memory after a checkpoint has written it**, so a miss reads only the base.
- **A leaf whose delta does not fit is written in full**, while it is still loaded. The number of changes that qualifies falls as the deltas fill their memory, and settles where every leaf has room.
- **A batch starts all its reads before it waits for one**, including those of neighbors.
- **A mask in the parent marks the deltas**, so the clock hand skips them without a cache miss. It had read about 50 of them for each leaf that it evicted.
- A lookup evicts only after 1/32 of growth. Otherwise the publish does, which can write nodes and needs none of the leaves.

### Results

Per write and replica. The first figure of a pair is from a run alone, where "before" already had [the arena](tree-arena.md), and the second from a run of both side by side, where "before" had neither that nor the cheaper storage of values. The device was shared with other work.

| | CPU µs before | CPU µs after | Blocks read before | Blocks read after | Bytes written before | Bytes written after |
|---|--:|--:|--:|--:|--:|--:|
| All in memory | 2.9, 5.2 | 3.3 | | | | |
| 16 bytes per key, page cache | 12.6, 16.0 | 10.9, 10.6 | 1.7, 1.4 | 0.95, 0.94 | 833, 826 | 445, 388 |
| 16 bytes per key, device | 71, 91 | **23, 28** | 1.7, 2.2 | 1.15, 1.16 | 1,941, 1,463 | 522, 627 |

From the device a write now takes 30 and 57 µs of elapsed time. Blocks exceed misses because a record can cross a boundary, and they include the reads of merges. The bytes written include checkpoints, which follow the elapsed time.
`BenchmarkBeyondMemory` at 3 and 6 times the budget wrote 25–36% fewer bytes for loads and uniform keys, and 2–4% more for Zipf keys. That comparison includes the cheaper storage too. At 30 times, where no delta fits, the CPU and the reads stayed within 20%.

**The target of 10 µs more per write is met from the page cache (7.5), and missed from the device (20–25).** The kernel takes about 12 of those.

### Not built

- **Direct reads** would save about 6 µs, and keep the leaves out of the page cache. But a node whose leaves do fit there would then pay a device read for each of them, so it would need to predict the cache.
  They also need a second descriptor per file, and a path beside the filesystem interface, which the simulation and the health monitor use.
- **Starting the reads when the entry is appended** saves no CPU, and adds a second decoding and descent, about 1 µs. It would hide the wait of an entry's batch, measured as 0.3–1.1 ms, in a commit of 20 ms.
  That matters only if one shard's entries follow each other faster than the device answers.

## Shards of 20 million records

Ten billion records in 512 shards are 20 million each, at 586 writes/s, and 1,953 at peaks. One such shard ran on 3 nodes with 60 consumers, on 32 vCPUs that waited under 3 s for their host. Each cell is one run of 14 to 16 s.
With `--cache-size 128MiB --memory-limit 1108MiB` the trees get 320 MB, or 16 bytes per record. With `--memory-limit 7GiB` they fit.

```sh
experiments/large-shards/measure.py rootdiff bench real-size --shards 1 --records 20000000 --hours 0 --steps steady,capacity,snapshot \
    --capacity-rates 1950,30000,1951,10001 --duration 14s --consumers 60 --rate 586 --serve-flag=...
```

**The leaves came from the page cache** unless the row says "evicted": the load read 30 bytes from the device per write and replica. In the other rows the script evicts all of the nodes' files five times a second, so values come from the device too.
The runs at 16 bytes (`981f0266`) and in memory (`fbf44c23`) were on two machines. The latter had aged by an hour of 10.8 million writes, and its `cold` step had emptied the cache before these rows, so they include 0.3–0.5 device reads of values.

| | 16 bytes per record | In memory |
|---|--:|--:|
| Trees and memtables, MB; largest RSS, MiB | 320–336; 1,139 | 2,094; 4,286 |
| Load in random order: s; µs per write on all three nodes | 321; 70 | 122; 30 |
| Uniform updates at full speed: writes/s; µs | 62,000; 68 (another run, 30 s of host wait) | 148,000–226,000; 27–33 |
| The same: bytes requested from files per write and replica | 5,700 | 1,000–2,100 |
| 586/s: cores of all three; write p99; apply p99, ms | 1.19; 5; 30 | 1.09; 6; 33 |
| 1,950/s: the same | 1.51; 6; 31 | 1.46; 8; 49 |
| 30,000/s: the same | 3.09; 70; 225 | Not comparable: it followed an eviction |
| 1,950/s, evicted: the same | 1.97; 11; 52 | 1.58; 6; 53 |
| Device reads; KB per write and replica | 1.55; 17 | 0.66; 4.6 |
| 10,000/s, evicted: cores; write p99; apply p99, ms | 2.57; 59; **6,685** | Not run |
| Device reads; KB per write and replica | 1.39; 16 | |
| Snapshot of 20 million keys, evicted | 4.4 s | Not run |
| Catch-up on 8.3 million keys; evicted | Not run | 2.3 s; 3.9 s |

No run found a wrong diff. The run in memory reached its timeout before the final check of its diffs, and so did a first run at 16 bytes, whose load took three times as long as I had allowed.

- **At production's rates the bound of 1 s holds by a factor of 19**, also from the device.
- **The target of 10 µs more per write and replica is missed:** 13 from the page cache, and 68 from the device at 1,950/s. The latter is three times the figure of `BenchmarkApply`.
  A device read averaged 11 KB instead of 4, probably because of the read-ahead of 128 KiB, whose pages the script evicts before their use. A page cache that is merely small would keep them longer.
- **Old values fail before the trees do.** At 10,000/s only billing, which asks for them, was late: the other classes' apply p99 was at most 240 ms. With the trees in memory, 30,000/s after an eviction had 5.5 s.
  I suspect that a diff reads them from the device one after the other, and did not trace it.

### The next target, extrapolated

**This is an extrapolation from one shard on an idle machine.** The target is 10 billion records, 300,000 writes/s with peaks of a million, and 20 full copies, on 24 nodes of 16 cores and 64 GiB. A node then has 64 replicas and 1.25 billion records.
The formulas are those of [the manual](../docs/operations.md#sizing), with 23 to 68 µs more per write and replica for leaves on the device.

| Per node | 300,000/s | 1,000,000/s |
|---|--:|--:|
| Cores; with the factor for a lost zone | 3.7–5.4; 6–8 | 8–13; **12–20** |
| Memory limit at 16 bytes; with whole trees | 26 GiB; 162 GiB | The same |
| Random reads a second, at 1.5 per write and replica | 56,000 | 190,000 |
| Disk reads at 4 KiB each; as measured, MB/s | 230; 600 | 770; 2,000 |
| Disk writes; network out, MB/s | 70; 125 | 230; 410 |
| Disk, for a day at the mean rate | 1.4 TB | |

The remaining 38 GiB of page cache hold at most half of the leaves. So the mean rate fits with local NVMe disks, and the peak has no margin for a lost zone. The load alone takes 70 µs per record, or half an hour of all 384 cores.
Three things are not shown: 30,000 consumers, [whose only run failed](push-overload.md#30000-consumers); a hot shard with old values; and 64 replicas that share one device.

### Where the manual's coefficients for cores and network come from

| Coefficient | Measured |
|---|---|
| 2 cores per node | 1.6 on [one machine](sync-capacity.md#what-stands-in-the-way), and 1.75 by the two rates of [the slice](cluster-slice.md#32-real-size-shards). [Nodes of 4 cores](where-the-time-goes.md) took 0.66 in all |
| 10 µs per write and replica | 27–33 µs per update without consumers, above. A further write cost the slice 29 µs, and small shards 14 |
| 2 µs per write and copy | [Fan-out](push-overload.md) takes 3 cores for `peak`'s six copies at 300,000/s |
| `l`, 190 and 280 bytes | [The log](disk-path.md) of JSON values, and [that of random ones](storage-costs.md#the-coefficients-of-the-sizing-formulas) |
| 310 bytes per write and copy | Those six copies took 1,850 bytes between hosts |
