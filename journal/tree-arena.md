# Trees in arenas

## Problem

In a 32-core profile of `bench peak` at 200,000 writes/s, applying took 21 µs per write over three replicas, 28% of the nodes' CPU. Lookups and value hashes took 6.5,
node hashes 3.3, tree edits 3.3, the change set 2.3, and sessions and decoding 4. A million writes per second on 32 cores leave about 7.

- A lookup read one byte of every cache line of a leaf, about 24, and an internal node was three allocations, so three dependent misses.
- Only updates reused the path of their lookup. Inserts and deletes searched again.
- Every hashed message was first copied and padded, at a third of the hashing time.
- The collector marked every leaf and scanned every internal node.

## Roofline

One replica, a shard of 39,000 keys, 200 writes per root, on an AMD EPYC virtual machine (Zen 4):

| Resource | Per write | Rate | ns |
|---|---|---|--:|
| SHA-256 | 5 blocks for the value, 14 for 0.8 leaves and 0.6 internal nodes, 2 for the keys of inserts and deletes | 20 ns per block, with 16 lanes or with two interleaved messages | 420 |
| Memory | About 45 cold lines on a follower. About 70 on a leader, whose staging area and leaves go cold between entries | 5–10 ns per line with prefetches, and 280 for a dependent miss | 300–500 |

That is 0.7–0.9 µs, or 2.4 over three replicas, if nothing overlaps. A real-size shard has 30 blocks of nodes instead of 14.

## Design

- **A node is one block without pointers**, and children are 32-bit handles. A search reads the first four or five lines: the header, the shared prefix, and 4 or 8 bytes of each key.
- **Each tree has an arena of slabs on the Go heap**, from 512 bytes to 256 KiB. The memory limit, the huge pages, the race detector and the simulation need no new code, a small shard stays small,
  and closing a replica frees it. When an eighth is free, the sparsest slabs are emptied by a walk of the internal nodes.
- **The tree is still edited at the publish point**, under the store's mutex. Proofs need the published root while later writes are staged, and the hashes need the leaf then anyway.
- **One search per write.** A `Path` holds an entry index per level, for absent keys too. `Apply` takes the edits in descending order, so that none shifts the index of a later one,
  and defers the 2% that may move a boundary. A path has no handle, so it survives eviction and compaction, and a node needs neither a parent pointer nor a stamp.
- **Stages of 64 keys** descend one level at a time, with a prefetch between the levels.
- **Both hash kernels read in place.** The lanes use masked loads, and group messages by length. The pairs load the chunks at a message's ends from within it and shift them, and run a whole batch in one call.
- **The staged keys are sorted by their paths**, which reads no key.

## Results

`go test -run '^$' -bench Apply/peak -benchtime 1500000x ./internal/storage/history`: CPU µs of `Prepare`, `Stage` and `Publish` per write and replica, in three alternating rounds on four cores of a
busy machine. Each row after the second removes one change. The pairs were not in place yet.

| Variant | Follower, 200 per root | Leader, entries of 40 | Leader, entries of 12 |
|---|---|---|---|
| Before | 2.69, 2.38, 2.31 | 3.36, 2.75, 3.21 | 4.69, 3.78, 4.02 |
| **After** | **1.62, 1.49, 1.59** | **1.95, 1.82, 1.76** | **3.07, 2.56, 2.69** |
| Prefetches into the first-level cache | 1.85, 1.70, 1.70 | 2.29, 2.03, 2.10 | 2.76, 3.17, 3.21 |
| No prefetches outside the lanes | 2.28, 2.41, 2.31 | 3.52, 3.65, 3.27 | 4.85, 5.76, 4.85 |
| The copying lanes | 1.78, 2.15, 1.86 | 2.20, 2.29, 1.90 | 3.46, 3.11, 2.87 |
| Sorting by keys | 1.61, 1.51, 1.47 | 1.90, 2.30, 1.98 | 2.87, 2.92, 3.04 |

Three replicas take 5.0 µs instead of 8.0, twice the roofline. Hashing is 37% of that, and nothing else above 7%. Sorting by paths is within noise, although in a profile the sort fell from 55 ns to 26–39.
The layout without prefetches is no faster than the old tree, which touched its lines with loads: the gain of the layout is that a prefetch needs no earlier miss.

