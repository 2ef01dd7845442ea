# The cost of the load

## Problem

The benchmark's writers and consumers share 32 cores with the nodes. At 1,000,000 writes/s they may take 7. They took 8.4 cores at 300,000/s (28 µs per write), and 9.4 at 550,000/s (17 µs).
The profile at 550,000/s, in cores:

| Writers' process | 4.0 | Consumers' process | 5.1 |
|---|--:|---|--:|
| The client: queueing 0.68, packing 0.28, answers 0.28, callbacks 0.23 | 1.5 | Checking changes, of which 0.87 in the table of fingerprints | 1.2 |
| Drawing, values and tracking | 1.2 | Socket reads | 0.7 |
| Gets | 0.4 | Doorbells: the client 0.6, their checks 0.2 | 0.8 |
| Sockets and the scheduler | 0.5 | The client's pushes; its timer; the scheduler | 0.8; 0.3; 0.3 |
| | | Timing every write for every consumer | 0.4 |

## Roofline

A write needs about 1.3 µs in the writers' process ([From the client to the log](cost-per-write.md)). It reaches 4.5 copies, each of which must receive and hash 280 bytes and touch one random line: about 0.15 µs each, or 0.7.
The 3,000 consumers get 13,000 to 30,000 frames of 512 doorbells a second, whatever the rate, and a frame costs about 30 µs to read and 20 to deliver and check: 0.7 to 1.5 cores. At 1,000,000/s that is **about 3 µs per write**.

## Changes

| Change | Gain by itself |
|---|---|
| **The table's nil check.** `&page.Load()[index]` made the compiler read the page, which waited for a TLB miss before each prefetch. Now one short loop prefetches 64 entries | `BenchmarkApplyBatch`: 82, 127 and 93 ns per change against 195, 211 and 259, alternating. On 32 cores the checks take 1.1–1.2 µs per write against 2.2 |
| **Bursts in passes.** A writer draws, tracks and sends a burst in one pass each, under one lock. A pending write is one line. Gets are checked with the writes, and 16 writers share a wake-up | Against a stub of five nodes at 300,000/s on four busy cores: 5.0 and 5.9 µs against 6.0, and a run that could not keep up |
| **A batch is recycled when it is answered.** The callbacks' goroutine gets a flat list, and the pool survives a moment without writes | Within the stub's noise: 5.3 and 4.8 µs. On 32 cores the callbacks take 0.13–0.20 µs against 0.42 |
| **An intake per stream.** `PutAsync` only appends to it. The sender distributes the writes to their shards with prefetching, and packs them while they are in its cache | On 32 cores, `submit` fell from 1.15 to 0.54 µs and the sender rose by 0.2, not counting its system calls. The stub showed nothing: 6.4, 6.3 and 6.1 µs against 6.1, 6.3 and 6.5 |
| **Longer bursts beyond 300,000/s**, up to 8 ms at four times that | With 8 ms at 700,000/s, the writers' loops took 2.4 µs against 3.1 and 3.2. The stub: 5.2 and 4.7 against 5.6 and 5.4 |
| Arrivals are timed by shard, and a watcher prefetches its states | The recorder takes 0.42 µs against 0.47, which is noise. The doorbells' checks did not change |

Each figure for 32 cores is from one run per variant, at 700,000/s for 20 s on a tmpfs. The earlier figures are from the run at 550,000/s, so they also differ in rate.

Longer bursts are the only change of method. They add to every measured latency: on average 2.3 ms at 700,000/s and 3.3 at 1,000,000/s, against 1 before. Keys, values, schedule and checks are the same, and [one check is new](bugs/bench-1-callbacks-out-of-order.md).

## Result

**The target is missed: the load takes 13.6 to 14.8 µs per write at 700,000/s**, or 9.4 to 10.3 cores, in four runs that carried 688,000 to 695,000/s. No run had all changes, or 1,000,000/s.

- **Wrong guess: that a saving shows in the total.** On a full machine the nodes shorten their intervals when a core comes free. The variants with a cheaper write path had more messages, 5.6 and 6.1 s of system calls in the writers against 4.2,
  the same total, and a median write of 90 and 84 ms against 103.
- **Wrong guess: that the collector matters.** `GOGC=100` instead of 400 gained nothing, and marking took 0.04 cores.
- **Six processors instead of twelve** for each process saved 0.4 cores in the writers, but starved the recorder, and the run failed.
- **Checking diffs against a journal after the run**, as `real-size` does, would remove the tables. It was not built: it needs 16 bytes per write, and checks nothing on a shard with a refused write.

## What stands in the way

No function has a tenth of either process, apart from system calls (0.4 to 0.6 cores in the writers, 0.8 to 1.1 in the consumers) and the stalls of prefetches. The 32 processors share their caches with five nodes, so a thread finds even the values' vocabulary of 128 KB cold: 0.19 µs per write.
The largest items are the consumers' reads and parsing (1.6 to 2.1 cores), a goroutine per get (0.4), and the values (0.35). Only fewer and smaller frames would remove a core.

## The timeline, and 30,000 consumers

Totals had hidden that a run at capacity alternates between full speed and stalls of the disk. Each phase now reports 15 intervals, as differences of the cumulative histograms and of each node's counters, so nothing is added per write.

A process has 20,000 descriptors, and a consumer up to five sockets. `peak` therefore starts as many workers as it needs, which meet at barriers in the store. Forwarding every arrival to one recorder would have kept the workload identical, but needed a second protocol.
With workers the fleets are fixed partitions, the 64 writers are divided among the workers' shards, and a display is timed only on its worker's shards. Every copy is still checked.
