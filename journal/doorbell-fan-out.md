# Doorbell fan-out

## Problem

A hot shard commits 40,000 times a second and has 3,000 subscribers: 120 million messages a second if each commit is
sent. `experiments/fanout` measured what one message costs, with 3,000 connections at 10 Hz (one run each, 4 cores):

| Transport | Frame | Server µs per frame | Server cores | Client cores |
|---|--:|--:|--:|--:|
| TCP | 100 B | 23 | 0.7 | 0.7 |
| TCP | 21 KB | 22 | 0.7 | 0.7 |
| gRPC stream | 100 B | 31 | 0.9 | 1.0 |
| gRPC stream | 21 KB (512 roots) | 43 | 1.3 | 1.5 |
| gRPC stream | 38 KB (with prior roots) | 51 | 1.5 | 1.7 |
| gRPC unary call | 600 B | 56 | 1.6 | 2.3 |

The cost is per message, not per root. So a subscriber gets one frame per tick for all its shards, and the tick follows a
budget of messages. Plain TCP would save 0.6 cores on the server but needs its own TLS and authentication. Prior roots
stay off the wire: the client knows them, and they would make each subscriber's frame different.

## Options measured

`BenchmarkFanOut` runs one relay and 3,000 loopback gRPC connections in one process (8 threads of a shared 32-core EPYC
VM), with 512 shards that each publish every 25 ms. Three alternating runs of 4 s. Cores include both ends. Wake delay is how
late the publishing goroutine's timer fires. The variants differ in `cohortSize`, or build every subscriber its own frame.

| Variant | Cores | Encodings/s | Publish to receipt, p99.9 ms | Wake delay, p99 ms |
|---|---|--:|---|---|
| A frame per subscriber, cohorts of 64 | 5.26, 5.34, 5.47 | 27,000 | 169, 168, 180 | 7.0, 7.6, 6.6 |
| Shared frames, cohorts of 64 spread over the tick | 2.44, 2.29, 2.27 | 470 | 173, 148, 125 | 1.2, 1.1, 1.2 |
| Shared frames, all subscribers at once | 1.85, 1.95, 1.85 | 10 | 147, 185, 133 | 1.3, 1.2, 1.3 |

Sharing frames by itself saves 3 cores.

**Wrong guess: spreading the sends would lower write latency.** It did not, and it cost 0.4 cores. The whole system agreed
(`rootdiff bench hot-shard --duration 5s`, 5 nodes, 600 subscribers per relay, one run each):

| Variant | Write p99 ms, without and with subscribers | Doorbell p99.9 ms | Server and load cores |
|---|---|--:|---|
| Cohorts of 64 | 21.0, 24.3 | 130 | about 7.9 and 5.1 |
| All at once | 20.5, 14.3 | 133 | 6.9 and 3.7 |

Cohorts now have 1,024 subscribers, which only bounds the burst of a very large relay. Both tests had idle cores. Spreading
may still help on a saturated or 2-core node; that is not measured.

## Decisions made by reasoning

- **A version number per subscriber, not a dirty set.** A dirty set costs a bit write per subscriber for each root. A
  table version costs nothing per root, and equal versions identify the subscribers that can share a frame.
- **Minimum depth without state per reader.** Each shard keeps the suffix minima of its updates' depths, at most one mark
  per depth and usually one in all. Any reader finds the minimum since its own version.
- **An age alone is not enough for confirmations.** A frame that waits 10 s in a paused relay's socket would still say
  "confirmed 50 ms ago". The source therefore also echoes the relay's monotonic clock, advanced by its own elapsed time,
  and the relay adds the difference to the age. That needs one request per 30 s instead of one per frame.
- **Ask the leader, and the followers only on suspicion.** Asking all replicas triples the feed messages. Heartbeats
  slow from 100 ms to 300 ms as feeds multiply, so a relay with 512 feeds receives about 1,700 a second.
- **A relay never forgets a root, only its confirmation.** If it dropped the roots of unsubscribed shards, a confirmation
  still in flight could later vouch for a lagging follower's older root.

## Where the latency goes

Doorbell p99.9 in `peak` was 540–590 ms against a target of 200. The root interval, the feed interval and the tick all grew with the node's queueing delay, and a doorbell waits for each.
`experiments/doorbell-trace` timed four shards through the stages: `bench peak --records 2000000 --duration 10s` on 32 cores of a noisy host, one run per cell, the two builds in alternation.
Each cell is the mean and p99.9 in ms, counted from the acknowledgement.

