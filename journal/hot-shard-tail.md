# The hot shard's write tail

## Problem

`bench hot-shard` had a write p99 of 17–29 ms with 3,000 subscribers and 6–8 ms without, at an unchanged median. The target is 1.2 times, or 2 ms more.

All runs below shared a 32-core machine and its disk with other jobs, and each figure is from one phase.

## Wrong guesses

| Guess | Test | Write p99, ms |
|---|---|---|
| The writers wait behind the subscribers in the load generator | A writer process for both phases (kept) | 8.4 without subscribers, 20.7 with |
| Waking 128 senders at once delays Raft's goroutines | Slices of 128, 32 and 8 subscribers, alternating in one run, 7 s each | 24.6, 14.6; 11.5, 28.4; 31.0, 38.9 |
| The 10 write-back consumers | A phase with only those | 11.6 without, 13.3 with |

Slices of 8 also cost 1.3 cores more than slices of 128. The slice size stayed as it was.

## Cause

A build logged every slow write, fsync, apply, flush and collection with its time. The slow writes came in bursts, and most bursts coincided with one of these:

| Event | Period | Delay |
|---|---|---|
| One step of a checkpoint, on the apply path of all three replicas | 9.5 s | 23–27 ms |
| The fsync of that checkpoint's segment, which holds up the log's fsyncs | 9.5 s | 23–28 ms |
| The fsync of an ordinary segment | 2.5 s per replica | 7–13 ms |
| A collection on the leader | 1.5 s | up to 13 ms |
| Slow fsyncs on all nodes with no cause in them, probably other jobs on the disk | | 10–60 ms |

None depends on subscribers. The phase without them was half as long and came first, so it held at most one checkpoint. **Run for 20 s, it had a
p99 of 22.5 ms**, against 28.9 with subscribers.

## Changes

| Change | Its own effect |
|---|---|
| Both phases have the same length | None on the product; the comparison is now between equals |
| A checkpoint step is 256 KiB plus 2 KiB per change, instead of 4 MiB plus 8 KiB. Checkpoints over 16 MiB keep up to 8 KiB, because smaller steps leave more to the final flush | The longest step fell from 27 ms to 8 ms |
| A segment is passed to the disk every 256 KiB while it is written (`sync_file_range`) | Its final fsync, 8–32 ms before, appears in 1 burst of slow writes in 40 s instead of 26 |

With both, a phase of 20 s with subscribers had a p99 of 11.0 ms and a maximum of 37 ms, directly after one without them that had 28.9 and 68. A phase without
subscribers in the same run had 31.7 ms even with both changes, from fsyncs of up to 139 ms with no flush in progress.

The whole benchmark, three runs on 26 cores:

| Other jobs | p99 without subscribers, ms | With subscribers | Target |
|---|--:|--:|---|
| Little disk traffic | 7.1 | 5.4 | Met |
| 100–400 MB/s of writes, and over 50 runnable threads | 12.7 | 36.9 | **Missed** |
| Present; the logging build | 14.3 | 19.7 | **Missed** |

In the last run, every burst of writes over 18 ms coincided with slow log fsyncs on all three replicas, and none with a checkpoint step over 6 ms or a slow segment fsync.

With the data on a RAM disk, which removes the disk but not the other jobs' CPU use, one run had 5.3 ms without subscribers and 7.55 with them, 0.24 ms over the limit.
So the subscribers do add up to about 2 ms, which is all that the target allows.

## Open

- The comparison of slice sizes was dominated by the disk, and could not show a difference of 2 ms. It should be repeated on a RAM disk.
- Computing a root takes 3 ms of every 25 on the apply path, and is most of the remaining distance between the median and p99.
- Several of the longest fsync stalls overlapped the log's file maintenance. Whether it caused them or waited behind them is not known.
