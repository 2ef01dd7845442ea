# Idle cost and quiet latency

## Problem

`bench quiet` on an otherwise idle machine had a doorbell p99 of 18.9 ms (target 10) and 0.53 idle cores (target 0.5).
1,000 idle node processes used 17 cores, which left `bench large-cluster` too few.

A profile of 60 idle nodes showed that the cost is waking up, not working: 39% in Go's `sysmon` thread, which polls after
every wake-up, 33% in the scheduler, and under 5% in the Raft workers. So each change below removes wake-ups.

## Idle changes

The builds ran as separate clusters at the same time, on a 32-core machine that other work was overloading. Cores are the nodes'
scheduled time, over two periods of 4 s. Each row includes those above it. The large cluster has 5 nodes, 512 shards and 10 watchers
on one node. The sparse one has 30 nodes and 16 shards, the proportions of `large-cluster`.

| Change | 5 nodes: cores | Context switches/s | 30 nodes: cores | Context switches/s |
|---|---|--:|---|--:|
| None | 0.48, 0.50 | 9,300 | 0.49, 0.46 | 15,400 |
| A machine's long wake timer ends on a heartbeat | 0.44, 0.44 | 8,200 | 0.43, 0.43 | 14,400 |
| Ticks that only count run with the next heartbeat | 0.49, 0.51 | 9,300 | 0.43, 0.41 | 13,300 |
| A link wakes only for an overdue probe; probes every 350 ms | 0.45, 0.44 | 8,400 | 0.27, 0.27 | 8,500 |
| Feed heartbeats and the dispatcher's poll are on the 100 ms grid | 0.33, 0.33 | 3,700 | | |

**Deferred ticks gained nothing by themselves.** I kept them after measuring the final code with and without them:

| Build | 5 nodes: cores | 30 nodes: cores |
|---|---|---|
| Before all changes | 0.56, 0.55 | 0.47, 0.55 |
| Final, without deferred ticks | 0.40, 0.40 | 0.35, 0.42 |
| Final | 0.36, 0.37 | 0.32, 0.35 |
| Final, `GOMAXPROCS=1` instead of 2 | | 0.26, 0.27 |

The final code probes every 200 ms again. With 350 ms, `TestScenarioLongOutageBackoff` failed: after a 2 s partition the link
recovered too late. A healthy link's own timer fires every 400 ms; 2 s failed `TestIdleLinkClosesAndReopens`.

With all of this and one thread per node, 1,000 idle nodes used 7.7 cores (one run).

Not tried: slower heartbeats or quiescing for idle groups. They would remove most of what is left, but the age of confirmations
and the failover times both follow from the 100 ms heartbeat.

## Doorbell latency

`bench quiet --records 300000 --duration 21s`, three builds at the same time, one run each, load average about 35:

| Build | Doorbell p99, p99.9 (ms) | Idle cores |
|---|---|--:|
| Before | 23.3, 41.5 | 0.82 |
| The idle changes; feed frames every 5 ms with a burst of 12, instead of 10 ms and 4 | 23.8, 36.9 | 0.44 |
| Also two early roots after a pause | 2.4, 11.5 | 0.38 |

**Wrong guess: feed pacing set the p99.** The publish interval did. Zipf's first key gets about 6 writes a second, so over 1% of
all writes come within 25 ms of their shard's last root. A shard now earns one early root, up to two, for each whole interval in
which it had nothing to publish. A busy shard earns none. The faster feed pacing stayed although this run shows no gain from it,
because a node's own feed carries about 70 frames a second here, close to the old limit of 100.

## Failure

The new tick timing changed every simulated schedule, and seed 42 lost acknowledged writes. A crash between a restore and its log
record marked the replica as damaged, and then a second node's disk was rolled back. The timing was not the cause. A replica now records that a
restore has begun, and keeps a machine that is ahead of its log. 2,000 schedules pass.

## Open

`bench large-cluster` on one machine still failed at this point. While the 3,000 consumers started, 457 changed relay, the run queue
exceeded 1,000, and topology requests timed out. Its largest idle node had 464 MB; I did not identify that node.

## The largest idle node, later

The largest of 1,000 idle nodes grew from 55 MB in `8e7ec58` to 72 MB. The resident part of the executable had grown from 27 to 33 MB, with its size from 47 to 62 MB. The rest was gRPC's default buffer pool,
which has no size between 32 KiB and 1 MiB: messages without a generated encoder still used it, and it was two thirds of the heap of the largest of 300 nodes. They now use the pool with powers of two.

One run of `large-cluster` on `981f0266` then had **56 MB, against a target of 50**, and 5.1 idle cores. It passed with an apply p99 of 134 ms, 639 while the zone was lost, and at most 16,211 descriptors ([scale-1](bugs/scale-1-two-connections-per-shard.md)).
A typical node has about 44 MB, of which 33 are pages of the executable that all nodes share. A separate binary for the test tools and the sinks would reduce those.
