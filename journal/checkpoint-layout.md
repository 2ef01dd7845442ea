# Checkpoint layout

## Problem

The floor for history is the value and its key, 282 bytes per write. With whole nodes in every checkpoint, a shard of 3.9M keys retained
569 bytes per Zipf write and 1,091 per uniform one. Most changed leaves have one changed entry of 15, and cost 900 bytes. Encoding them
also stalled the shard's writer.

## Layouts

`experiments/checkpoint-layout` runs the product's tree with 3.9M keys and counts **node** bytes per write over the second half of
8.4M writes (4.2M for path copying). Values and change indexes add up to 300. The counts are deterministic. Churn is 8% inserts and 4% deletes.

Each cell is whole nodes / deltas.

| Nodes stored every | Zipf updates | Zipf with churn | Uniform updates | Uniform with churn |
|---|--:|--:|--:|--:|
| Root of 30 writes (path copying) | 3,497 / 813 | 3,522 / 887 | 3,665 / 1,030 | 3,645 / 1,075 |
| 32,768 writes | 786 / 219 | 879 / 297 | 1,250 / 404 | 1,293 / 460 |
| 262,144 writes | 355 / **109** | 414 / **190** | 589 / **229** | 623 / **284** |
| 1,048,576 writes (thinned) | 168 / 57 | 195 / 128 | 211 / 118 | 231 / 158 |

- **Path copying** needs no change sets, but retains 4 to 10 times the node bytes of the third row.
- **Thinning** old checkpoints to every fourth is the last row. It saves more than deltas on uniform keys and less on Zipf updates. But the edges
  of a diff become four times as long, and history must be rewritten. On top of deltas it would save another 12% to 22% of all bytes.
- **Generation-stamped nodes** were not built. They find what changed since a root, but keep no old tree to compare with, so reverted keys and old values would come from a replay.

**Choice: deltas, with a checkpoint at most every 262,144 changes.** A delta lists all entries changed since the node's last full record, so
a read takes two records and never a chain. Both sides of a diff usually share that record, which is decoded once. An insert or delete
forces a full record, which is why churn costs more.

A node gets a new full record once more than 40% of its entries differ. With 20%, 40% and 60%, Zipf updates retain 126, 109 and 104 bytes, and uniform ones 277, 229 and 232.

## In the store

`BenchmarkLongDiff`, incompressible values, all bytes per write over the first 2.1M writes. The first hour flatters deltas, which are still short;
the table above is closer to the steady state.

| Variant | Zipf | Uniform | Longest writer stall |
|---|--:|--:|--:|
| Whole nodes, 160 MiB of tree | 569 | 1,091 | not measured |
| Deltas, 145 MiB of tree | 328 | 548 | 135–190 ms |
| **Deltas, written in steps** | 337 | 551 | 24–34 ms, at a load average of 124 |

A large checkpoint is one pass over the keys, 4 MiB of nodes after each publish and more under heavy writes. Nodes that change behind the pass
are written twice, which is the 3% above. Encoding in the background would need a frozen copy of the tree, and locators that are not known yet.

The cost of deltas is a second read when a write loads a leaf. It matters only for trees beyond their budget:

| Beyond the budget (one run each, load average over 100) | µs per write | Disk bytes per write |
|---|--:|--:|
| `BenchmarkBusyNode/diffs`: trees in memory, for comparison | 4.9–5.2 | 120 |
| `BenchmarkBusyNode/large`: ten times the keys per store, a third of them in memory | 12.0 | 294 |
| `BenchmarkRandomLoad`: 3.9M keys in random order, 145 MiB of tree | 23.6 (92 s in all) | 866 |

Half of the time in the second row is leaf reads, and half of that is `pread`. Unloading drops hot clean leaves too; a recency bit per leaf was not tried.
A random load rewrites a whole leaf per key, and stays about ten times slower than a sorted one (9 s).

[trees-beyond-memory.md](trees-beyond-memory.md) replaces this eviction, and extends deltas to inserts and deletes.

## Restart with a day of files

A store with 8,640 files, one per 10 seconds, opens in 90 ms with a warm page cache (`BenchmarkOpenManyFiles`). The footers are read in parallel.
A shard alone on its node writes about a tenth of that. A cold page cache was not measured with this many files.

A restart otherwise costs the leaves that the changes since the last checkpoint touch. Reading them with 4 goroutines, 32 at a time, was slower on
a busy machine: 1.42, 1.78 and 1.77 s against 1.26, 1.34 and 1.66 s, alternating, with a cold page cache. It was rejected without a test on an idle one
(`experiments/storage-patches/parallel-leaf-reads.patch`).
