# Long diffs

## Problem

A long catch-up must be a comparison of trees, so that its cost follows the changed keys and not the writes. The first store
([history-storage.md](history-storage.md)) replaced the tree diff by up to 128 change indexes where it estimated them to be cheaper.
The node counters showed the result: `bench offline-hour` read 0 tree nodes and 1.13M change entries. `bench catch-up` took no checkpoint
at all, because a shard of 390 keys never filled a memtable, so it merged every change set.

## Options

`go test -run '^$' -bench LongDiff ./internal/storage/history`: one store, pages of 1 MiB, warm page cache, a shared 32-core machine.
The first two rows are from the earlier entry. The others are one run of three diffs each, at a load average of 8 to 34.

| Variant | 529,388 of 3.9M keys | 1,623,562 of 3.9M | 199,990 of 200,000 |
|---|--:|--:|--:|
| Tree diff; a node allocated and its keys hashed per read | 2.4–2.5 s | | |
| Change indexes in place of the tree diff, values read in parallel (rejected) | 0.94–1.08 s | 2.8–3.2 s | 0.41–0.42 s |
| Tree diff; leaves decoded into reused memory, a shared base decoded once; values in parallel | 1.89 s | 4.06 s | 0.43 s |
| **The same, each page built in 8 parallel key ranges** | 0.89 s | 1.84 s | 0.26 s |

The rejected planner is `experiments/storage-patches/change-index-plan.go.txt`. It used less CPU than the choice, which wins only with idle
cores: at a load average of 124, the last row took 2.1 s and 5.0 s.

- **Decoding.** A diff needs no keys hash, so `DecodeNode` no longer computes it. Leaves bypass the cache, and internal nodes always use it.
  What remains of the serial 1.89 s is 1.2 s of selection, a third of it `pread`, and 0.64 s of waiting for values.
- **Parts.** A page is limited in bytes, so its key range is unknown in advance. The first sixteenth is built serially, and the number of
  tree entries that it spans predicts 8 ranges that fill the page to 85%. Parts that do not fit are discarded; the parts read 3% to 18% more nodes.
  Splitting only when cores are free would save that, but consumers with the same request would then get different page boundaries and stop sharing pages.
- **Reading ahead across pages** was not built. It needs state per consumer, and is bounded by the serial selection.
- **Small shards.** A shard now takes a checkpoint after 2 to 4 changes per key, so the edges of a diff stay proportional to the tree. The minimums of
  1,024 changes and 3 seconds bound the files. A shard that is rewritten many times within those seconds still has a longer edge.

## Through the cluster

Default settings, real processes. The machine was shared, so each run has its load average.

| Figure | Target | Before | After |
|---|--:|--:|---|
| `offline-hour`, warm | 2 s | 6.0 s | 1.31 s (14), 1.54 s (27–46), 0.99 s (36–64) |
| Tree nodes read; changes merged, the tree diff's 530,000 included | | 0; 1.13M | 504,000–511,000; 805,000–809,000 |
| Largest node RSS | 512 MiB | | 432–439 MiB |
| Restart, cold page cache | 3 s | 3.6 s | 1.8 s (14), **8.3 s** (27–46), **3.7 s** (36–64) |
| `catch-up`, one consumer | 0.2 s | | 0.19 s (46–66), **0.33 s** (114) |
| Ten times the writes, relative | 1.2 | | 0.62, 0.85 |
| 300 consumers | 9 s | | **13.4 s** (46–66), **21.4 s** (114) |

Two more runs, of a build with an experiment that was then rejected, gave 1.07 and 1.06 s. The first restarted in 3.4 s. In the second, **a node exceeded the
limit with 540 MiB** after the warm phase. The cause was not found. The store's live heap peaks near 220 MB; one suspect is the 416 MiB allocation
at start-up that requests huge pages, if the runtime zeroes it.

The slow restarts were not explained. In the 3.7 s run the node's live heap was still under 50 MB after 4 s, so it had little tree to restore. The store alone, with 121,000 changes since its checkpoint and a cold page cache, opens in 1.3–1.7 s; the log's replay comes on top.

## Open

- A value costs one block read: 2.9 GB are read from the page cache for 132 MB of values.
- On a small shard whose keys all changed, the two edges hold more entries than the tree diff.

## The sources of a diff

The figures are those of commit `8e7ec58`.

A diff is a merge of sorted sources: the runs between its two roots, and then the segments that are not merged yet. A snapshot adds the base run. If its root
is older than the base, it applies the undo runs back to that root. A diff reads a run's versions only if it starts or ends within that run, and a block
of values only if it delivers or compares one of them.

A run has one entry per key, however often the key was written, and the number of runs grows with the logarithm of the writes. The work of a diff
is at most that number times the keys that were written, including keys that reverted or were deleted again. In the run where it starts, it skips the groups
without a later version, such as those of a bulk load.

Among more than 64 unmerged segments, among those with more changes than the shard has keys, and without runs, a diff merges the change sets up to the next checkpoint, the tree diff from there to the last checkpoint, and the remaining
change sets. A tree has no depth for a deleted key, so from format version 3 a diff that starts before a write-back's delete reads change sets throughout. The tree diffs of shards with up to 4,096 keys are cached. Recent change sets and their new values are read from memory.

Each page seeks to its first key in every source, so it needs no state from the previous page, and key ranges can be read in parallel.
