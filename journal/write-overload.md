# Three times the capacity

## Problem

Beyond the capacity, thousands of writes ended as `outcome_unknown` ([K31](bugs/K31-unknown-outcomes-in-overload.md)), and the followers' applies could fall behind without a bound.

## Method

Three nodes with `GOMAXPROCS=1` shared one core, on a tmpfs. The load had two other cores, of which it used 1.2, so it took nothing from the nodes: `--node-binary` named a script that ran `taskset`.
The flags were `peak --nodes 3 --shards 64 --writers 16 --records 200000 --scale 0.01 --rate 15000 --overload-rate N --overload-timeout T`. Every answer and copy was checked.

The host was busy, and the nodes' throughput varied by a factor of 2 within one run, partly with page faults on fresh memory. **These runs can show neither 90% of the capacity nor a loss of 10%.**
A patched client counted each unknown write by the time that it had left when it was sent, and all writes by their latency at the node.

## The client

With the default timeout of 5 s, one run had 10,883 unknown writes. Nearly all were sent with 0.8 to 1.8 s left, and the node took up to 3 s for them, at a target of 0.4 s.

| Cause | Change |
|---|---|
| A full FIFO queue sends every write just before it would refuse it, so a timeout of 5 s gave the node 0.9 s | Once writes are refused for lateness, the margin is two thirds of their timeout, until the refusals end. The ordinary margin is also at least twice the mean latency plus 0.5 s |
| A shard's turn sent its whole backlog, up to 1 MiB, whatever the window. The node then refused 84,000 writes, which were sent again | A turn takes a quarter of the window, or its share of the room. A batch that is older than 100 ms closes at 16 KiB |
| A refusal by the node freed the window, so the stream did not count as congested, and retried until the deadline | `overloaded` counts as congestion |
| The retry of a write that may have been applied waited behind the backlogs of all other shards: 1,240 of the 1,453 unknown writes of a run with the first changes | It goes first |

The changes were not measured separately on processes. `client/write_overload_test.go` has the cases in virtual time.

The capacity was about 65,000 writes/s: at that rate nothing failed and the apply p99 was 1.03 s, and at 80,000 the queues grew. In slower minutes `da9143e1` failed in the same way at 45,000.
"Before" is `da9143e1`, and "after" also has other changes of the same day. The runs alternated. The rate includes the time until the last outcome.

| Overload | Timeout | Writes/s before | After | Unknown before | After |
|---|--:|--:|--:|--:|--:|
| 150,000/s for 30 s | 0.9 s | 55,305 | 78,622 | 7,352 | 0 |
| | 5 s | 69,772 | 59,770 | 17,138 | 85 |
| 200,000/s for 8 s | 0.9 s | 28,418; 43,451 | 30,425; 63,213 | 8,742; 6,527 | 5,542; 3,023 |
| | 5 s | 77,773; 54,615 | 59,510; 42,271 | 11,318; 10,906 | 0; 1,128 |

In the short run with 5,542, the load also failed to send 99,374 writes in time. The unknown writes of the short runs were not examined.

From 7 s after the end of the long overloads, the write p99 of each 5 s was 54 to 213 ms, against 130 before them, and 82 to 160 in the old build. With 5 s the median write of the overload took 1.6 s instead of 2.9.
All four runs failed the bound on the apply p99 from 2 s after the end. In the one that was examined, only the sinks missed it, which apply 10,000 changes a second and needed 12 s.

**Costs.** While refusals last, a write waits for a third of its timeout, where it waited for over four fifths. A shard that a rate limit holds back now fails its writes 0.9 s before a timeout of 5 s.
**With 5 s the throughput was 14 to 23% lower in all three pairs.** The likely cause, which was not isolated, is that shorter queues and turns give the node smaller entries. `turnsPerWindow` is the first value to vary.

**Rejected on paper.** Always refusing after a third of the timeout would fail a burst that drains in 3 s, and bulk loads with a full buffer. Refusing gets in proportion would make a gateway's reads wait for another user's bulk load.
Gets took 7 to 8% of three nodes in an overload, and about 17% of a single one. Nothing refuses them.

**What remains.** A write that a stalled node answers after its deadline is unknown: 337 in one run with values of 2 KB and 0.9 s, all sent with over 0.6 s left.

## The followers' backlog

A commit needs a follower's log and not its store, and a busy node applies its leaders' entries first. A follower now tells its leader when its backlog is both older than 1 s and larger than what it applies in 1 s.
The leader refuses writes while every quorum has such a voter. The flush limit of a quorum counts too, as its merge limit did; only a unit test shows that.

One shard's leader had a core. Its followers shared another with two busy loops, and 110,000 writes/s were offered for 10 s, or 80,000 where marked. One run each:

| Rule | Writes/s | Apply p99 of the fleet, s | A follower's largest log, MiB |
|---|--:|--:|--:|
| None | 96,000; 75,000 (80,000 offered) | 8.4; 5.3 | 80; 67 |
| The age of one target index after another (80,000 offered, three runs) | 53,000 to 69,000 | 4.0 to 6.9 | 29 to 51 |
| The age of the oldest unapplied entry, and the time to apply the rest | 67,000 | 4.3 | 29 |
| **The same, without a new allowance for a burst within 1 s** | 71,000 | 2.5 | 35 |

The first rule failed because each reached target admitted another second of writes. The throughput falls to what the followers sustain. With one slow follower the last rule refused nothing: the node refused 42 writes in all, against 204,000.
After a restart only a lag that grows counts, so a replay delays no write.

**Not bounded:** one slow follower, and a slow one beside a voter that is down. Its memory is bounded as before, and its log is not. Refusing appends would move that log to the leader, and end in a snapshot, which is more work for the slow node.
SIGTERM still hands a shard only to a follower within 0.5 s of its leader, and was not tested.

## HTTP

`BenchmarkHTTPOverload` offers single puts at three times what 1,024 callers achieve, which was 5,900 to 8,900/s, over a bounded number of connections. Most overloads lasted 12 or 15 s.

Callers that wait got 89% of the capacity and no unknown outcome. **Callers that leave after 0.9 s make the node collapse**, once their connections exceed what it answers in that time: it then accepts and serves only expired requests. The latency is normal again within seconds of the end.
An HTTP request states no timeout, so the node cannot refuse it in time. A refusal takes 49 µs and a write about 150, so refusing the excess of a threefold load at once would leave 14% of the capacity.

| Change (`experiments/overload-patches`) | Share of the capacity, 2,048 connections per node | 4,096 |
|---|--:|--:|
| None | 16% | 4% |
| The gateway limits its writes once callers leave | 9% | |
| A listen queue of 128 | 115, 130% | 42% |
| Both | 63% | 14% |
| That queue only after a client has left it, in two variants | 64; 27, 71% | 40% |
| Each abandoned write delays a new connection by 10 ms, in two variants | | 35; 63% |

With 2,048 connections the latency is just at the timeout, so that column follows the host's speed. **Wrong guess:** that the requests waited in the gateway. They had expired in the kernel's listen queue, which held 2,000 to 3,500.
None was kept. None reaches 90% or makes the outcomes known, and those that help also drop the connections of health probes and returning followers, which share the port. A timeout in the request, or a port for the probes, would have to come first.

## Not done

The write p99 at the user's load was not investigated.
