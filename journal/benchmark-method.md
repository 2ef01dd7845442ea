# How the benchmarks measure

## Problem

The load generator shares 32 cores with the nodes, at up to 1,000,000 writes/s, 5 million applied changes/s and 15 million
doorbells/s. It must time every write until each consumer has it, and check every copy, without taking the cores it measures.

## Decisions

The rejected options were ruled out by arithmetic, not built.

| Question | Rejected | Chosen |
|---|---|---|
| When has a consumer a write? | A timestamp in the value: a diff omits superseded and reverted writes, which are the ones that waited longest, and an identical rewrite would change the value | By position. Each shard and filter has a timeline of acknowledged generations, and a finished diff covers all up to its own |
| Who computes latencies? | The handlers, under a lock per shard: on a hot shard 3,000 of them would hold up the writers' callbacks | Handlers queue (generation, time); one goroutine matches them every 100 ms |
| Doorbell latency | Every write for every consumer: 3 billion samples a second | Every doorbell is checked; each consumer is timed on 8 shards |
| Copies | Maps of values: about 7 GB for five fleets | A fingerprint per key, in arrays indexed by a number that the key encodes; sums per shard, which also merge across machines |
| Zipf sampling | An alias table: one more cache miss per write | Rank bands 1.6% wide, searched in cache |
| Stalled consumers | A blocked handler: the client keeps reading its stream, so the node would see nothing | Frozen sockets |
| Several machines | Comparing clocks | A worker owns shards, their writers and their consumers |

## Measured

- Drawing an operation and generating its key and JSON value: 0.55 µs (`go test ./internal/testing/bench/dataset -bench .`).
- In a profile of `peak` on a busy machine, checking a doorbell took about 12 ns. The `bench` process used 7 cores, most of them in gRPC, the client and system calls.
- zstd compressed the first JSON values 3.46 to 1, more than the guess of about 3. A 24-character scan ID brought it to 3.23. No real parcel data was available to compare.

## What went wrong

- **Generator lag was judged only in steady phases.** A `catch-up` run passed with a lag p99 of 14 s. It is now judged in every phase without a fault.
- **Writers and consumers share one Go scheduler.** In that run and a second (lag p99 8.5 s), 300 consumers were reading in bulk, on a machine with a load average near 100,
  and the client's buffers were far from full. So most of the reported write p99 was queueing inside the `bench` process. The lag check exposes this and does not cure it.
  A child process now sends the scheduled writes of `catch-up` and `storm`. The lag p99 of `catch-up` fell from 827 ms to 10–17 ms, and the reported write
  p99 from 4,653 ms to 137–201 ms (one run before, three after, load averages of 30 to 130; the later runs also had the changes in catch-up-admission.md).
  A bound on running consumers was rejected without building it: their gRPC goroutines, which no handler controls, do most of the work.
  `hot-shard` followed. An acknowledgement that reaches the recorder two doorbells late overstates that doorbell's latency, so `peak` still uses one process.
- **The missed writes of `catch-up` took about 3 s**, so a run could end before the first checkpoint and read no tree node. They are now spread over 20 s.
  With 8 s, each replica took about 3 checkpoints, and one consumer read 33,944 nodes and 734,967 change entries, against 682 and 1,637,154 before.
- **24 GB were sent for 17 GB of changes.** Live writes explain up to 168 MB/s: 2,000/s of 280 bytes to each of 300 consumers. That is nearly all of the
  12.8 GB excess in a run of 74 s, but at most 1.6 of 3.7 GB in a run of 9.7 s. The rest is probably pages lost with reset connections; see catch-up-admission.md.
- **Checking a change cost a cache miss.** Loading a batch's table entries in a loop of their own took `BenchmarkApplyBatch` from 314–328 ns per change to 92–96 ns.
- **`GOGC=400` made `catch-up` touch fresh memory.** Half of the generator's first 10 s went to the copy into new message buffers. With 50, its CPU time
  was 139 s instead of 169 s (one run each). Once the client read less far ahead, 400 was faster again; see catch-up-admission.md.
- **Proxies accepted connections for a dead node.** The write gap after a kill was about 655 ms with them and 155–299 ms without. A proxy now refuses connections
  while its node does.
- **Random-order loading** of a shard whose tree exceeds its memory budget cost 15–30 µs per write, so the catch-up workloads import in key order.

## Ordinary traffic and real-size shards

The first workloads were the product's best case: 8 writers that owned disjoint shards, Zipf keys, 10,000 keys per shard, consumers that shared their roots.
The same release passed 600,000 writes/s there, and on 12 machines with real-size shards failed 300,000/s of the new traffic with an apply p99 of 58 s.

| Question | Rejected | Chosen |
|---|---|---|
| What does a conditional write wait for? | Its own round trip: the most popular key gets 790 conditional writes a second at 300,000/s, which needs a latency of 1.2 ms from any store. Conditions on uniform keys only: 0.03% of them would ever wait | The key's earlier writes. Later ones queue behind it and leave together, so a popular key's latency is at most two round trips |
| Where is the writers' record? | In both processes, kept equal by replaying operation counts. The replay paused the load between phases, and at 2 billion records it would double 40 GB | Only in the writers' process, behind `net/rpc`. Every report covers all earlier acknowledgements, which also removed the holding back of arrivals |
| What does a failed write do to the check? | Leaving its shard unchecked: an overload fails writes on every shard | Its key is written again at the end, and every copy is checked |
| How is a diff of a real-size shard checked? | A fingerprint per key: 8 bytes for each key and fleet, and a cache miss per change. A fingerprint of the copy: it needs old values, which a plain diff lacks | Sums over the diff itself, per key range. The writers replay their journal between the same two positions afterwards |
| How does a day pass in minutes? | A fixed pace: it must suit the slowest build | The retention period is set to the time that the last 24 hours of writes took |
| A slow disk without root | `strace` delay injection stops the node at every system call; `io.max` needs a delegated cgroup | A seccomp notification on `fsync` and `fdatasync` |
| Keeping workers in step | Clock times, as in `peak`: the steps take anything from 1 s to minutes | Barrier keys in the store |

What went wrong:

- **The first run on 9 machines filled their disks.** The release keeps 345 bytes per record after a load in random order, and 412 per write. Its series needs 12 machines with 20 GB each.
- **That run's second attempt broke off after its catch-ups, before their diffs were checked.** They are now checked before the first fault too.
- **CPU per delivered key came out negative** on 12 machines, where the live writes alone took 19–22 cores. It is now left out unless the catch-up took a quarter of the CPU time.
- **Expiring the load's history saved no disk** in the end (2,087 MB against 2,023 MB per replica after an hour, one run each): most of the excess is merged segments that await compaction. The option was removed.
- **The writer copied a popular key's pending versions on every acknowledgement**, which made a backlog quadratic: on 12 machines one writer took 45 s to drain on an idle cluster.
- **Merges fell behind a load at full speed**, and filled 9 machines' disks with the new layout too. The last hour now pauses four times for them.
- **The full-size run had its storm before its steady state**, because consumers that return from old roots are then in place for it. The storm timed out, and the steady state was never measured. Measure the steady state first.
- **Retained bytes per write are noisy over one hour** (31, 125 and 179 in three runs), since the merged segments cycle by more than an hour adds. Six hours gave 111.
- **One machine does not separate the versions on `peak`.** The nodes used 17–20 cores at both 200,000 and 300,000 writes/s, and 15.7 at 90,000, so the fixed costs dominate. The series ran while 208 other virtual machines of the same project were busy, perhaps on the same hosts.
