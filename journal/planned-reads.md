# Planning the disk reads of a page

## Problem

On 15 machines whose page cache was mostly cold, the nodes read 650 bytes from disk for each key of a fleet's hour, with a third of their CPU idle. A key and its value take 125. Two causes showed in the profiles and in `BenchmarkAgedReads`:

- **Each replica read the whole diff.** A long page read three extents of 512 KiB ahead in every stream. A range has about 40 KB in each forward run, and the next range goes to another replica.
- **Reverted keys were compared one by one.** One key in a hundred has equal sizes and fingerprints at both roots. Each took two dependent reads of the base run, which was 22% of the CPU time of pages, and most of their waiting.

## Options

| Option | Verdict |
|---|---|
| Give each replica long stripes of ranges | Not built. A stripe would need 40 ranges, which exceeds the client's read-ahead |
| Longer fingerprints instead of the comparison | Not built. Only a whole hash is exact, for 30 more bytes per entry |
| No read-ahead | Not built. A page would wait for about 100 reads in turn |
| **Rounds of exact reads** | Chosen |

A page starts all reads of one round together: the key groups of its range, which the fences give; the groups that locate old values; and the blocks of the values. It first selects a possible revert like any change, and drops it after one such pass over all of them.
The plan also sizes the `pread` calls. Merges and state transfers read on from where they stopped, and keep the extents.

## Result

Every third range of a real-size hour, as one replica reads it. One run of three repeats, on a shared machine:

| | Disk bytes per key | Cold, ns per key | Cached, ns per key |
|---|--:|--:|--:|
| Before | 862 | 4,070 | 800 |
| **After** | 471 | 1,730 | 820 |
| With old values, before | 1,082 | 3,620 | 1,130 |
| **With old values, after** | 598 | 2,440 | 890 |

The two causes were not timed apart.

## What remains

- In this hour a base merge had moved some of the new values into the base run, where they lie in nearly every block. Reading that run is about 300 of the 471 bytes.
- The values of unmerged segments are in publish order, so each replica still reads all of those.
