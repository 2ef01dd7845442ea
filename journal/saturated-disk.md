# Who waits when the disk is saturated

## Problem

`peak --sustained` at 300,000 writes/s had passed one of two runs, with a write p99 of 238 and 240 ms against a required 250. [The disk's roofline](disk-path.md) was known, but not what the slowest writes wait for.

## Method

`experiments/disk-trace/operation-trace.patch` records each log sync, write-back, sync, deletion and merge, and each stall of a process's scheduler. `digest.py` joins them with a timeline of one second and the disk's counters.
The machines had 32 AMD EPYC vCPUs and one virtual disk for five nodes. Each table is from one machine. Latencies are in milliseconds. "Host wait" is the time for which the vCPUs waited for the host, in seconds.
No run had a wrong answer or a failed write.

## Where the time goes

| Evidence | Cause |
|---|---|
| For about 10 s of every 30 the disk takes 390–480 MB/s, and otherwise up to 900. The log and the flushes need 360, and erasure 197 more | The disk is saturated in those phases, and on average: it took 520–555 MB/s of the 575 that are due |
| A log sync then took 24–33 ms, weighted by duration, against 3–9, and the median second's write p99 was 170–220 against 60–90 | Each request of a sync waits behind the background writes of five nodes. Urgent merges got as many of those as the flushes |
| The 27th second was among the three worst in all three runs of 110 s. In sustained runs the disk read 3 GB around it | The log's scrub starts a minute after the node. It followed the end of the busy log at up to 160 MB/s per node |
| One second with a write p99 of 1,277 had 3 cores of steal time, and in that run the load's scheduler stalled for 2 s | Probably the host. No stall of this size came back in six sustained runs, so the earlier one of 4 s remains untraced |
| On a tmpfs the write p99 is 80, and 44–46 in the median second without merges | The processors, with waves of merges and stalls of up to 149 ms in one node |

## Changes

1. **A saturated disk gets half as many background operations, and one write of the merges.** The signal is the mean time of the node's own write-backs against their shortest, so a distant disk does not count, and the limit ends when the disk has room.
   Flushes that are behind keep all four operations, and merges with a backlog lose their limit, since clients then wait for them too.
   That signal alone [took a slow disk for a saturated one](bugs/tdisk-1-slow-disk-counts-as-saturated.md), so the log's own syncs must now be delayed too. The results below precede that change.
2. **The log's scrub reads one file a second**, and a pass ends after as many files as the log had. Its reads fell from 3 GB to about 2.3, over a longer time. **That second is still among the worst**, so the scrub was not its only cause: the first expiry and the log's retirement fall there too.
3. **An erasure ends in the slot of its merge.** Before, the step that records its end queued again, and found the next merge due.
4. Four leads from a tester's reading, all of which the code still had. None was timed, and `merge_schedule_test.go` shows each:
   - Equal stores started their base merges together. The input now varies by a quarter of the base, drawn once per base.
   - A store that had queued before it was urgent never took a backlog slot. It is now woken.
   - A segment's history was estimated from the mean live record, so rewrites of a large value escaped the throttle. A flush now keeps the actual size in memory. Files from before a restart still have the estimate, since storing it needs a new format.
   - A merge checked for `Close` only between keys. It now does so for each value.

## Results

First, fixed limits in runs of 110 s with a retention of 60 s, seeds 5401 to 5406:

| Variant | Passed | Write p50; p99 | Apply p99 | Slowest doorbell | Merges/s | Host wait |
|---|---|--:|--:|--:|--:|--:|
| Before | No | 65; 582 | 5,964 | 3,853 | 26 | 146 |
| Two operations, and one write of merges | Yes | 36; 162 | 463 | 841 | 20 | 41 |
| The same, and no retirement of log files | Yes | 38; 152 | 451 | 686 | 25 | 80 |
| The second on a tmpfs, for 40 s with a retention of 30 s | Yes | 26; 80 | 311 | 364 | 64 | 2 |

Then `peak --sustained`, in which 38 merges a second are due. "Overdue" is the highest `rootdiff_erasure_overdue_seconds`. Seeds 5412 to 5414:

| Variant | Passed | Write p50; p99 | Apply p99 | Slowest doorbell | Merges/s | Overdue | Host wait |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 and 4, with a `maxQueueingDelay` of 1 ms | Yes | 50; 215 | 713 | 941 | 22 | 225 | 240 |
| Before | Yes | 67; 219 | 549 | 722 | 28 | 51 | 23 |
| The first, and no retirement of log files | Yes | 41; 126 | 606 | 859 | 23 | 204 | 16 |

That cost erasure too much, so the delay became 2 ms, and changes 2 and 3 followed. These three were not timed separately. Seeds 5422, 5424 and 5426, on `bf65cad6`'s storage code with the trace:

| Run | Passed | Write p50; p99 | Apply p99 | Slowest doorbell | Merges/s | Overdue | Host wait |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 | Yes | 45; 145 | 590 | 819 | 27 | 147 | 83 |
| 2 | Yes | 45; 162 | 737 | 585 | 26 | 144 | 12 |
| 3 | Yes | 45; 150 | 500 | 648 | 25 | 135 | 11 |

They did not alternate with the old code, which has one sustained run here. On the same machine `peak --rate 500000` passed for 60 s, with a write p99 of 287, an apply p99 of 795 and a host wait of 35, as [it did before](third-release-figures.md).
Seven runs of `quiet` for 2 s, between the others, had a write p99 of 2.8–3.5 ms and no host wait.

## Cost

**Erasure is later on a disk that cannot keep up with it.** It was overdue before too, but the merges are now 5–11% fewer, and the gauge reaches 135–147 s instead of 51.
The gauge counts from the last time that a store had caught up, so it overstates the age of any one value; that age was not measured. The disk's total is unchanged, at about 550 MB/s.

## What stands in the way

- **A write p99 of 50 ms and an apply p99 of 250** are missed even on a tmpfs, at 80 and 311.
- **600,000 writes/s sustained** need about 950 MB/s with erasure, by the sizes in [the earlier entry](disk-path.md), and this disk averages 550. Its limit with timely erasure is about 280,000/s, so 300,000/s is at it. No higher sustained rate was run.
- **No byte was saved.** The log's 193 bytes per write and replica are the largest item that could shrink.

## Not built

| Idea | Why not |
|---|---|
| Recycling the log's retired files | Without any retirement the p99 was 152 against 162, and 126 against 215 beside a host wait of 16 against 240, so no gain is shown. It would weaken the erasure's bound, and with a day's retention a retirement comes twice a day |
| A fixed limit of two operations | By arithmetic it halves the background throughput of a disk that is distant and not saturated |
| No limit for an overdue erasure | Under this load it is always overdue, so the log would wait as before |
| I/O priorities | They order only the kernel's queue, and these few requests are already at the device |