| Writes/s | Tick; feed interval | Median tick | Root published | At the relay | In a frame | At the client (benchmark's p99.9) | Cores: nodes; load |
|--:|---|--:|--:|--:|--:|--:|--:|
| 100,000 | 100–230; a fifth | 123 | 19, 100 | 31, 117 | 96, 251 | 256 | 11.9; 7.6 |
| | 80–140; a tenth | 89 | 20, 97 | 24, 106 | 71, 193 | 176 | 11.7; 8.4 |
| 200,000 | 100–230; a fifth | 146 | 20, 145 | 36, 186 | 118, 371 | 381 | 13.9; 8.8 |
| | 80–140; a tenth | 88 | 15, 79 | 19, 86 | 64, 148 | 190 | 14.0; 9.7 |
| 300,000 | 100–230; a fifth | 154 | 24, 142 | 40, 164 | 121, 322 | 348 | 14.2; 9.4 |
| | 80–140; a tenth | 102 | 21, 118 | 26, 119 | 78, 211 | 217 | 14.8; 10.4 |

The feed's share of the mean fell from 12–16 ms to 4–5, and the tick's from 65–82 to 45–52. The client adds 3–6. The second build also receives frames into pooled memory, which was not measured alone, and its last two runs had a quieter host.

The shorter tick cost about 1.5 of 25 cores at 300,000/s, two thirds of them in the consumers, so latency fell and CPU time did not. A tick of 80 ms also exceeds the frame budget that `TestScenarioHotFanOut` asserts.

**Wrong guess: a tick of 100 ms at any load.** These runs had 2 million records and CPU to spare. With the default 20 million the machine is saturated, and that build had an apply p99 of 26 s against 1.2 s.
**Chosen:** every cadence stays at its busy value up to 20 ms of queueing delay, and then grows in proportion. The median delay above was 6–13 ms. The feed interval stays at a tenth of the tick. The trace was not repeated with that rule.

In a profile with a tick of about 230 ms, the doorbell code took 0.2 cores in the nodes before gRPC's writes, and 0.2 in 3,000 clients after gRPC's reads. The rest is per message, as above.
Not built: feeds that are timed to arrive just before a cohort's visit, which would save the last 5 ms.

## Limits

- A send blocks only once the client's flow-control window (4 MiB) is full, so a subscriber of a quiet shard that never
  reads stays connected for a long time. It costs the relay nothing more than one that reads.
- After a disconnect, gRPC keeps up to 64 KiB plus one frame until the client reads or closes. Those frames are shared.
- The retention margin is checked when a frame is passed to gRPC. Time in socket buffers after that is not covered.

## Test failures

`TestDepthIsMinimumOverSkippedRoots` first expected depth 3 and got 1. The test was wrong: its stall had begun on a
heartbeat, so the subscriber had also skipped the root of depth 1. It now starts the stall before it publishes.

With the larger cohorts, `TestScenarioHotFanOut` intermittently saw 253 ms between two frames, against a limit of 250 ms. The
dispatcher had predicted a cohort's next visit from its previous one, which fails when the tick grows. It now allows for a full tick.

`TestQuietRelayAddsNoDelay` failed once in 60 runs. A root that arrived while a heartbeat was being sent waited for the next
40 ms poll. A sender that was skipped now wakes the dispatcher.

## The client's cost per doorbell

In `peak` at 200,000 writes/s, 3,000 clients receive 12 million doorbells a second. Recording them in the hub and passing them to `Watch` took 1.6 of the load's 9.7 cores.
Each doorbell rebuilt its shard's depth history in a separate allocation, and compared the root's hash twice, although nearly all advance the position and have no write-back.
The hub now keeps a history only for a shard whose latest changes are write-backs.

`BenchmarkFrame`, µs per frame of 512 doorbells with 3,000 clients in turn, in alternating runs on a busy host:

| Variant | Runs |
|---|---|
| Before | 37.0, 35.6, 36.0 |
| Histories only for write-backs, and no hash comparison for a later position | 17.8, 19.4, 19.3 |
| That, a loop without calls for plain doorbells, and `Watch` reading the table without a callback | 19.3, 18.8, 19.8 |
| Kept: the same with the callback | 17.8, 17.0, 17.9, against 30.6, 38.1, 35.6 before |

**Wrong guess: cache misses.** One client, whose state stays in the cache, is only 10% faster than 3,000. The loops are bound by instructions: a dependent one-cycle operation took 0.67 ns on this host.
Neither loop gained beyond the noise. What remains is copying 48 bytes into the table and 104 into each `Doorbell`, which the API requires.

## Frames without a goroutine per subscriber

With the framed protocol a send never blocks. One goroutine per cohort now writes its frames, and the client applies a frame on the connection's reader, from that reader's buffer.
The dispatcher itself does not write: at 30 µs a frame, 6,000 subscribers of one relay would need two cores.

`bench peak --nodes 3 --shards 64 --scale 0.15 --records 50000 --rate 1500 --sink-rate 0 --duration 6s` on 2 cores, where the 450 consumers dominate, in alternating runs:

| | Load, µs per write | Nodes, µs per write | Doorbell p99.9, ms |
|---|---|---|---|
| Before | 428, 461, 429 | 699, 693, 699 | 573, 381, 336 |
| After | 329, 355, 335 | 677, 729, 742 | 174, 168, 219 |

The clients gain a fifth. The nodes gain nothing measurable: they used the freed CPU for shorter intervals, or the gain is below the noise.
