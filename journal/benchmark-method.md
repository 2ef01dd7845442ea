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

- Drawing an operation and generating its key and JSON value: 0.55 µs (`go test ./internal/bench/dataset -bench .`).
- In a profile of `peak` on a busy machine, checking a doorbell took about 12 ns. The `bench` process used 7 cores, most of them in gRPC, the client and system calls.
- zstd compressed the first JSON values 3.46 to 1, more than the guess of about 3. A 24-character scan ID brought it to 3.23. No real parcel data was available to compare.

## What went wrong

- **Generator lag was judged only in steady phases.** A `catch-up` run passed with a lag p99 of 14 s. It is now judged in every phase without a fault.
- **Writers and consumers share one Go scheduler.** In that run and a second (lag p99 8.5 s), 300 consumers were reading in bulk, on a machine with a load average near 100,
  and the client's buffers were far from full. So most of the reported write p99 was queueing inside the `bench` process. The lag check exposes this and does not cure it.
  Moving the writers to a process of their own should; that is not built.
- **Proxies accepted connections for a dead node.** The write gap after a kill was about 655 ms with them and 155–299 ms without. A proxy now refuses connections
  while its node does.
- **Random-order loading** of a shard whose tree exceeds its memory budget cost 15–30 µs per write, so the catch-up workloads import in key order.
