# The write tail of `peak`

## Problem

At 300,000 writes/s the write p99 was 86–107 ms against a target of 50. It had been put down to garbage collection, and tuning the
collector had gained nothing.

## Method

An instrumented build recorded every stage of a write (client queue, proposal queue, Raft round, transport, fsync, apply queue) into shared
memory, in slots of 10 ms, beside each process's collector phase and the disk's counters. Each slot was then classed by who was collecting.
The figure that matters is the share of all writes that take over 50 ms, which must be under 1%. Runs lasted 20–30 s on a 32-core EPYC
(family 25) with other tenants on the host. Each row is one run unless stated, and runs in which the host withheld the processors
were up to 20 ms worse.

**Wrong measurement:** counted per call, fsync had a p99 of 9 ms and looked innocent. One slow fsync delays as many writes as ten fast ones.
Weighted by duration its p99 was 15–30 ms.

## Causes

| Slow writes, of all | Before |
|---|--:|
| While a node collects garbage | 1.7% |
| While the load generator collects | 1.2% |
| **While nobody collects** | **4.1%** |

So the earlier explanation covered less than half.

1. **Flush waves.** Once the memtable budget was exceeded, every store above its threshold flushed, because sealed memtables counted until they
   were durable. The log also asks all its pinning groups at once. Five nodes then wrote up to 1,300 MB/s, against a mean of 350. On a RAM disk the
   slow writes outside collections fell from 1.3% to 0.3%.
2. **Mark assists.** A collection takes 330 ms of CPU, of which 140–200 ms are assists: each of about 1,300 connection goroutines owes a minimum amount of marking on
   its first allocation. For 70 ms all of the node's processors are taken, and the Raft worker waits 25–60 ms for one.
3. **The writers shared a process with 3,000 consumers** and their collections.

## Changes

| Change | Slow writes without → with | Write p99, ms |
|---|--:|--:|
| Writers in their own process | Generator's collections: 1.2% → 0.1% | 95 → 70 |
| Flush pacing: sealed memtables do not count, and flushes start at a rate that follows their backlog | Outside collections: 2.7% → 0.6%; 3.8% → 0.8% | 77 → 64; 76 → 64 |
| `GOGC` 400 within 3.75 GiB instead of 125: a cycle every 9 s instead of 5 | In collections: 1.3–2.0% → 0.7–1.4% | Within noise |
| Batch window 20 ms instead of 10 at this load: 1.5 cores fewer | 2.7% → 0.9% in all | 73 → 50 |

The publish interval and the tick now grow more slowly with the commit latency (3 and 8 times it, instead of 4 and 11), which keeps the doorbell p99.9
under 250 ms. That was changed together with the window. The price of the window is 3–6 ms on the median write, and that of `GOGC` is 500 MiB per node.

## What failed

| Attempt | Result |
|---|---|
| Start each collection early with `runtime.GC`, so that assists are not needed (`experiments/runtime-patches`) | 1.3–2.1% against 1.4–2.0%. The guess was that assists came from a late start. They come from the number of goroutines, and were as frequent with ten times the room |
| 2 or 3 Raft workers instead of 1 | 98 and 103 ms against 90, and up to 1.4 cores more |
| Followers apply on 2 separate workers, so that leaders' entries go first | 92 ms against 90; 79 against 62 |
| Each node's batch window at its own offset | Better in one pair (72 against 90) and worse in another (62 against 55); the host's noise was larger |
| 6 or 12 processors per node instead of 8 | 90 ms against 74; 72 against 70 |

## The pacing lowered the capacity, and showed why it ended at 700,000/s

With flush pacing, 750,000/s collapsed in one run and had an apply p99 of 721 ms in another, against 426 without. Raft rounds took up to 2.7 s.
The log was copying live entries forward to release old files: 2,600 MiB in a run, after 660,000 reads from disk, and 660 MiB without pacing. A log longer than
`RetentionBytes` may copy 64 MiB in one frame, which was meant for a slow rebuild. But a busy log is always that long, since that is also the length
at which it asks for flushes, and the entries were released a second later anyway. An earlier guess at this cause had been dropped
([load-pacing.md](load-pacing.md)). The large copies now start at three times that length: 18–33 MiB are copied in a run, the longest
1% of Raft rounds took 50–200 ms, and 850,000/s passed. Pacing also ends once a quarter of the memtable budget is waiting.

## The writer process overstated doorbell latency

Two runs at 800,000/s failed with a doorbell p99.9 of 1.2 and 3.4 s although writes were on time. The writer process reports acknowledgements late,
and the recorder timed such a write by a consumer's *latest* doorbell. It now holds doorbells back until the reports have caught up, and the reports are cheaper to decode.

## What is left

Collections alone make about 1% of the writes slow, so the p99 sits at the edge of their episodes: 50–70 ms, depending on the host. Removing them needs fewer
objects to mark or fewer goroutines per connection; [garbage-collection.md](garbage-collection.md) continues from here. Outside collections the p99 is 43–51 ms
with five nodes and the load on one machine that is 75% busy.
