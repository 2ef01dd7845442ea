# Storing a day of roots

## Problem

Any root of the last 24 hours must be diffable, exactly, at 40 roots a second per shard and about 300 shards per node. Live diffs must cost
microseconds, and a diff across an hour must cost what changed. `docs/storage-format.md` describes the result.

## Starting point

`experiments/tree` measured the alternatives before the store was written (4M keys, 30 writes per root, 250-byte values).

| History | Bytes per write: uniform | Zipf |
|---|--:|--:|
| Path copying: the nodes of every root | 3,878 | 3,701 |
| A checkpoint every 32k writes, change sets between | 1,533 | 1,052 |
| A checkpoint every 256k writes | 895 | 628 |
| Rows only (the floor; a diff is a replay) | 282 | 265 |

| Engine | CPU per write | Warm read | Write amplification |
|---|--:|--:|--:|
| Segment files, addressed by locator | 2.4 µs | 3.5 µs | 1.0 |
| Pebble, packs and value separation | 3.1 µs | 30 µs | 1.0 |
| Pebble, keyed by hash | 35 µs | 22 µs | 5.7 |

So the store uses segment files and checkpoints up to 256k writes apart. The price is long edges: up to 8,700 change sets between a root and its checkpoint.

## Decisions made by reasoning

The alternatives in this section were not built, so they have no figures.

- **Change sets are stored by key, not by root.** The obvious layout stores each change set, and a merged copy for seeking. One index per
  segment with all versions of each key serves both purposes and stores each key once. Its weakness is that a diff across two roots scans a
  whole segment's index. Such diffs are live ones, and they read memory. In memory, long ranges use lazily merged blocks of 16 and 256 change sets,
  so the writer pays nothing for them. A scan of 10 keys behind 400 change sets takes 16–17 µs.
- **Two bytes of each value hash, not 32.** Equal sizes and fingerprints at different locators make the diff read both values, so it stays exact.
  A restart hashes the last value of each key since the checkpoint.
- **One immutable file per flush, no manifest.** Appending to a shared file cannot tell a torn tail from damage without a second synced record.
  A rename can, and export becomes a file copy. The cost is one footer read per file at restart, which was not measured with a full day of files.
- **Compaction keeps addresses by writing sparse blocks.** An offset table per record would need a second read path. Omitting dead blocks and
  zeroing dead bytes needs none: the compressor removes the zeros.
- **Readers pin nothing.** A page that loses a file to compaction repeats on the new view, where it is exact or refused.

## Measured changes

Shared 32-core machine, warm page cache, three runs unless stated.

### Block size and codec

Templated JSON values, one run. Each cell is ratio, encode time and decode time per block.

| Block | S2 | MinLZ fastest | MinLZ super fast |
|--:|---|---|---|
| 1 KiB | 2.07, 1.5 µs, 0.5 µs | 2.12, 0.9 µs, 0.3 µs | 1.90, 0.8 µs, 0.3 µs |
| 2 KiB | 2.54, 1.8 µs, 0.6 µs | 2.64, 1.8 µs, 0.7 µs | 2.51, 1.1 µs, 0.5 µs |
| 4 KiB | 2.88, 3.9 µs, 1.4 µs | 3.01, 3.7 µs, 1.4 µs | **2.91, 2.0 µs, 0.9 µs** |
| 16 KiB | 3.33, 13 µs, 4.8 µs | 3.48, 15 µs, 6.6 µs | 3.40, 9.2 µs, 4.7 µs |

Every random value read decodes one block, so 16 KiB costs five times the read CPU for 14% less disk. The first version used S2. MinLZ
halved the codec's time in this loop, but the whole write benchmark did not improve (4.35 µs before, 4.68 µs after, one run each), because cache misses dominate it.

### The long diff

529,388 changed keys of 3.9M, after 2.1M Zipf writes. The first version took 3.3–3.5 s.

| Variant | Time | Peak RSS |
|---|--:|--:|
| Tree diff, every node cached | 2.9–3.1 s | 413 MiB |
| Tree diff, bulk reads bypass the cache | 2.4–2.5 s | 286 MiB |
| Change indexes, values read by one goroutine | 1.7–2.1 s | 295 MiB |
| **Change indexes, values read by up to 8** | 0.94–1.08 s | 302 MiB |

The wrong guess was that a tree diff always beats reading the history between two checkpoints. Scattered changes touch nearly every leaf, so the tree diff
read 490,688 nodes, at about 4 µs each, for 529,388 changes. The change indexes of the same range have about 1.2M entries, and cost far less each. The planner now
compares the two. Its estimate of the tree diff is the largest single checkpoint in the range, not the sum: the sum grows with the number of writes, and
would turn a long history over a few keys into a replay. `TestLongDiffWorkFollowsChangedKeys` holds the work constant under five times the writes.

Parallel value reads take their goroutines from one node-wide pool, a quarter of the cores, so that 300 catching-up consumers do not multiply their CPU share.

### The write path

300 stores of 10,000 keys taking turns, Zipf, profile of one run of 6M writes. Disk: 123 bytes per write.

| Part | CPU per write |
|---|--:|
| Tree: lookup, apply, rehash, checkpoint | 3.1 µs |
| Value hash | 0.3 µs |
| Staging and change set | 0.5 µs |
| Flush, in the background | 1.25 µs |
| Garbage collection | 0.2 µs |

## Misses and open work

These were the misses of the first version. [long-diffs.md](long-diffs.md) reverses its choice of change indexes, and
[checkpoint-layout.md](checkpoint-layout.md) and [write-path.md](write-path.md) take up the rest.

- 200,000 changed keys in **one** shard take 0.41 s against a goal of 0.2 s. Each page costs a serial tree diff and merge (about 0.27 s in all) and then its value
  reads. Splitting a page's key range between goroutines is the next step. Shards are independent, so a consumer of many shards is not bound by this.
- Values are stored in publish order, so a long diff reads one block per value: 2.2 GiB for 132 MB of values. Sorting values by key at flush would
  make those reads sequential, but locators are assigned at publish and would need an indirection.
- Uniform writes to 3.9M keys retain 1,091 bytes per write, because the memory budget forces a checkpoint about every 120k writes.
- Loading 3.9M keys in random order slows to about 26 µs per write once the tree (100 bytes per key) exceeds its budget, and did not finish in 90 s. In key order it takes 9 s.
- A checkpoint encodes its nodes on the writer's goroutine, so a large one delays that shard's applies.
- Merged blocks in memory are not counted in the memory budget. They are at most twice the size of the change set entries.