| Other measurement | Before | After |
|---|--:|--:|
| A real-size shard with its checkpoints, µs per write, one run side by side | 5.2 | 3.3 |
| Memory per key | 108 | 105 |
| Pairs, ns per value of 150–400 bytes, in batches of 4 to 128 | 148–163 | 108–132 |
| Lanes, the same in batches of 128 | 145 | 108–125 |
| `Replica.Apply` in a cluster, µs per write over three replicas | 21 | 9.4, 10.8 |

The last row compares different runs: the profile above, and 3 nodes with 32 shards at 62,500 writes/s, which is the rate per shard of a million. Larger entries and cheaper sessions are part of that gain.
Of the 9.4, the store takes 7.7 and decoding 1.0. On 32 busy cores at 300,000 writes/s, with a contended host, the store took 13 µs. About 2.6 of those were in the copy to the memtable, probably page faults of a growing heap.

## Prefetches are dropped

After the first version, lookups still waited for lines that they had prefetched. This is the time per node, in ns, to request 64 random nodes of a 1 GiB region on huge pages, plus the time to read them:

| Request | 4 lines | 10 lines |
|---|--:|--:|
| None | 0 + 353 | 0 + 649 |
| `PREFETCHT0` | 41 + 103 | 72 + 324 |
| A load of each line | 70 + 14 | 145 + 47 |
| **`PREFETCHT1`** | 27 + 31 | 43 + 59 |

The processor drops first-level prefetches beyond its few dozen miss buffers, so plain loads beat them. The second level has a deeper queue. This probably explains why
[prefetching fewer lines](write-path.md#what-failed-or-was-left) had gained nothing. Intel's and ARM's processors were not measured.

## What failed or was left

| Option | Result |
|---|---|
| Slabs from a mapping of their own, with `MADV_HUGEPAGE` | No gain: 1.68 and 2.35 µs against 1.59 and 2.13, one run. The heap already has huge pages |
| **Wrong guess:** that prefetches between searches wait for address translations, and a loop of their own would overlap those | No gain by itself: the wait moved to the first read, which led to the table above |
| Huge pages for the first 110 MiB of the heap too, on one of three nodes | 5.18 s of CPU against 5.25, the mean of three runs |
| Pacing collections by `GOGC` instead of the soft limit, at which the runtime returns pages and splits huge ones | It kept 88% of the heap on huge pages instead of 76–82%, and saved no CPU, in one run of 60 s |
| Counting the smaller heads instead of a binary search without branches | 73 ns per write against 70–94 |
| Compacting after every `Apply` that leaves an eighth free | A load allocated five times its tree in slabs. A growing tree now keeps up to 1 MiB more |
| 16 lanes against pairs in place | Equal on Zen 4, so on AMD a group needs 14 busy lanes. The 8 for Intel is from a prototype's measurement against `crypto/sha256` |
| Stages across the shards of a round | Not built. Entries of 40 cost 0.3 µs more than a whole root, on one replica of three, and most of that is the second visit of cold memory, which stays. Entries of 12 have more to gain, about 0.5 µs |
| A hash table from keys to leaves | Not built. The prototype gained 0.2–0.8 µs over three replicas. It needs parent pointers, stamps and 4 bytes per key |
| Keeping the SHA-256 state at the middle of each node | Not built. It skips a fifth of the node blocks, an estimated 0.2–0.3 µs over three replicas, for 2 bytes per key and a second mode in each kernel |
| Copying each value once | Not built. The first copy takes 15 ns, and appending at once would store the values that hot keys overwrite |
| Recycling memtable chunks (`experiments/storage-patches/recycled-memtables.patch`) | Built, and not kept. Allocating and clearing them takes about 0.5 µs over three replicas. In three runs of 36 s, a node without it took 20.7, 19.0 and 15.2 s of CPU, and two nodes with it 18.1, 16.3, 14.1 and 20.1, 18.3, 15.7. Those two differ by more than the gain, which does not pay for a lease on every read of a memtable. A comparison on quiet cores could decide otherwise |

A publish still allocates the next view, and a write its 330 bytes of memtable.

## Restart

`BenchmarkRestart` opens a real-size store 94,000 changes after its checkpoint, on four cores. **It gained nothing:** 0.45 s against 0.48 from the page cache and 0.67 against 0.68 from the device, at 10–12 µs of CPU per change.
Reading, decoding and verifying leaves is 60% of that CPU, and was parallel already. The serial part is 0.26 s: edits, hashes, values, and copying the loaded leaves into the arena.
Replaying by key range would remove at most that, and only while cores are idle, which they are not on a node that opens dozens of stores. It was not built.
