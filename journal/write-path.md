# The cost of a write in a replica

## Problem

In the first full `bench peak`, the tree and the store took 55% of the nodes' CPU, about 12 µs per write and replica, and most of their
allocation. The profile showed cache misses of one lookup at a time, a second descent at publish, a new node for every insert or delete
(a sixth of the apply time for 12% of the writes), and staging buffers that were dropped and regrown.

## Changes

`go test -run '^$' -bench BusyNode/diffs -benchtime 5000000x -cpu 1 ./internal/storage/history`: 300 stores of 10,000 keys, log entries of 20 writes,
100 writes per root, with flushes, live diffs, the load generator and garbage collection on one core. Each row removes one change from
the final code. All rows ran side by side on a busy machine, so compare them only within a run.

| Variant | µs per write, three runs | Allocated bytes per write |
|---|---|--:|
| Before all changes | 8.23, 6.58, 7.16 | 878 |
| **All changes** | **5.92, 4.51, 4.98** | 616 |
| Without pooled staging | 6.32, 5.26, 5.97 | 2,069 |
| Without batched lookups | 6.44, 5.08, 5.61 | 616 |
| Without inserts and deletes in place | 6.45, 5.00, 5.40 | 760 |
| Without 16-lane SHA-256 | 6.34, 5.16, 5.28 | 617 |
| Without remembered paths | 5.85, 4.89, 5.10 | 617 |
| Without integer prefixes in sorting | 6.15, 4.74, 4.91 | 617 |
| Without deltas in checkpoints | 5.76, 4.63, 4.80 | 615 |

The last three rows are within noise. The row without pooling allocates a new staging area for every publish, which is worse than the original code did.

- **Batched lookups.** `Store.Prepare` takes all operations of a log entry. They descend one level at a time, so their cache misses overlap.
- **Inserts and deletes in place.** A leaf that ends at a local minimum implies that the next 7 priorities are higher, and the parent holds the
  previous leaf's last key. So most edits can prove that no boundary moves without reading a neighbor. The others take the general path.
- **Pooled staging.** A store holds its staging area for one publish interval only. Idle stores hold none, so nothing needs to shrink.
- **16-lane SHA-256.** Values, keys hashes and the nodes of a level are independent messages. With AVX-512, 128 values take 108–161 ns each
  instead of 330; 16 values take 147–180; 4 take 464, so batches under 7 use the standard library. No maintained library for it was found.
- **Sorting by integer prefixes** replaces key comparisons at publish and flush.
- **Remembered paths.** An update reuses the entry indexes of its lookup instead of searching again.

In the cluster at 500,000 writes/s (three nodes' profiles, one run on an overloaded machine, before the heap was on huge pages), per write and replica:

| Part | µs |
|---|--:|
| Decompress the entry, sessions, transactions | 0.5 |
| Lookup, of which cache misses 0.5 | 1.0 |
| Value hash | 0.2 |
| Change set and copy of the value | 0.5 |
| Tree update | 0.7 |
| Node hashes | 0.5 |
| Flush: `write` 0.4, compression 0.2, change index 0.3 | 0.9 |
| **Total** | **4.4** |

Live diffs add 1.0, a third of it for old values read from files. **The goal of 3 µs was missed.**

## Leaves without pointers

Garbage collection marking set the write p99 of `bench peak`, and half of a node's heap objects were leaf headers and their buffers. A leaf is now
one allocation that the collector does not scan. In the last three cycles of the benchmark above, marking took 52, 108 and 85 ms of CPU, against 114, 146 and 193 ms.
The time per write did not change (4.46 against 4.55 µs, one run), as [tree-shape.md](tree-shape.md) had found. The effect on the cluster's p99 was not measured here.

## What failed or was left

- **Prefetching fewer lines.** Reading a leaf's heads first and then only the 5 lines of one entry, instead of all 24, gained nothing: 4.9 and 5.2 µs
  either way (`experiments/storage-patches/staged-prefetch.patch`). The guess that lookups were bound by bandwidth was wrong; the extra dependent round costs what it saves.
- **Deferring a follower's entries to the publish point.** Entries of 100 writes instead of 10 save 0.8 µs (3.04 against 3.88, one run), which bounds the gain. Entries in the
  cluster already hold 30 writes, and a read on a follower would have to apply the deferred ones first. Not built.
- **One copy of each value.** Appending at `Put` would also store the values that are overwritten before the publish, which hot keys often are. Not built.
- **Recycling memtable chunks** needs readers to pin them. Most of the 0.3 µs in `Buffer.Append` is first touches of a growing heap. Not built.
- **Old values** still cost a block read and 4 KiB of decompression each. Blocks of 2 KiB would halve the decompression and store 16% more. Not changed.
