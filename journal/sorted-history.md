# History in key order

## Problem

Values lay in publish order, so a long diff or a snapshot read and decompressed one 4 KiB block for each key. About 60% of the retained bytes were the
tree nodes of old checkpoints, a day left 5,500 files per replica, and expiry copied the live data again and again. On an aged shard of the real size an
hour's diff cost 9 µs of CPU per key, and a retained write 440 bytes.

## Method

A driver that was not kept used one `history.Store` directly, with a simulated clock; `experiments/sorted-history` does the same to Pebble. Each loads 3.9M keys in key order and ages them by hours of 2.16M writes: 15 per root, 4% inserts, 4% deletes, 2% reverts, JSON values of 250 bytes,
a flush every 18 simulated seconds. Unless stated, each figure is from one run on its own virtual machine of 4 cores. **Those machines differed by up to 1.5 times in
speed**, so only larger differences in CPU count. Byte counts repeat. The CPU per write includes 1.5 µs for generating it. Diffs are pages of 1 MiB on one goroutine, without a network. "Cold" evicts the store's files from the page cache first.

## Options

| | Format 1, 10 hours | Pebble, 24 hours | **Runs, 28 hours** |
|---|--:|--:|--:|
| Bytes per retained write, the live data included | 440, and the live data | 149 | 134; up to 168 while merges lag |
| Files | 225 an hour | 2,289 | 89–480 |
| CPU per write, µs | 10; 17–19 once expiry runs | 17–18, **without a tree or expiry** | 14–16, of which the tree is 5 |
| Bytes written per write | 440; 630–1,080 with expiry | 1,000–1,900 | 1,150 |
| Diff of 1 minute, µs per key | 4.0 | 102 | 4.0 |
| 1 hour | 8.8 | 9.8 | 1.1 |
| 6 hours | 6.9 | 6.5 | 1.2 |
| 23 hours | | 5.7 | 2.0, later 1.4 |
| Snapshot | 7.6 | 2.1 | 0.6 |
| 1 hour with old values | 25.6 | As without | 2.0 |
| 570 keys of a prefix after an hour, cold | 64–75 ms | | 14, 18 and 34 ms |

With Zipf keys the runs retained 120 bytes, and the hour cost 1.0 µs per key, or 3.1 with old values.

**Pebble** stored `key@generation` in MinLZ blocks of 32 KiB, with a block-property filter on the generation. Uniform writes put a recent version into nearly every block of
the upper levels, so the filter skips little. Telling an addition from an update or a revert then takes a second seek through all levels for each key. It has no expiry by age, which would
have to read and delete the old versions. The prototype was not tuned beyond its block size, memtable and caches.

Two more layouts were rejected by arithmetic, and not built.

- **Tiers of multi-version runs without a base.** One kind of file and one merge. But the live values are scattered over a day of runs, so a Zipf snapshot decompresses about 15M values
  to deliver 3.9M, and expiry must rewrite the oldest run into a base after all.
- **Hourly checkpoints of keys and fingerprints**, as the first prototype had, so that a long diff compares two of them. They cost 31 bytes per write. Merging the key entries of a
  day's twelve undo runs turned out to be cheap enough without them.

## What the design gives up

- **A diff is no longer a comparison of two trees.** Its work is the keys that were written times the runs that have them, and the runs grow with the logarithm of the writes.
  The same 200 keys, written 135,000 times, cost 6,029 entries where the tree diff read 426 nodes and 630 entries. Keys that reverted, or were added and deleted again, cost an entry too.
  An entry takes about a fiftieth of the time of a node, so the measured cases are all faster.
- **Two old roots that are close together** cost a scan of their run's keys, about 0.2 s in a real-size undo run. Merges wait until an eighth as much newer history exists, so a diff to the current root never pays much for that.
- **A point read** of a merged value takes two blocks, not one: 10.2–14.6 µs against 7.3–11.9, for the same store before and after its conversion, on one busy machine.
- **A tiny, busy shard.** With 390 keys, a diff across 39,000 writes costs 2.5–2.9 µs per key against 2.1–2.2 in format 1, in three alternating runs, because it now reads runs and a tree diff.
  Across 3,900 writes, before any merge, both cost 2.0–2.3. When 100 such consumers return at once, reading and expanding the same segment blocks is 17% of a node's CPU; a shared cache of blocks came [later](storage-costs.md).
- **Each write is copied four more times:** into a forward run, into a larger one, with the base, and into an undo run. That is 4.9 µs.

## Where a write's CPU goes

From the profile of the 28 hours.

| Part | µs |
|---|--:|
| Tree: lookup, apply, hashes, checkpoints | 5.0 |
| Flush | 1.6 |
| Merges: compression 1.8, reading 1.3, `write` 0.8, keys 0.8 | 4.9 |
| Compaction of tree nodes, of which decoding and hashing the leaves was 0.5 and has been removed | 1.3 |
| In all, without the generator | 13.0 |

The target was 11. Each copy costs about 1.1 µs, so meeting it means dropping two of them. Without the second tier of forward runs, a diff would merge 60 runs, and a cold prefix would miss its 20 ms.
Writing a run straight from the memtable would save about 1 µs, but needs a second flush path and an atomic pair of files. Neither was built.

## Codec

Bytes, and nanoseconds to compress and to expand, per value.

| Block | MinLZ super fast | MinLZ fastest SIMD | zstd fastest |
|--:|---|---|---|
| 4 KiB | **147, 274, 114** | 111, 921, 271 | 101, 1,943, 592 |
| 16 KiB | 128, 340, 152 | 90, 821, 227 | 85, 1,174, 354 |
| 32 KiB | 122, 311, 133 | **86, 550, 136** | 82, 1,145, 243 |

I had written the undo runs for zstd. MinLZ's entropy-coded blocks come within 5% of it at half the CPU, so there is one codec. Live values keep small, fast blocks, because
they are rewritten and serve point reads.

## Smaller steps

| Change | Gain |
|---|---|
| A tree of losers with offset-value codes, in place of a binary heap | 23 hours at an eighth of the size: 1.70–1.89 µs per key to 1.32–1.44, three runs each |
| Change indexes in place of a tree diff among the unmerged segments | With frequent checkpoints, a cold diff of one minute read 32 MB instead of 651 |
| Sources announce their first blocks to the kernel, unopened files open in parallel, roots are found by interpolation | A cold prefix of 570 keys: 12–42 ms to 4–11 ms, nine alternating runs each on a busy disk |
| Runs turn off the kernel's read-ahead, and scans prefetch three extents of each stream | Little for an hour, which needs most of each file: 2.6–2.9 s against 3.0–3.2. A cold 23 hours had read 5.1 GB, mostly values of undo runs that it skips |
| Pages are no longer built in eight parallel parts | None by itself. Each part would seek in every run, and clients now read key ranges in parallel. The parts' split keys were also how a filtered cursor got a key from outside its filter |

A wrong guess: that a merge could find every value as a diff does, by skipping the runs between its ends. A merge also copies the versions in between, whose values lie in exactly
those runs. The size and fingerprint that each search verifies turned that into an error in the first property test, and not into a wrong value.

## Conversion

The first merges are the conversion. A store of 3.54 GB, with a compacted base and two hours of history, took 41 s and 43 s of CPU, grew to 4.30 GB and ended at 2.37 GB.
A test crashes before each write of a conversion and of an expiry with a hold, and compares diffs with a model.

## Holds

A held root needs the versions that it contains, so expiry merges the expired undo runs into one with only those. That is at most one compressed copy of the values that have changed since:
0.3 KB per key for random values of 250 bytes in the test. Holds share that run. Each later expiry rewrites it, once there is a quarter as much garbage.

## A backlog

Ten real-size replicas on 8 cores, loaded as fast as they could be, filled 20 GB where 14 GB remained once the merges had caught up. Merges yielded to writes until a store had 192
unmerged files, and two slots were too few. A store now counts as behind at 96 MiB of values, and then gets a slot of a second set and does not yield. That was not measured again on those machines. Writes now also [slow down](storage-costs.md#back-pressure).

## A full disk

With 64 shards on 512 MiB, shortening the retention made every store flush at once, because expiry needs a checkpoint. The flushes took the whole reserve, and a node then waited for space for good.
Pacing those flushes would not have helped a shard whose live data exceeds the reserve, so the node now subtracts both amounts from its free space in advance.

## When merges run, and what expiry frees

The figures are those of commit `8e7ec58`.

Merges follow the volume of writes, not the time. A store runs one at a time, and a node one per four processors, at least two. They yield to other work.
Stores with six batches of segments waiting do not yield, and have twice as many slots in addition. A merge keeps its slot for the compaction that frees its segments. A merge starts only if the disk can hold its output; one of runs, only if the reserve stays free too; one of segments uses the reserve only while the node is below it already. It takes effect with the rename of one file: the base run, if it writes two.

| Merge | Cause |
|---|---|
| Segments into a forward run | 12 segments or 16 MiB of values, besides the newest segment. Both vary at random by a third |
| 8 forward runs into one | 10 of one level |
| The base and the oldest forward runs into a new base and an undo run | Those forward runs are as large as the base and at least 32 MiB, and an eighth as much follows them |
| 6 undo runs into one | 16 of one level, which a shard reaches once the retention period holds 16 writes per key |
| Compaction of merged segments, to the nodes of their last checkpoint | They hold 4 times the size of those nodes (2.5 times on a nearly full disk), or 192 files |

A returning replica replays onto links to its old files, which a merge cannot free. Until the replay exceeds the size of the state, it merges
no runs, and segments only if that saves more space than it takes.

A root is refused as soon as the shard's horizon passes the time at which it was superseded, unless a hold covers it. Space is freed later.

| Expired history | How it is freed |
|---|---|
| Undo runs | They are replaced by one empty run that is marked as expired. This reads nothing and needs no free space |
| Undo runs with held roots | The expired run keeps those roots and the versions that they contain: at most one more copy of the live data for each hold, plus the writes within it |
| Forward runs and segments | Once they and the base hold twice the live data, a snapshot becomes the new base. On a nearly full disk, at 1.25 times |
| Segments in format 1 | At the same threshold, the last wholly expired checkpoint becomes the base checkpoint, and compaction keeps its nodes and values |

Compaction copies the records that the base checkpoint's tree reaches into new files, at their old locators. Blocks without a live record are omitted, and other
dead bytes become zeros, which compress away. Files of 8 MiB or more that are three-quarters live stay as they are.

Inputs are deleted after each output file, unless a transfer is reading them.
